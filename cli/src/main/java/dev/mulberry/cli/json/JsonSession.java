package dev.mulberry.cli.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Reads calls, starts them in their order, and writes one answer for each as it completes. */
public final class JsonSession {
    /** Beyond this many unwritten answers, no input is read. */
    private static final int MAX_PENDING_CALL_COUNT = 16_384;

    private static final int DRAIN_TIMEOUT_SECONDS = 2;
    private static final int MAX_STREAM_COUNT = 4096;
    private static final int DEFAULT_BOOK_DEPTH = 10;
    private static final int DEFAULT_BOOK_INTERVAL_MILLIS = 50;
    private static final int DEFAULT_READ_TIMEOUT_MILLIS = 30_000;
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** Opens another session of the same account at the same site. */
    public interface SessionFactory {
        CompletableFuture<Session> openSession(UnaryOperator<SessionOptions> optionsChange, SessionListener listener);
    }

    private final Semaphore callPermits = new Semaphore(MAX_PENDING_CALL_COUNT);

    /** An empty element ends the writer. */
    private final BlockingQueue<Optional<ObjectNode>> answers = new LinkedBlockingQueue<>();

    private final Map<Long, PolledStream> streamsById = new ConcurrentHashMap<>();
    private final AtomicLong lastStreamId = new AtomicLong();
    private final Session session;
    private final SessionFactory sessionFactory;
    private final RequestCalls requests;

    public JsonSession(Session session, SessionFactory sessionFactory) {
        this.session = session;
        this.sessionFactory = sessionFactory;
        requests = new RequestCalls(session);
    }

    /** Returns after the end of {@code input}, once every call is answered. */
    public void serveCalls(BufferedReader input, PrintWriter output) throws IOException, InterruptedException {
        output.println(Results.createObject().set("logon", Results.describeLogon(session.getLogon())));
        output.flush();
        Thread writer = Thread.ofPlatform().name("json-writer").daemon().start(() -> writeAnswers(output));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            if (!line.isBlank()) {
                callPermits.acquire();
                startCall(line);
            }
        }
        streamsById.values().forEach(PolledStream::close);
        if (!callPermits.tryAcquire(MAX_PENDING_CALL_COUNT, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
            // The other process may have died, and cancel-on-disconnect starts only when the session ends.
            session.close();
            callPermits.acquire(MAX_PENDING_CALL_COUNT);
        }
        answers.add(Optional.empty());
        writer.join();
    }

