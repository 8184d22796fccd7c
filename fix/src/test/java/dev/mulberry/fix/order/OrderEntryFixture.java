package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.InstrumentDirectories;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.PostingQuota;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.fix.loop.GroupCommit;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTasks;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.FixText;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.recovery.RestoreGuard;
import dev.mulberry.fix.store.SessionProperties;
import dev.mulberry.fix.store.Store;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One session's order entry on a real store. The test plays the client and the venue, and controls the time. */
final class OrderEntryFixture implements VenueSession, AutoCloseable {
    private static final List<Instrument> INSTRUMENTS =
            List.of(new Instrument(0, "BOND", 0), new Instrument(1, "91282CJK8", 0));
    private static final String HEADER = "34=1|49=sender|52=20300102-03:04:05|56=target|";

    private final Queue<String> sentMessages = new ArrayDeque<>();
    private final Queue<Request> sentRequests = new ArrayDeque<>();
    private final Map<Long, List<Report>> loggedReportsByRequestId = new HashMap<>();
    private final List<PostingQuota> quotas = new ArrayList<>();
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final Path directory;
    private final AccountRole role;
    private Store store;
    private OrderStore orders;
    private GroupCommit commit;
    private OrderEntry orderEntry;
    private long clockMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    private Duration lastSentAge = Duration.ZERO;
    private long lastPosition;
    private int site;
    private boolean areInstrumentsRemoved;
    private List<Integer> pendingSites = List.of();

    OrderEntryFixture(Path directory, AccountRole role) throws IOException {
        this.directory = directory;
        this.role = role;
        logOn();
    }

    /** Restarts the gateway on its directory, and logs on again. */
    void restartGateway() throws IOException {
        store.close();
        logOn();
    }

    void moveGateway(int newSite) throws IOException {
        site = newSite;
        restartGateway();
    }

    Store getStore() {
        return store;
    }

    /** Changes the stored records directly. A restart must follow. */
    void editOrders(Consumer<OrderStore> editor) {
        runStep(() -> editor.accept(orders));
    }

    void advanceClock(Duration duration) {
        clockMicros += TimeUnit.MICROSECONDS.convert(duration);
    }

    void receiveRequest(String type, String fields) {
        runStep(() -> translateRequest(type, fields));
    }

    /** Like {@link #receiveRequest}, with a stall of at least {@code stall} between the step and its commit. */
    void receiveRequestAndStall(String type, String fields, Duration stall) {
        runStep(() -> {
            translateRequest(type, fields);
            new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, stall.toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        });
    }

    /** Delivers a cancel of any type, or a replace, whose sequence gap is still open. */
    void receiveRequestOutOfSequence(String type, String fields) {
        boolean quoteCancel = type.equals("Z");
        InboundMessage cancel = parseMessage(type, quoteCancel ? fields : fields + "|60=20300102-03:04:05");
        cancel.markOutOfSequence();
        runStep(quoteCancel ? () -> orderEntry.onQuoteMessage(cancel) : () -> orderEntry.onOrderMessage(cancel));
    }

    void receiveQuote(String type, String fields) {
        runStep(() -> orderEntry.onQuoteMessage(parseMessage(type, fields)));
    }

    /** Returns the next request that the gateway has sent to the venue. */
    <T extends Request> T takeRequest(Class<T> type) {
        assertThat(sentRequests.peek()).isInstanceOf(type);
        return type.cast(sentRequests.remove());
    }

    List<Request> takeAllRequests() {
        List<Request> requests = List.copyOf(sentRequests);
        sentRequests.clear();
        return requests;
    }

    List<String> takeAllMessages() {
        List<String> messages = List.copyOf(sentMessages);
        sentMessages.clear();
        return messages;
    }

    Duration getLastSentAge() {
        return lastSentAge;
    }

    void expectNoRequest() {
        assertThat(sentRequests).isEmpty();
    }

    /** Asserts that exactly these messages were sent since the last call, each with at least the given fields. */
    void expectMessages(String... fieldsOfEachMessage) {
        assertThat(sentMessages).hasSize(fieldsOfEachMessage.length);
        for (String fields : fieldsOfEachMessage) {
            FixText.assertHasFields(sentMessages.remove(), fields);
        }
    }

    void deliverReport(Request request, ReportType type) {
        Report report = createReport(
                request, type, request instanceof Amend amend && amend.quantity() != 0 ? amend.quantity() : 100);
        runStep(() -> orderEntry.getReports().onReport(report));
    }

    /** Lets a status query find a report of {@code request}, without delivering that. */
    void logReport(Request request, ReportType type) {
        loggedReportsByRequestId.put(request.requestId(), List.of(createReport(request, type, 100)));
    }

    void deliverFill(Request request, long quantity) {
        Report report = createReport(request, ReportType.FILL, quantity);
        runStep(() -> orderEntry.getReports().onFill(report, request.instrument()));
    }

    /** Delivers a fill of {@code posting} at the price of {@code reprice}. */
    void deliverFill(Post posting, Amend reprice, long quantity) {
        Report report = createReport(posting, ReportType.FILL, quantity, reprice.price(), ++lastPosition);
        runStep(() -> orderEntry.getReports().onFill(report, posting.instrument()));
    }

    /** Answers {@code cancel} as a shard does that may not stamp events. */
    void deferCancel(Cancel cancel) {
        Report report = createReport(cancel, ReportType.CANCEL_PENDING, 0, 0, LogPosition.START);
        runStep(() -> orderEntry.getReports().onReport(report));
    }

    void rejectRequest(Request request, Reason reason) {
        runStep(() -> orderEntry.getReports().onRejected(request.requestId(), reason, ""));
    }

    void acceptMassCancel(Request request) {
        runStep(() -> PagedTasks.runAllPages(orderEntry.getReports().onMassCancelAccepted(request.requestId())));
    }

