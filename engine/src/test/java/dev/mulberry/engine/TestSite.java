package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.command.EntryHeaderEncoder;
import dev.mulberry.engine.command.MessageHeaderEncoder;
import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.ImportResult;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.storage.RunningHash;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One engine with a recording listener. Each call commits one entry. */
final class TestSite implements EngineListener {
    static final int INSTRUMENT = 7;
    static final int DEALER = 1;
    static final int TRADER = 2;
    static final long PRICE = 100;
    static final long START_WALL_NANOS = 1_800_000_000_000_000_000L;

    /** An event as this site applied it; {@code event} is a private copy. */
    record LoggedEvent(int origin, long index, long runningHash, Event event) {}

    final CommandWriter commands = new CommandWriter();
    final List<LoggedEvent> appliedEvents = new ArrayList<>();
    final List<Reason> refusals = new ArrayList<>();
    final List<Long> duplicateIndexes = new ArrayList<>();
    final List<Long> deferredCancelIds = new ArrayList<>();
    final int site;

    ShardEngine engine;
    long nowNanos;
    long clockOffsetNanos;
    int rulesVersion = EntryHeaderEncoder.SCHEMA_VERSION;

    /** The most rows that an entry with at most one command has visited. */
    long maxEntryRowCount;

    boolean stamping = true;
    boolean defersScans;

    /** Whether an unstamped entry has reference time. */
    boolean hasReferenceTime;

    boolean verified = true;
    Consumer<LoggedEvent> localEventObserver = _ -> {};
    Consumer<EntryWriter> entryObserver = _ -> {};

    private final List<List<LoggedEvent>> logs = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    private final EntryWriter entry = new EntryWriter();
    private ImportResult lastImportResult;

    TestSite(EngineSettings settings) {
        site = settings.site();
        engine = new ShardEngine(settings, this);
    }

    static TestSite createSingleSite() {
        return new TestSite(EngineSettings.createDefault(0, 1));
    }

    @Override
    public void onEvent(int origin, long index, long runningHash, Event event) {
        byte[] bytes = new byte[event.getLength()];
        event.getBuffer().getBytes(event.getOffset(), bytes);
        LoggedEvent logged = new LoggedEvent(origin, index, runningHash, new Event());
        assertThat(EventCodec.decode(new UnsafeBuffer(bytes), 0, bytes.length, logged.event()))
                .isTrue();
        logs.get(origin).add(logged);
        appliedEvents.add(logged);
        if (origin == site) {
            localEventObserver.accept(logged);
        }
    }

    @Override
    public void onDuplicate(int accountId, long requestId, int instrumentId, long firstEventIndex) {
        duplicateIndexes.add(firstEventIndex);
    }

    @Override
    public void onRefused(int accountId, long requestId, int instrumentId, Reason reason) {
        refusals.add(reason);
    }

    @Override
    public void onCancelDeferred(int accountId, long requestId, int instrumentId, long targetRequestId) {
        deferredCancelIds.add(requestId);
    }

    @Override
    public void onImport(int origin, int sourceSite, ImportResult result) {
        lastImportResult = result;
    }

    @Override
    public void onEntryWork(int inputCount, long rowCount) {
        maxEntryRowCount = Math.max(maxEntryRowCount, inputCount <= 1 ? rowCount : 0);
    }

    /** Commits the command that {@link #commands} has just written, or an empty entry for length 0. */
    void commit(int commandLength) {
        entry.reset();
        if (commandLength > 0) {
            entry.appendCommand(commands.getBuffer(), 0, commandLength);
        }
        entry.writeHeader(
                stamping ? START_WALL_NANOS + nowNanos + clockOffsetNanos : HybridTimestamp.UNSTAMPED,
                nowNanos,
                verified);
        entry.setScansDeferred(defersScans);
        if (hasReferenceTime) {
            entry.setReferenceTime(START_WALL_NANOS + nowNanos + clockOffsetNanos, 0, /* newLeadership= */ false);
        }
        new MessageHeaderEncoder().wrap(new UnsafeBuffer(entry.getBuffer()), 0).version(rulesVersion);
        engine.apply(entry.getBuffer(), 0, entry.getLength());
        entryObserver.accept(entry);
    }

    /** Adopts the state of {@code donor} for {@code incarnation} of this site, and returns false if it cannot. */
    boolean tryAdoptSnapshot(TestSite donor, int incarnation) {
        Optional<SiteSnapshot> snapshot = convertSnapshot(donor, incarnation);
        snapshot.ifPresent(this::commitSnapshot);
        Optional<ShardEngine> successor = snapshot.flatMap(_ -> engine.adoptSiteSnapshot(this));
        successor.ifPresent(adopted -> {
            engine = adopted;
            for (int origin = 0; origin < logs.size(); origin++) {
                logs.get(origin).clear();
                logs.get(origin).addAll(donor.getLog(origin));
            }
        });
        return successor.isPresent();
    }