    private void writeAnswers(PrintWriter output) {
        try {
            for (Optional<ObjectNode> answer = answers.take(); answer.isPresent(); answer = answers.take()) {
                output.print(answer.get() + "\n");
                if (answers.isEmpty()) {
                    output.flush();
                }
                callPermits.release();
            }
            output.flush();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void startCall(String line) {
        ObjectNode answer = Results.createObject();
        CompletableFuture<ObjectNode> members;
        try {
            JsonNode object = JSON.readTree(line);
            answer.set("id", object.get("id"));
            members = dispatchCall(new Call(object));
        } catch (JsonProcessingException e) {
            answer.putNull("id");
            members = CompletableFuture.failedFuture(new MulberryException(
                    Reason.MALFORMED_MESSAGE, "the line is not one JSON object: " + e.getOriginalMessage()));
        } catch (IllegalArgumentException | CompletionException e) {
            members = CompletableFuture.failedFuture(e);
        }
        var _ = members.whenComplete((values, failure) -> answers.add(Optional.of(
                failure == null ? answer.setAll(values) : answer.set("error", Results.describeError(failure)))));
    }

    private CompletableFuture<ObjectNode> dispatchCall(Call call) {
        String method = call.getText("method");
        return switch (method) {
            case "order", "post", "amend", "cancel", "mass_cancel" -> requests.sendRequest(method, call);
            case "resolve" -> requests.resolveRequest(call);
            default -> {
                Supplier<CompletableFuture<? extends JsonNode>> query = parseQuery(method, call);
                call.requireNoOtherMembers();
                yield query.get().thenApply(result -> Results.createObject().set("result", result));
            }
        };
    }

    private Supplier<CompletableFuture<? extends JsonNode>> parseQuery(String method, Call call) {
        return switch (method) {
            case "next_request_id" ->
                () -> CompletableFuture.completedFuture(JsonNodeFactory.instance.numberNode(session.nextRequestId()));
            case "list_instruments" ->
                () -> session.listInstrumentDetails()
                        .thenApplyAsync(list -> Results.describeAll(list, Results::describeInstrument));
            case "list_open_requests" -> {
                ReportFilter filter = new ReportFilter(
                        call.getText("account", ""),
                        call.getText("firm", ""),
                        call.hasMember("instrument") ? requests.findInstrument(call) : null);
                yield () -> session.getReports()
                        .listOpenRequests(filter)
                        .thenApplyAsync(list -> Results.createObject()
                                .<ObjectNode>set(
                                        "requests", Results.describeAll(list.requests(), Results::describeOpenRequest))
                                .<JsonNode>set("unreachable_sites", Results.describeSites(list.unreachableSites())));
            }
            case "block_counterparty" -> {
                String firm = call.getText("firm");
                yield () -> session.blockCounterparty(firm).thenApply(Results::describeChange);
            }
            case "unblock_counterparty" -> {
                String firm = call.getText("firm");
                yield () -> session.unblockCounterparty(firm).thenApply(Results::describeChange);
            }
            case "list_counterparties" ->
                () -> session.listCounterparties()
                        .thenApplyAsync(list -> Results.describeAll(list, Results::describePermission));
            case "set_quote_protection" -> {
                long maxValue = call.getLong("max_value");
                Duration interval = Duration.ofMillis(call.getInt("interval_ms", 0));
                yield () -> session.setQuoteProtection(maxValue, interval).thenApply(Results::describeChange);
            }
            case "list_quote_protections" ->
                () -> session.listQuoteProtections()
                        .thenApplyAsync(list -> Results.describeAll(list, Results::describeProtection));
            case "get_book" -> {
                Instrument instrument = requests.findInstrument(call);
                int depth = getDepth(call);
                yield () -> session.getBook(instrument, depth).thenApply(Results::describeBook);
            }
            case "watch_book" -> {
                Instrument instrument = requests.findInstrument(call);
                int depth = getDepth(call);
                Duration interval = Duration.ofMillis(call.getInt("interval_ms", DEFAULT_BOOK_INTERVAL_MILLIS));
                requireRoomForStream();
                yield () -> CompletableFuture.completedFuture(
                        addStream(new BookStream(session, instrument, depth, interval)));
            }
            case "stream_fills" -> {
                ResumeToken start = parseStart(call.getText("start", "now"));
                FillStream stream = new FillStream(call.getFlag("all_reports"));
                requireRoomForStream();
                yield () -> openFillStream(stream, start);
            }
            case "read_stream" -> {
                PolledStream stream = getStream(call.getLong("stream"));
                int timeoutMillis = call.getInt("timeout_ms", DEFAULT_READ_TIMEOUT_MILLIS);
                yield () -> stream.readItem(timeoutMillis);
            }
            case "close_stream" -> {
                long streamId = call.getLong("stream");
                yield () -> {
                    Optional.ofNullable(streamsById.remove(streamId)).ifPresent(PolledStream::close);
                    return CompletableFuture.completedFuture(JsonNodeFactory.instance.nullNode());
                };
            }
            default ->
                throw new IllegalArgumentException(
                        "there is no method '" + method + "'; see docs/integrating/json-session.md");
        };
    }

    private CompletableFuture<JsonNode> openFillStream(FillStream stream, ResumeToken start) {
        boolean isDropCopy = AccountRoles.readsAllAccounts(session.getLogon().role());
        return sessionFactory
                .openSession(
                        options -> (isDropCopy ? options.withDropCopy() : options)
                                .withResumeToken(start)
                                .withReportWindow(FillStream.REPORT_WINDOW_BYTES),
                        stream)
                .thenApply(streamSession -> {
                    stream.setSession(streamSession);
                    return addStream(stream);
                });
    }

    private static ResumeToken parseStart(String text) {
        return switch (text) {
            case "now" -> ResumeToken.PRESENT;
            case "beginning" -> ResumeToken.BEGINNING;
            default -> ResumeToken.parse(text);
        };
    }

    /** The protocol's field has 16 bits, and the venue checks the rest. */
    private static int getDepth(Call call) {
        return Math.min(call.getInt("depth", DEFAULT_BOOK_DEPTH), Short.MAX_VALUE);
    }

    private void requireRoomForStream() {
        if (streamsById.size() >= MAX_STREAM_COUNT) {
            throw new IllegalArgumentException("the session has " + MAX_STREAM_COUNT + " open streams");
        }
    }

    private JsonNode addStream(PolledStream stream) {
        long streamId = lastStreamId.incrementAndGet();
        streamsById.put(streamId, stream);
        return Results.createObject().put("stream", streamId);
    }

    private PolledStream getStream(long streamId) {
        PolledStream stream = streamsById.get(streamId);
        if (stream == null) {
            throw new IllegalArgumentException("stream " + streamId + " is not open");
        }
        return stream;
    }
}