    /** Sets what a quota query says of {@code posting}. The lists are indexed by site. */
    void addQuota(Post posting, List<Long> shares, List<Long> reserves) {
        quotas.add(new PostingQuota(
                1,
                posting.requestId(),
                site,
                posting.side(),
                PostingState.ACTIVE,
                posting.price(),
                posting.quantity(),
                0,
                0,
                shares,
                reserves,
                0,
                0,
                0));
    }

    /** Lets a second pass, in which {@code newPendingSites} import nothing. */
    void runTimers(Integer... newPendingSites) {
        pendingSites = List.of(newPendingSites);
        advanceClock(Duration.ofSeconds(1));
        runStep(orderEntry::runTimers);
    }

    void changeReachability(int otherSite, boolean reachable) {
        runStep(() -> PagedTasks.runAllPages(orderEntry.onSiteReachabilityChanged(otherSite, reachable)));
    }

    EventId getLastEventId() {
        return new EventId(0, site, lastPosition);
    }

    /** Gives later reports the positions of the site's replacement. */
    void replaceSite() {
        lastPosition = LogPosition.pack(LogPosition.getIncarnation(lastPosition) + 1, 0);
    }

    void removeInstruments() {
        areInstrumentsRemoved = true;
    }

    void loseHistoryAfter(EventId lastSurvivor) {
        runStep(() -> PagedTasks.runAllPages(orderEntry.getReports().onHistoryLost(lastSurvivor)));
    }

    @Override
    public LogonDetails getLogon() {
        return new LogonDetails(1, role, /* nodeId= */ site << Byte.SIZE, 3, 1);
    }

    @Override
    public long nextRequestId() {
        return ++clockMicros;
    }

    @Override
    public void send(Request request, Duration age) {
        lastSentAge = age;
        sentRequests.add(request);
    }

    @Override
    public void repeatMassCancel(MassCancel massCancel) {
        sentRequests.add(massCancel);
    }

    @Override
    public CompletableFuture<List<Report>> getRequestStatus(Instrument instrument, long requestId) {
        if (areInstrumentsRemoved) {
            return CompletableFuture.failedFuture(new MulberryException(Reason.UNKNOWN_INSTRUMENT, ""));
        }
        return CompletableFuture.completedFuture(loggedReportsByRequestId.getOrDefault(requestId, List.of()));
    }

    @Override
    public CompletableFuture<List<PostingQuota>> getQuota(Instrument instrument) {
        return CompletableFuture.completedFuture(List.copyOf(quotas));
    }

    @Override
    public CompletableFuture<List<Integer>> getPendingSites(EventId event) {
        return CompletableFuture.completedFuture(event.position() == LogPosition.START ? List.of() : pendingSites);
    }

    @Override
    public void close() {
        store.close();
    }

    private void translateRequest(String type, String fields) {
        orderEntry.onOrderMessage(parseMessage(type, fields + (type.equals("H") ? "" : "|60=20300102-03:04:05")));
    }

    private void logOn() throws IOException {
        store = new Store(directory);
        commit = new GroupCommit(store, channel.eventLoop());
        MemoryBudget.Share memory = new MemoryBudget(Long.MAX_VALUE).openShare(_ -> {});
        orders = new OrderStore(store, "session");
        orderEntry = new OrderEntry(
                this,
                InstrumentDirectories.of(INSTRUMENTS),
                new InstrumentChecks(),
                new FieldRules(FieldRules.PriceUnit.PERCENT_OF_PAR, Currency.getInstance("USD")),
                orders,
                new RestoreGuard(new SessionProperties(store, "session"), orders),
                new StepQueue(channel.eventLoop(), commit, memory, _ -> false),
                commit,
                memory,
                message -> sentMessages.add(
                        FixText.validateMessage(message.formatMessage(HEADER.replace('|', '\u0001')))));
        runStep(() -> PagedTasks.runAllPages(orderEntry.resumeRequests()));
    }

    /** Returns once {@code step}, and the steps that it queued, have released their output. */
    private void runStep(Runnable step) {
        commit.runStep(step);
        channel.runPendingTasks();
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        commit.runStep(() -> commit.deferOutput(() -> durable.complete(true)));
        channel.runPendingTasks();
        CompletableFuture.anyOf(durable, commit.getTermination()).join();
    }

    private Report createReport(Request request, ReportType type, long quantity) {
        long price = request instanceof Amend amend && amend.price() != 0 ? amend.price() : Prices.parse("99");
        return createReport(request, type, quantity, price, ++lastPosition);
    }

    private Report createReport(Request request, ReportType type, long quantity, long price, long position) {
        long targetRequestId = switch (request) {
            case Amend amend -> amend.targetRequestId();
            case Cancel cancel -> cancel.targetRequestId();
            default -> 0;
        };
        return new Report(
                new EventId(0, site, position),
                TimeUnit.MICROSECONDS.toNanos(clockMicros),
                type,
                Reason.NONE,
                /* terminal= */ false,
                /* queued= */ false,
                /* maker= */ role == AccountRole.DEALER,
                /* accountId= */ 1,
                request.instrument().id(),
                request.requestId(),
                targetRequestId,
                Side.BUY,
                price,
                quantity,
                /* filledQuantity= */ -1,
                /* remainingQuantity= */ -1,
                /* counterpartyAccountId= */ 2,
                /* counterpartyRequestId= */ 1);
    }

    static InboundMessage parseMessage(String type, String fields) {
        InboundMessage message = InboundMessage.parseMessage(
                FixText.frameBody("35=" + type + "|" + HEADER + fields + "|"), Instant.EPOCH);
        assertThat(message.getViolation()).isNull();
        return message;
    }
}