    private Optional<SiteSnapshot> convertSnapshot(TestSite donor, int incarnation) {
        try {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            donor.engine.captureSnapshot().writeTo(output);
            return SiteSnapshot.convertSnapshot(
                    engine.getSettings(), incarnation, donor.site, new ByteArrayInputStream(output.toByteArray()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Restarts between the two chunks. */
    private void commitSnapshot(SiteSnapshot snapshot) {
        int firstBytes = (snapshot.contents().capacity() / 2) & -Long.BYTES;
        MutableDirectBuffer command = (MutableDirectBuffer) commands.getBuffer();
        commit(snapshot.writeCommand(command, 0, firstBytes));
        assertThat(engine.hasStagedSiteSnapshot()).isFalse();
        restartFromSnapshot();
        commit(snapshot.writeCommand(command, firstBytes, snapshot.contents().capacity() - firstBytes));
        assertThat(engine.hasStagedSiteSnapshot()).isTrue();
    }

    /** Proposes empty entries while the deadline has passed, as a leader does. */
    void runDueWork() {
        for (int count = 0; stamping && verified && engine.getNextDeadlineNanos() <= nowNanos; count++) {
            assertThat(count).as("entries without the deadline moving").isLessThan(10_000);
            commit(0);
        }
    }

    void offer(long requestId, long price, long quantity, long minQuantity) {
        commit(commands.writePost(DEALER, requestId, INSTRUMENT, Side.SELL, price, quantity, minQuantity, 0));
    }

    void offer(long requestId, long quantity) {
        offer(requestId, PRICE, quantity, 0);
    }

    void amend(long requestId, long targetRequestId, long price, long quantity) {
        commit(commands.writeAmend(DEALER, requestId, INSTRUMENT, targetRequestId, price, quantity));
    }

    void cancel(int accountId, long requestId, long targetRequestId) {
        commit(commands.writeCancel(accountId, requestId, INSTRUMENT, targetRequestId));
    }

    void buy(long requestId, TimeInForce timeInForce, long quantity) {
        commit(commands.writeOrder(
                TRADER,
                requestId,
                INSTRUMENT,
                Side.BUY,
                timeInForce,
                PRICE,
                quantity,
                0,
                Protocol.DEFAULT_QUOTA_WAIT_MILLIS));
    }

    void buy(
            long requestId,
            TimeInForce timeInForce,
            long limit,
            long quantity,
            long minQuantity,
            int waitMillis,
            int bps) {
        commit(commands.writeOrder(
                TRADER, requestId, INSTRUMENT, Side.BUY, timeInForce, limit, quantity, minQuantity, waitMillis, bps));
    }

    /** Sends an IOC order that never waits, and returns the quantity that it filled. */
    long buyLocally(long requestId, long quantity) {
        commit(commands.writeOrder(TRADER, requestId, INSTRUMENT, Side.BUY, TimeInForce.IOC, PRICE, quantity, 0, 0));
        return sumFills(requestId);
    }

    void setPolicy(PolicyKind policy, int parkPercent, int parkIdleMillis) {
        commit(commands.writePolicy(0, policy, 0, parkPercent, parkIdleMillis));
    }

    void setReachable(int peer, boolean reachable) {
        commit(commands.writeSiteContact(peer, reachable, 0, 0));
    }

    /** Imports events {@code firstIndex} to {@code lastIndex} of the copy of a log that {@code source} has. */
    ImportResult importFrom(TestSite source, int sourceIncarnation, int origin, long firstIndex, long lastIndex) {
        List<LoggedEvent> log = source.getLog(origin);
        MutableDirectBuffer bytes = new ExpandableArrayBuffer();
        int length = 0;
        for (LoggedEvent logged : log.subList((int) firstIndex - 1, (int) lastIndex)) {
            bytes.putBytes(length, logged.event().getBuffer(), 0, logged.event().getLength());
            length += logged.event().getLength();
        }
        long previousHash = firstIndex == 1
                ? RunningHash.INITIAL
                : log.get((int) firstIndex - 2).runningHash();
        long lastHash = log.get((int) lastIndex - 1).runningHash();
        return commitImport(commands.writeImport(
                origin, source.site, sourceIncarnation, firstIndex, previousHash, lastHash, bytes, 0, length));
    }

    /** Imports the whole of the founding incarnation's own log, from its start. */
    ImportResult importFrom(TestSite source) {
        return importFrom(source, 0, source.site, 1, source.getLog(source.site).size());
    }

    ImportResult commitImport(int commandLength) {
        commit(commandLength);
        return lastImportResult;
    }

    /** Replaces the engine by one that is read from its snapshot. */
    void restartFromSnapshot() {
        try {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            engine.captureSnapshot().writeTo(output);
            engine = ShardEngine.readSnapshot(
                    engine.getSettings(), this, new ByteArrayInputStream(output.toByteArray()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    List<LoggedEvent> getLog(int origin) {
        return logs.get(origin);
    }

    List<Event> findEvents(EventType type) {
        return appliedEvents.stream()
                .map(LoggedEvent::event)
                .filter(event -> event.getType() == type)
                .toList();
    }

    /** Returns the events, of any origin, that answer a request. Tests never use an id twice. */
    List<Event> findAnswers(long requestId) {
        return appliedEvents.stream()
                .map(LoggedEvent::event)
                .filter(event -> event.getRequestId() == requestId && event.getType() != EventType.TARGET_CHECKED)
                .toList();
    }

    List<EventType> findAnswerTypes(long requestId) {
        return findAnswers(requestId).stream().map(Event::getType).toList();
    }

    Event findLastAnswer(long requestId) {
        return findAnswers(requestId).getLast();
    }

    List<SortedBook.Fill> listFills(long orderRequestId) {
        return SortedBook.Fill.listFills(findAnswers(orderRequestId));
    }

    long sumFills(long orderRequestId) {
        return findAnswers(orderRequestId).stream()
                .filter(event -> event.getType() == EventType.FILL)
                .mapToLong(event -> event.get(EventField.QUANTITY))
                .sum();
    }

    PostingQuota getQuota(long postingRequestId) {
        return engine.getQueries().getPostingQuotas(INSTRUMENT, 0, Integer.MAX_VALUE).stream()
                .filter(quota -> quota.requestId() == postingRequestId)
                .findFirst()
                .orElseThrow();
    }
}
