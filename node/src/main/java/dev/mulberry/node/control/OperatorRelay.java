package dev.mulberry.node.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.node.control.codec.CommandCallEncoder;
import dev.mulberry.node.control.codec.CommandResultDecoder;
import dev.mulberry.node.control.codec.CommandResultEncoder;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.LoopService;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.agrona.DirectBuffer;

/**
 * Sends operator commands from any loop to a control loop, and repeats each until it is answered or times out. A call
 * for a leader can also pass through a <em>proxy</em>, another node of the caller's site. It keeps its id, so its
 * target runs it once.
 */
public final class OperatorRelay implements LoopService {
    /** Receives exactly one of the two results. */
    public interface Callback {
        void onResult(byte[] json);

        void onFailure(Reason reason, String detail);
    }

    /** Exceeds the timeouts of forwarding and execution, whose failures explain more. */
    private static final Duration SUBMIT_TIMEOUT = Duration.ofSeconds(20);

    private static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_FORWARDED_CALL_COUNT = 4096;

    private static final class Call {
        final IntSupplier target;
        final Invocation invocation;
        final long expiryNanos;
        final boolean mayUseProxy;
        final CompletableFuture<byte[]> result = new CompletableFuture<>();
        long nextSendNanos;
        int attemptCount;
        boolean hasUsedProxy;

        Call(IntSupplier target, Invocation invocation, long expiryNanos, boolean mayUseProxy) {
            this.mayUseProxy = mayUseProxy;
            this.target = target;
            this.invocation = invocation;
            this.expiryNanos = expiryNanos;
        }
    }

    private final NodeContext node;
    private final LoopContext loop;
    private final ControlSender sender;
    private final CallLimits limits = new CallLimits(this::isOperator);
    private final Map<Long, Call> callsById = new LinkedHashMap<>();
    private final LinkedHashMap<Long, Integer> callerAddressesByForwardedCallId = new LinkedHashMap<>();

    public OperatorRelay(NodeContext node, LoopContext loop) {
        this.node = node;
        this.loop = loop;
        this.sender = new ControlSender(loop);
    }

