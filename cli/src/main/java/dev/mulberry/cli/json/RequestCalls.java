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
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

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

    RequestCalls(Session session) {
        this.session = session;
    }

    /**
     * Returns the members {@code request_id}, and {@code result} or {@code error}. It blocks only to look up a new
     * symbol.
     */
    CompletableFuture<ObjectNode> sendRequest(String method, Call call) {
        if (!call.getFlag("resend")) {
            return sendCopy(method, call, /* isResend= */ false);
        }
        if (!call.hasMember("request_id")) {
            throw new IllegalArgumentException("resend needs the request_id of the earlier copy");
        }
        long requestId = call.getLong("request_id");
        try {
            return sendCopy(method, call, /* isResend= */ true);
        } catch (IllegalArgumentException | CompletionException e) {
            // This copy was not sent, but an earlier one may have run.
            return CompletableFuture.completedFuture(
                    Results.createObject().put("request_id", requestId).set("error", Results.describeError(e)));
        }
    }

    private CompletableFuture<ObjectNode> sendCopy(String method, Call call, boolean isResend) {
        Stage stage = call.getChoice("wait", List.of(Stage.values()), Stage.OUTCOME);
        int timeoutMillis = call.getInt("timeout_ms", DEFAULT_TIMEOUT_MILLIS);
        Request request = createRequest(method, call);
        RequestHandle handle = isResend ? session.resend(request) : session.submit(request);
        return selectFuture(handle, stage)
                .copy()
                .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
                .handle((_, failure) -> {
                    ObjectNode answer = Results.createObject().put("request_id", request.requestId());
                    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                    // A cluster of one site confirms nothing, which changes no outcome.
                    boolean isUnconfirmable = cause instanceof MulberryException refusal
                            && refusal.getReason() == Reason.UNAVAILABLE
                            && hasResult(handle.getOutcome());
                    if (cause != null && !(cause instanceof TimeoutException) && !isUnconfirmable) {
                        return answer.set("error", Results.describeError(cause));
                    }
                    return List.of(Stage.values()).reversed().stream()
                            .filter(reached -> hasResult(selectFuture(handle, reached)))
                            .findFirst()
                            .<ObjectNode>map(reached -> answer.set(
                                    "result",
                                    describeOutcome(
                                            selectFuture(handle, reached).join(), reached)))
                            .orElseGet(() -> answer.set("error", describeTimeout(timeoutMillis)));
                });
    }

    /** Settles a request whose outcome is unknown. */
    CompletableFuture<ObjectNode> resolveRequest(Call call) {
        int timeoutMillis = call.getInt("timeout_ms", DEFAULT_TIMEOUT_MILLIS);
        Cancel cancel = (Cancel) createRequest("cancel", call);
        return session.cancelAndResolve(cancel)
                .thenApply(resolution -> Results.createObject()
                        .<ObjectNode>set(
                                "result",
                                Results.createObject()
                                        .put("has_run", resolution.hasRun())
                                        .set(
                                                "reports",
                                                Results.describeAll(
                                                        resolution.reports(),
                                                        report -> Results.describeReport(
                                                                report,
                                                                cancel.instrument()
                                                                        .symbol())))))
                .completeOnTimeout(
                        Results.createObject().set("error", describeTimeout(timeoutMillis)),
                        timeoutMillis,
                        TimeUnit.MILLISECONDS);
    }

    private Request createRequest(String method, Call call) {
        long requestId = call.hasMember("request_id") ? call.getLong("request_id") : session.nextRequestId();
        Request request = switch (method) {
            case "order" ->
                new Order(
                                requestId,
                                findInstrument(call),
                                getSide(call),
                                call.getPrice("price"),
                                call.getLong("quantity"),
                                call.getLong("min_quantity", 0),
                                call.getChoice(
                                        "time_in_force",
                                        List.of(TimeInForce.IOC, TimeInForce.FOK, TimeInForce.DAY),
                                        TimeInForce.IOC),
                                call.getInt("quota_wait_ms", Protocol.DEFAULT_QUOTA_WAIT_MILLIS),
                                call.getInt("price_protection_bps", Protocol.DEFAULT_PRICE_PROTECTION_BPS))
                        .withClientReference(getClientReference(call));
            case "post" ->
                new Post(
                                requestId,
                                findInstrument(call),
                                getSide(call),
                                call.getPrice("price"),
                                call.getLong("quantity"),
                                call.getLong("min_quantity", 0),
                                call.getInt("suspend_after_ms", 0))
                        .withClientReference(getClientReference(call));
            case "amend" ->
                new Amend(
                        requestId,
                        findInstrument(call),
                        call.getLong("target_request_id"),
                        call.hasMember("price") ? requirePositive("price", call.getPrice("price")) : Protocol.UNCHANGED,
                        call.hasMember("quantity")
                                ? requirePositive("quantity", call.getLong("quantity"))
                                : Protocol.UNCHANGED);
            case "cancel" -> new Cancel(requestId, findInstrument(call), call.getLong("target_request_id"));
            default -> new MassCancel(requestId, call.hasMember("instrument") ? findInstrument(call) : null);
        };
        call.requireNoOtherMembers();
        return request;
    }

    Instrument findInstrument(Call call) {
        return session.findInstrument(call.getText("instrument")).join();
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
