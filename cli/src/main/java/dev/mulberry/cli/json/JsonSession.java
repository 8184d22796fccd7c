package dev.mulberry.cli.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads calls, starts them in their order, and writes one answer for each as it completes. */
public final class JsonSession {
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_STREAM_COUNT = 4096;
    private static final int DEFAULT_BOOK_DEPTH = 10;
    private static final int DEFAULT_BOOK_INTERVAL_MILLIS = 50;
    private static final int DEFAULT_READ_TIMEOUT_MILLIS = 30_000;
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** Opens another session of the same account. */
    public interface SessionFactory {
        CompletableFuture<Session> openSession(
                int site, UnaryOperator<SessionOptions> optionsChange, SessionListener listener);
    }

    private final Map<Long, PolledStream> streamsById = new ConcurrentHashMap<>();
    private final AtomicLong lastStreamId = new AtomicLong();
    private final Session session;
    private final SessionFactory sessionFactory;
    private final RequestQueue requestQueue;
    private final RequestCalls requests;

    public JsonSession(Session session, SessionFactory sessionFactory) {
        this.session = session;
        this.sessionFactory = sessionFactory;
        requestQueue = new RequestQueue(new SymbolLookups(
                session.getLogon().getSite(), session.getLogon().siteCount(), this::openDirectory));
        requests = new RequestCalls(session, requestQueue);
    }

    /** Returns after the end of {@code input}, once every call is answered. */
    public void serveCalls(BufferedReader input, PrintWriter output) throws IOException, InterruptedException {
        output.println(Results.createObject()
                .set("logon", Results.describeLogon(session.getLogon()).put("sender_id", session.getSenderId())));
        output.flush();
        AnswerWriter answers = new AnswerWriter(output);
        answers.start();
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            if (!line.isBlank()) {
                answers.beginCall();
                var _ = startCall(line).thenAccept(answers::addAnswer);
            }
        }
        streamsById.values().forEach(PolledStream::close);
        while (!answers.awaitAllAnswers(DRAIN_TIMEOUT)) {
            // The other process may have died, and cancel-on-disconnect starts only when the session ends.
            requestQueue.failRequests(new MulberryException(Reason.UNAVAILABLE, "the session is closed"));
            session.close();
        }
    }

    /** Returns a future for the answer. It does not block, because a later line can be a cancel. */
    private CompletableFuture<ObjectNode> startCall(String line) {
        ObjectNode answer = Results.createObject();
        CompletableFuture<ObjectNode> members;
        try {
            JsonNode object = JSON.readTree(line);
            answer.set("id", object.get("id"));
            members = dispatchCall(new Call(object));
        } catch (JsonProcessingException e) {
            answer.set("id", findLeadingId(line));
            members = CompletableFuture.failedFuture(new MulberryException(
                    Reason.MALFORMED_MESSAGE, "the line is not one JSON object: " + e.getOriginalMessage()));
        } catch (RuntimeException e) {
            members = CompletableFuture.failedFuture(e);
        }
        return members.handle((values, failure) ->
                failure == null ? answer.setAll(values) : answer.set("error", Results.describeError(failure)));
    }

    /** Returns the id of a malformed line if it is the first member, so that the caller can match the answer. */
    private static @Nullable JsonNode findLeadingId(String line) {
        try (JsonParser parser = JSON.createParser(line)) {
            return parser.nextToken() == JsonToken.START_OBJECT
                            && "id".equals(parser.nextFieldName())
                            && parser.nextToken() != null
                    ? JSON.reader()
                            .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                            .readTree(parser)
                    : null;
        } catch (IOException _) {
            return null;
        }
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
                String account = call.getText("account", "");
                String firm = call.getText("firm", "");
                CompletableFuture<ReportFilter> filter = call.hasMember("instrument")
                        ? findInstrument(call).thenApply(instrument -> new ReportFilter(account, firm, instrument))
                        : CompletableFuture.completedFuture(new ReportFilter(account, firm, null));
                yield () -> filter.thenCompose(session.getReports()::listOpenRequests)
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
                CompletableFuture<Instrument> lookup = findInstrument(call);
                int depth = getDepth(call);
                yield () -> lookup.thenCompose(instrument -> session.getBook(instrument, depth))
                        .thenApply(Results::describeBook);
            }
            case "watch_book" -> {
                CompletableFuture<Instrument> lookup = findInstrument(call);
                int depth = getDepth(call);
                Duration interval = Duration.ofMillis(call.getInt("interval_ms", DEFAULT_BOOK_INTERVAL_MILLIS));
                yield () -> lookup.thenApply(instrument -> {
                    requireRoomForStream();
                    return addStream(new BookStream(session, instrument, depth, interval));
                });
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
                        session.getLogon().getSite(),
                        options -> (isDropCopy ? options.withDropCopy() : options)
                                .withResumeToken(start)
                                .withReportWindow(FillStream.REPORT_WINDOW_BYTES),
                        stream)
                .thenApply(streamSession -> {
                    stream.setSession(streamSession);
                    return addStream(stream);
                });
    }

    /** A session at another site lasts as long as the client. */
    private CompletableFuture<SymbolLookups.Directory> openDirectory(int site) {
        CompletableFuture<Session> siteSession = site == session.getLogon().getSite()
                ? CompletableFuture.completedFuture(session)
                : CompletableFuture.completedFuture(site)
                        .thenCompose(
                                _ -> sessionFactory.openSession(site, UnaryOperator.identity(), SessionListener.NONE));
        return siteSession.thenApply(open -> open::findInstrument);
    }

    private CompletableFuture<Instrument> findInstrument(Call call) {
        return session.findInstrument(call.getText("instrument"));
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