    /**
     * Runs a client's command through this node's control loop. The caller has checked that the client is an operator.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the failure.
    public void submitCommand(long commandId, int operatorId, String command, byte[] body, Callback callback) {
        CallLimits.Caller caller;
        try {
            caller = limits.acquireCall(operatorId, /* isForwarded= */ false);
        } catch (CommandException e) {
            callback.onFailure(e.getReason(), e.getDetail());
            return;
        }
        callCommand(node::getNodeId, Invocation.createForClient(commandId, operatorId, command, body), SUBMIT_TIMEOUT)
                .whenComplete((json, failure) -> {
                    limits.releaseCall(caller);
                    if (failure instanceof CommandException refusal) {
                        callback.onFailure(refusal.getReason(), refusal.getDetail());
                    } else {
                        callback.onResult(json);
                    }
                });
    }

    boolean isOperator(int accountId) {
        Account account = node.getReferenceData().findAccount(accountId);
        return account != null && account.role() == AccountRole.OPERATOR;
    }

    /**
     * Calls the node that {@code target} names at each attempt. The future fails only with a {@link CommandException}.
     */
    CompletableFuture<byte[]> callCommand(IntSupplier target, Invocation invocation, Duration timeout) {
        return callCommand(target, invocation, timeout, /* mayUseProxy= */ false);
    }

    /** With {@code mayUseProxy}, every second attempt to reach another node goes through a proxy. */
    CompletableFuture<byte[]> callCommand(
            IntSupplier target, Invocation invocation, Duration timeout, boolean mayUseProxy) {
        if (invocation.body().length > Protocol.MAX_OPERATOR_BODY_BYTES
                || invocation.command().length() > CommandServer.MAX_NAME_LENGTH) {
            return CompletableFuture.failedFuture(
                    new CommandException("a command's name is limited to " + CommandServer.MAX_NAME_LENGTH
                            + " characters and its body to " + Protocol.MAX_OPERATOR_BODY_BYTES + " bytes"));
        }
        Call call =
                new Call(target, invocation, loop.getTimeSource().getMonotonicNanos() + timeout.toNanos(), mayUseProxy);
        callsById.put(loop.getRandom().nextLong(), call);
        loop.wake();
        return call.result;
    }

    /**
     * Passes one attempt of the call of {@code callerAddress} to {@code nodeId}, and later its result back. Only the
     * caller repeats it.
     */
    void forwardCall(long callId, int callerAddress, int nodeId, Invocation invocation) {
        callerAddressesByForwardedCallId.put(callId, callerAddress);
        if (callerAddressesByForwardedCallId.size() > MAX_FORWARDED_CALL_COUNT) {
            callerAddressesByForwardedCallId.pollFirstEntry();
        }
        sendCall(callId, nodeId, invocation);
    }

    @Override
    public int getSchemaId() {
        return ControlMessage.SCHEMA_ID;
    }

    @Override
    public void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
        ControlMessage message = new ControlMessage(buffer, offset, length);
        if (message.getTemplateId() == CommandResultDecoder.TEMPLATE_ID) {
            onResult(message.decode(new CommandResultDecoder()));
        }
    }

    void onResult(CommandResultDecoder result) {
        byte[] body = ControlMessage.copyField(result::wrapBody);
        Reason reason = Reason.get(result.reason());
        Integer callerAddress = callerAddressesByForwardedCallId.remove(result.callId());
        if (callerAddress != null) {
            sendResult(callerAddress, result.callId(), reason, body);
        }
        Call call = callsById.remove(result.callId());
        if (call != null && reason == Reason.NONE) {
            call.result.complete(body);
        } else if (call != null) {
            call.result.completeExceptionally(new CommandException(reason, new String(body, UTF_8)));
        }
    }

    void sendResult(int destination, long callId, Reason reason, byte[] body) {
        sender.sendMessage(
                destination,
                sender.beginMessage(new CommandResultEncoder())
                        .callId(callId)
                        .reason(reason.value())
                        .putBody(body, 0, body.length));
    }

    @Override
    public long poll() {
        if (callsById.isEmpty()) {
            return NO_DEADLINE;
        }
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        long deadlineNanos = NO_DEADLINE;
        for (Map.Entry<Long, Call> entry : List.copyOf(callsById.entrySet())) {
            Call call = entry.getValue();
            if (nowNanos >= call.expiryNanos) {
                callsById.remove(entry.getKey());
                call.result.completeExceptionally(describeTimeout(call));
                continue;
            }
            if (nowNanos >= call.nextSendNanos) {
                call.nextSendNanos = nowNanos + RESEND_INTERVAL_NANOS;
                sendCall(entry.getKey(), selectNextNode(call), call.invocation);
            }
            deadlineNanos = Math.min(deadlineNanos, Math.min(call.nextSendNanos, call.expiryNanos));
        }
        return deadlineNanos;
    }

    private int selectNextNode(Call call) {
        int targetId = call.target.getAsInt();
        if (!call.mayUseProxy || targetId == node.getNodeId() || ++call.attemptCount % 2 == 1) {
            return targetId;
        }
        List<Integer> peerIds = node.getTopology().getNodeIds(node.getSite()).stream()
                .filter(nodeId -> nodeId != node.getNodeId())
                .toList();
        if (peerIds.isEmpty()) {
            return targetId;
        }
        call.hasUsedProxy = true;
        return peerIds.get(call.attemptCount / 2 % peerIds.size());
    }

    private void sendCall(long callId, int nodeId, Invocation invocation) {
        if (nodeId != NodeId.NONE) {
            sender.sendMessage(
                    Address.ofControl(nodeId),
                    sender.beginMessage(new CommandCallEncoder())
                            .callId(callId)
                            .commandId(invocation.commandId())
                            .operatorId(invocation.operatorId())
                            .commandName(invocation.command())
                            .putBody(invocation.body(), 0, invocation.body().length));
        }
    }

    private static CommandException describeTimeout(Call call) {
        int targetId = call.target.getAsInt();
        String command = call.invocation.command();
        String cause = targetId == NodeId.NONE
                ? "the site that runs '" + command + "' has no reachable control leader"
                : "node " + NodeId.formatName(targetId) + " did not answer '" + command + "'";
        return targetId == NodeId.NONE && !call.hasUsedProxy
                ? new CommandException(Reason.UNAVAILABLE, cause)
                : new CommandException(Reason.OUTCOME_UNKNOWN, cause + "; it is safe to repeat");
    }
}
