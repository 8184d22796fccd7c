package dev.mulberry.cli.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mulberry.client.RequestHandle;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Outcome;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Runs the calls that send a trading request. */
final class RequestCalls {
    private static final int DEFAULT_TIMEOUT_MILLIS = 30_000;

    /** How far a request has got. */
    private enum Stage {
        ANSWER,
        OUTCOME,
        CONFIRMATION
    }

    private final Session session;
    private final RequestQueue queue;

    RequestCalls(Session session, RequestQueue queue) {
        this.session = session;
        this.queue = queue;
    }

    /** Returns the members {@code request_id}, and {@code result} or {@code error}. */
    CompletableFuture<ObjectNode> sendRequest(String method, Call call) {
        if (!call.getFlag("resend")) {
            return sendCopy(method, call, /* isResend= */ false);
        }
        if (!call.hasMember("request_id")) {
            throw new IllegalArgumentException("resend needs the request_id of the earlier copy");
        }
        long requestId = call.getLong("request_id");
        // This copy was not sent, but an earlier one may have run.
        return CompletableFuture.completedFuture(call)
                .thenCompose(_ -> sendCopy(method, call, /* isResend= */ true))
                .exceptionally(failure -> createAnswer(requestId).set("error", Results.describeError(failure)));
    }

    /** The future fails only if the copy has not been sent, and never will be. */
    private CompletableFuture<ObjectNode> sendCopy(String method, Call call, boolean isResend) {
        Stage stage = call.getChoice("wait", List.of(Stage.values()), Stage.OUTCOME);
        int timeoutMillis = call.getInt("timeout_ms", DEFAULT_TIMEOUT_MILLIS);
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
        Function<Request, RequestHandle> sender = isResend ? parseResend(call) : session::submit;
        long requestId = getRequestId(call);
        CompletableFuture<Request> release = enqueueRequest(method, call, requestId, timeoutMillis);
        CompletableFuture<RequestHandle> start = release.thenApply(sender);
        CompletableFuture<Outcome> stageEnd = start.thenCompose(handle -> awaitStage(handle, stage));
        // The queue decides whether a posting, amend or order is sent in time. A cancel outlasts its call's timeout.
        CompletableFuture<?> timeoutStart =
                method.endsWith("cancel") ? CompletableFuture.completedFuture(null) : release;
        return timeoutStart.thenCompose(_ -> stageEnd.orTimeout(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                .handle((_, failure) -> {
                    if (release.isCompletedExceptionally()) {
                        throw new CompletionException(release.exceptionNow());
                    }
                    ObjectNode answer = createAnswer(requestId);
                    if (failure != null && !(failure instanceof TimeoutException)) {
                        return answer.set("error", Results.describeError(failure));
                    }
                    return List.of(Stage.values()).reversed().stream()
                            .filter(reached -> hasResult(start) && hasResult(selectFuture(start.join(), reached)))
                            .findFirst()
                            .<ObjectNode>map(reached -> answer.set(
                                    "result",
                                    describeOutcome(
                                            selectFuture(start.join(), reached).join(), reached)))
                            .orElseGet(() -> answer.set("error", describeTimeout(timeoutMillis)));
                }));
    }

    private Function<Request, RequestHandle> parseResend(Call call) {
        if (!call.hasMember("first_site")) {
            return session::resend;
        }
        int firstSite = NodeId.parseSiteName(call.getText("first_site").toLowerCase(Locale.ROOT));
        return request -> session.resend(request, firstSite);
    }

    /** In a cluster of one site, the confirmation fails at the first fill, which changes no outcome. */
    private CompletableFuture<Outcome> awaitStage(RequestHandle handle, Stage stage) {
        return stage == Stage.CONFIRMATION && session.getLogon().siteCount() == 1
                ? handle.getConfirmation().exceptionallyCompose(_ -> handle.getOutcome())
                : selectFuture(handle, stage);
    }

    /** Settles a request whose outcome is unknown. */
    CompletableFuture<ObjectNode> resolveRequest(Call call) {
        int timeoutMillis = call.getInt("timeout_ms", DEFAULT_TIMEOUT_MILLIS);
        String symbol = call.getText("instrument");
        return enqueueRequest("cancel", call, getRequestId(call), timeoutMillis)
                .thenCompose(cancel -> session.cancelAndResolve((Cancel) cancel))
                .thenApply(resolution -> Results.createObject()
                        .<ObjectNode>set(
                                "result",
                                Results.createObject()
                                        .put("has_run", resolution.hasRun())
                                        .set(
                                                "reports",
                                                Results.describeAll(
                                                        resolution.reports(),
                                                        report -> Results.describeReport(report, symbol)))))
                .completeOnTimeout(
                        Results.createObject().set("error", describeTimeout(timeoutMillis)),
                        timeoutMillis,
                        TimeUnit.MILLISECONDS);
    }

    /** Returns a future that completes when the request must be sent. */
    private CompletableFuture<Request> enqueueRequest(String method, Call call, long requestId, int timeoutMillis) {
        Function<Instrument, Request> factory = parseRequest(method, call, requestId);
        boolean coversAllInstruments = !call.hasMember("instrument") && method.equals("mass_cancel");
        call.requireNoOtherMembers();
        if (coversAllInstruments) {
            queue.flushRequests();
            return CompletableFuture.completedFuture(parseMassCancel(call, requestId));
        }
        String symbol = call.getText("instrument");
        return (method.endsWith("cancel") ? queue.addCancel(symbol) : queue.addRequest(symbol, timeoutMillis))
                .thenApply(factory);
    }

    private static Function<Instrument, Request> parseRequest(String method, Call call, long requestId) {
        return switch (method) {
            case "order" -> parseOrder(call, requestId);
            case "post" -> parsePost(call, requestId);
            case "amend" -> parseAmend(call, requestId);
            case "cancel" -> {
                long targetRequestId = call.getLong("target_request_id");
                yield instrument -> new Cancel(requestId, instrument, targetRequestId);
            }
            default -> {
                long senderId = parseMassCancel(call, requestId).senderId();
                yield instrument -> new MassCancel(requestId, instrument, senderId);
            }
        };
    }

    /** Returns the mass cancel without its instrument. */
    private static MassCancel parseMassCancel(Call call, long requestId) {
        return MassCancel.ofAllInstruments(requestId).withSenderId(call.getLong("sender_id", Protocol.NO_SENDER_ID));
    }

    private static Function<Instrument, Request> parseOrder(Call call, long requestId) {
        Side side = getSide(call);
        long price = call.getPrice("price");
        long quantity = call.getLong("quantity");
        long minQuantity = call.getLong("min_quantity", 0);
        TimeInForce timeInForce = call.getChoice(
                "time_in_force", List.of(TimeInForce.IOC, TimeInForce.FOK, TimeInForce.DAY), TimeInForce.IOC);
        int quotaWaitMillis = call.getInt("quota_wait_ms", Protocol.DEFAULT_QUOTA_WAIT_MILLIS);
        int protectionBps = call.getInt("price_protection_bps", Protocol.DEFAULT_PRICE_PROTECTION_BPS);
        ClientReference reference = getClientReference(call);
        return instrument -> new Order(
                        requestId,
                        instrument,
                        side,
                        price,
                        quantity,
                        minQuantity,
                        timeInForce,
                        quotaWaitMillis,
                        protectionBps)
                .withClientReference(reference);
    }

    private static Function<Instrument, Request> parsePost(Call call, long requestId) {
        Side side = getSide(call);
        long price = call.getPrice("price");
        long quantity = call.getLong("quantity");
        long minQuantity = call.getLong("min_quantity", 0);
        int suspendAfterMillis = call.getInt("suspend_after_ms", 0);
        ClientReference reference = getClientReference(call);
        return instrument -> new Post(requestId, instrument, side, price, quantity, minQuantity, suspendAfterMillis)
                .withClientReference(reference);
    }

    private static Function<Instrument, Request> parseAmend(Call call, long requestId) {
        long targetRequestId = call.getLong("target_request_id");
        long price = call.hasMember("price") ? requirePositive("price", call.getPrice("price")) : Protocol.UNCHANGED;
        long quantity =
                call.hasMember("quantity") ? requirePositive("quantity", call.getLong("quantity")) : Protocol.UNCHANGED;
        return instrument -> new Amend(requestId, instrument, targetRequestId, price, quantity);
    }

    private long getRequestId(Call call) {
        return call.hasMember("request_id") ? call.getLong("request_id") : session.nextRequestId();
    }

    private static ObjectNode createAnswer(long requestId) {
        return Results.createObject().put("request_id", requestId);
    }

    private static ClientReference getClientReference(Call call) {
        return new ClientReference(
                call.getText("client_order_id", ""), call.getText("client_account", ""), call.getText("parties", ""));
    }

    private static Side getSide(Call call) {
        return call.getChoice("side", List.of(Side.BUY, Side.SELL), /* defaultValue= */ null);
    }

    /** The venue would take 0 for "unchanged". */
    private static long requirePositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException(
                    "the " + name + " of an amend must be positive; to withdraw a posting, cancel it");
        }
        return value;
    }

    private static CompletableFuture<Outcome> selectFuture(RequestHandle handle, Stage stage) {
        return switch (stage) {
            case ANSWER -> handle.getFirstAnswer();
            case OUTCOME -> handle.getOutcome();
            case CONFIRMATION -> handle.getConfirmation();
        };
    }

    private static boolean hasResult(CompletableFuture<?> future) {
        return future.state() == Future.State.SUCCESS;
    }

    private static ObjectNode describeTimeout(int timeoutMillis) {
        return Results.describeError(
                new MulberryException(Reason.OUTCOME_UNKNOWN, "no answer within " + timeoutMillis + " ms"));
    }

    private static ObjectNode describeOutcome(Outcome outcome, Stage stage) {
        Instrument instrument = outcome.request().instrument();
        return Results.createObject()
                .put("stage", stage.name())
                .put("type", outcome.type().name())
                .put("reason", outcome.reason().name())
                .put("detail", outcome.detail())
                .set(
                        "reports",
                        Results.describeAll(
                                outcome.reports(),
                                report ->
                                        Results.describeReport(report, instrument == null ? "" : instrument.symbol())));
    }
}
