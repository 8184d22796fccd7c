package dev.mulberry.node.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.control.codec.CommandCallDecoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.CommandBody;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongPredicate;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The registry of operator commands. It runs each call here, or forwards it to the node that its scope names. */
final class CommandServer {
    static final int MAX_NAME_LENGTH = 64;

    private static final Logger LOGGER = LoggerFactory.getLogger(CommandServer.class);
    private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(16);
    private static final int RETAINED_RESULT_COUNT = 256;

    /** An {@link OperatorCommand} that also receives the {@link Invocation}. */
    interface Handler {
        CompletableFuture<?> execute(Invocation invocation, List<Arguments> rows);
    }

    private record Registration(Scope scope, Handler command) {}

    private record RunningCall(
            long callId, int source, Scope scope, CallLimits.Caller caller, CompletableFuture<byte[]> json) {}

    private final Map<String, Registration> registrationsByName = new TreeMap<>();
    private final Map<Long, RunningCall> runningCallsById = new LinkedHashMap<>();

    /** Recent changes, so that a call whose result was lost is answered again instead of running again. */
    private final LinkedHashMap<Long, RunningCall> finishedCallsById = new LinkedHashMap<>();

    private final int nodeId;
    private final OperatorRelay relay;
    private final CallLimits limits;
    private final ToIntFunction<Scope> leaderFinder;

    /** Tests whether this node hears its site's control leader at a monotonic time. */
    private final LongPredicate leaderContact;

    private final ControlLease lease;
    private final TimeSource timeSource;

    CommandServer(
            LoopContext loop,
            OperatorRelay relay,
            ToIntFunction<Scope> leaderFinder,
            LongPredicate leaderContact,
            ControlLease lease) {
        this.leaderContact = leaderContact;
        this.lease = lease;
        this.timeSource = loop.getTimeSource();
        this.nodeId = Address.getNodeId(loop.getAddress());
        this.relay = relay;
        this.limits = new CallLimits(relay::isOperator);
        this.leaderFinder = leaderFinder;
    }

    void registerCommand(String name, Scope scope, Handler command) {
        if (registrationsByName.put(name, new Registration(scope, command)) != null) {
            throw new IllegalStateException("operator command '" + name + "' is registered twice");
        }
    }

    void onCall(int source, CommandCallDecoder call) {
        long callId = call.callId();
        String name = call.commandName();
        Invocation invocation =
                new Invocation(call.commandId(), call.operatorId(), name, ControlMessage.copyField(call::wrapBody));
        Registration registration = registrationsByName.get(name);
        RunningCall finished = finishedCallsById.get(callId);
        if (runningCallsById.containsKey(callId)) {
            return;
        }
        if (finished != null) {
            // The repeat may have come by another route, because the first one loses the result.
            sendOutcome(new RunningCall(callId, source, finished.scope(), finished.caller(), finished.json()));
        } else if (registration == null) {
            sendFailure(
                    source,
                    callId,
                    new CommandException(
                            Reason.UNKNOWN_COMMAND, "'" + name + "' is not one of " + registrationsByName.keySet()));
        } else if (isProxyRequest(source, registration.scope())) {
            relay.forwardCall(callId, source, leaderFinder.applyAsInt(registration.scope()), invocation);
        } else {
            admitCall(callId, source, registration, invocation);
        }
    }

    private void admitCall(long callId, int source, Registration registration, Invocation invocation) {
        CallLimits.Caller caller;
        try {
            caller = limits.acquireCall(invocation.operatorId(), Address.getRole(source) == LoopRole.CONTROL);
        } catch (CommandException e) {
            sendFailure(source, callId, e);
            return;
        }
        runningCallsById.put(
                callId,
                new RunningCall(
                        callId, source, registration.scope(), caller, startCall(source, registration, invocation)));
    }

    /** Answers the finished calls. A failure that is no {@link CommandException} is thrown here, and stops the node. */
    void sendResults() {
        for (Iterator<RunningCall> calls = runningCallsById.values().iterator(); calls.hasNext(); ) {
            RunningCall call = calls.next();
            if (call.json().isDone()) {
                calls.remove();
                limits.releaseCall(call.caller());
                if (sendOutcome(call) && call.scope() != Scope.NODE) {
                    finishedCallsById.put(call.callId(), call);
                }
            }
        }
        while (finishedCallsById.size() > RETAINED_RESULT_COUNT) {
            finishedCallsById.pollFirstEntry();
        }
    }

    /**
     * Returns whether a control loop of this site calls a leader that is another node. A leader of this site must be a
     * current one: nodes that remember different former leaders would forward the call in a cycle.
     */
    private boolean isProxyRequest(int source, Scope scope) {
        int localSite = NodeId.getSite(nodeId);
        if (scope == Scope.NODE
                || Address.getRole(source) != LoopRole.CONTROL
                || Address.getSite(source) != localSite) {
            return false;
        }
        int leaderId = leaderFinder.applyAsInt(scope);
        return leaderId != NodeId.NONE
                && leaderId != nodeId
                && leaderId != Address.getNodeId(source)
                && (NodeId.getSite(leaderId) != localSite || leaderContact.test(timeSource.getMonotonicNanos()));
    }

    private CompletableFuture<byte[]> startCall(int source, Registration registration, Invocation invocation) {
        Scope scope = registration.scope();
        if (scope != Scope.NODE) {
            if (Address.getRole(source) != LoopRole.CONTROL) {
                return relay.callCommand(
                                () -> leaderFinder.applyAsInt(scope),
                                invocation,
                                FORWARD_TIMEOUT,
                                /* mayUseProxy= */ true)
                        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(addLeaseState(failure)));
            }
            if (leaderFinder.applyAsInt(scope) != nodeId) {
                return CompletableFuture.failedFuture(new CancellationException());
            }
            LOGGER.info(
                    "Running operator command {} from {}",
                    invocation.command(),
                    NodeId.formatName(Address.getNodeId(source)));
        }
        byte[] body = invocation.body();
        List<Arguments> rows = body.length == 0
                ? List.of(new Arguments(List.of()))
                : CommandBody.decodeRows(body).stream().map(Arguments::new).toList();
        try {
            return registration
                    .command()
                    .execute(invocation, rows)
                    .thenApply(result -> result instanceof byte[] encoded ? encoded : ControlJson.encodeValue(result));
        } catch (CommandException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private Throwable addLeaseState(Throwable failure) {
        return failure instanceof CommandException refusal && lease.isExpired(timeSource.getMonotonicNanos())
                ? new CommandException(
                        refusal.getReason(),
                        refusal.getDetail() + ". " + NodeId.formatName(nodeId) + " " + ControlLease.describeExpiry())
                : failure;
    }

    /** Returns false for a call that was cancelled because this node does not lead; its caller finds the leader. */
    private boolean sendOutcome(RunningCall call) {
        Throwable failure = call.json()
                .handle((_, thrown) ->
                        Optional.ofNullable(thrown instanceof CompletionException ? thrown.getCause() : thrown))
                .join()
                .orElse(null);
        switch (failure) {
            case null ->
                relay.sendResult(
                        call.source(), call.callId(), Reason.NONE, call.json().join());
            case CommandException refusal -> sendFailure(call.source(), call.callId(), refusal);
            case CancellationException _ -> {
                return false;
            }
            default -> throw new IllegalStateException("an operator command failed", failure);
        }
        return true;
    }

    private void sendFailure(int destination, long callId, CommandException failure) {
        relay.sendResult(
                destination, callId, failure.getReason(), failure.getDetail().getBytes(UTF_8));
    }
}
