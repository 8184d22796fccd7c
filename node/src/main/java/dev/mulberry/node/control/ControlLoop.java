package dev.mulberry.node.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.clock.ClockStatus;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.control.codec.ChangeBatchDecoder;
import dev.mulberry.node.control.codec.ChangeLogHeadDecoder;
import dev.mulberry.node.control.codec.CommandCallDecoder;
import dev.mulberry.node.control.codec.CommandResultDecoder;
import dev.mulberry.node.control.codec.FetchChangesDecoder;
import dev.mulberry.node.control.codec.FetchHeadDecoder;
import dev.mulberry.node.control.codec.LeaseGrantDecoder;
import dev.mulberry.node.control.codec.LeaseRequestDecoder;
import dev.mulberry.node.control.codec.ProtectedValuesDecoder;
import dev.mulberry.node.control.codec.RelayedHeadDecoder;
import dev.mulberry.node.reference.ProvisionalRetirements;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.replica.Replica;
import dev.mulberry.node.replica.ReplicaHost;
import dev.mulberry.node.replica.ReplicaStatusTable;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.LoopService;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import dev.mulberry.protocol.CommandBody;
import dev.mulberry.protocol.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/**
 * The node's control loop. It runs the control group, keeps the node's {@link ReferenceData} current, serves operator
 * commands, and hosts other {@link LoopService}s. Services and commands are added while the node is constructed; after
 * that, every method is confined to this loop.
 */
public final class ControlLoop implements Loop {
    private final NodeContext node;
    private final LoopContext loop;
    private final ReplicaHost host;
    private final List<LoopService> services = new ArrayList<>();
    private final ControlLease lease = new ControlLease();
    private final ControlGroup group;
    private final ReferenceState state;
    private final ChangeExchange exchange;
    private final LeaseExchange leaseExchange;
    private final ChangeWriter writer;
    private final ReferencePublisher publisher;
    private final OperatorRelay relay;
    private final CommandServer server;
    private final StatusCommands status;
    private final EnforcementSurvey enforcement;
    private final QuoteProtectionMonitor protectionMonitor;
    private int leadershipChangeCount;

    /** Loads the control group's snapshot. Blocks. */
    public ControlLoop(NodeContext node, LoopContext loop, ReplicaHost host, ReplicaStatusTable statuses)
            throws IOException {
        this.node = node;
        this.loop = loop;
        this.host = host;
        this.group = new ControlGroup(host);
        this.state = new ReferenceState(node.getReferenceData());
        this.exchange = new ChangeExchange(node, loop, group, state);
        this.leaseExchange = new LeaseExchange(node, loop, state, exchange, lease);
        this.writer = new ChangeWriter(node.getSite(), loop, group, state, exchange);
        this.publisher = new ReferencePublisher(node, loop, state);
        this.relay = new OperatorRelay(node, loop);
        this.server = new CommandServer(
                loop,
                relay,
                scope -> exchange.getLeaderId(
                        scope == Scope.WRITER ? state.getData().getWriterSite() : node.getSite()),
                exchange::hearsOwnLeader,
                lease);
        this.status = new StatusCommands(this, node, statuses);
        this.enforcement = new EnforcementSurvey(this, node, publisher);
        this.protectionMonitor = new QuoteProtectionMonitor(node, loop);
        addService(protectionMonitor);
        status.addProblemSource(() -> exchange.listProblems(loop.getTimeSource().getMonotonicNanos()));
        status.addProblemSource(() -> exchange.isUpgradeRequired()
                ? List.of("it receives no halts or reference data, because a change needs a newer release. Upgrade it.")
                : List.of());
        ChangeLister lister = new ChangeLister();
        registerCommand(
                "changes.list",
                Scope.NODE,
                rows -> lister.readPage(loop, state.getLog(), getLoadedData(), rows.getFirst()));
        ChangeHistory.registerCommand(this, node, state.getLog());
        AccountCommands.registerCommands(this, node);
        InstrumentCommands.registerCommands(this, node);
        FirmLimitCommand.registerCommand(this, node);
        VenueCommands.registerCommands(this, node);
        TradingDayCommands.registerCommands(this, node);
        DealerCommands dealerCommands = new DealerCommands(this, server, loop.getTimeSource()::getMonotonicNanos);
        new CounterpartyCommands(state.getCounterpartyBlocks(), dealerCommands).registerCommands(this);
        QuoteProtectionCommands.registerCommands(this, dealerCommands, node);
        addService(new ScheduleRunner(node, loop, group, state, writer));
        RetirementCoordinator retirements =
                new RetirementCoordinator(node, loop, this, state, exchange, writer, status);
        retirements.registerCommands(server);
        addService(retirements);
        // A restored node must refuse the lost venue from its first connection.
        followControlGroup();
    }

    public void addService(LoopService service) {
        services.add(service);
    }

    /**
     * Returns the service that brings halts, disabled accounts and policy into {@code shard}. List it before the
     * others.
     */
    public ShardService createShardService(Shard shard) {
        return new ShardControlService(shard, lease, version -> publisher.setShardVersion(shard.getShardId(), version));
    }

    /**
     * Returns the data for a command that lists it, or throws {@link CommandException} if the node has not loaded any.
     */
    ReferenceData getLoadedData() {
        ReferenceData data = node.getReferenceData();
        if (!data.isLoaded()) {
            throw new CommandException(Reason.UNAVAILABLE, "this node has not caught up with its site's changes");
        }
        return data;
    }

    boolean isLeaseExpired() {
        return lease.isExpired(loop.getTimeSource().getMonotonicNanos());
    }

    /** Returns this node's replica of the control group, for changes of its leader or members. */
    public Replica getControlReplica() {
        return group.getReplica();
    }

    public void registerCommand(String name, Scope scope, OperatorCommand command) {
        server.registerCommand(name, scope, (_, rows) -> command.execute(rows));
    }

    /** Registers a command that receives its operator's account id, to pass to {@link #commitEdit}. */
    public void registerAttributedCommand(
            String name, Scope scope, BiFunction<Integer, List<Arguments>, CompletableFuture<?>> command) {
        server.registerCommand(name, scope, (invocation, rows) -> command.apply(invocation.operatorId(), rows));
    }

    /** Adds a value to this node's status. {@code section} runs on this loop, and its result is sent as JSON. */
    public void addStatusSection(String name, Supplier<?> section) {
        status.addSection(name, section);
    }

    /** Adds a source of sentences that say what is wrong on this node and what an operator should do about it. */
    public void addProblemSource(Supplier<List<String>> source) {
        status.addProblemSource(source);
    }

    /** Runs a {@code NODE} command on {@code nodeId}, and returns a future for its JSON result. */
    public CompletableFuture<String> callNode(int nodeId, Duration timeout, String command, String... arguments) {
        return callCommand(() -> nodeId, timeout, command, arguments);
    }

    /** Runs a {@code SITE_LEADER} command at {@code site}, and returns a future for its JSON result. */
    CompletableFuture<String> callSiteLeader(int site, Duration timeout, String command, String... arguments) {
        return callCommand(() -> exchange.getLeaderId(site), timeout, command, arguments);
    }

    private CompletableFuture<String> callCommand(
            IntSupplier target, Duration timeout, String command, String... arguments) {
        return relay.callCommand(
                        target,
                        new Invocation(
                                loop.getRandom().nextLong(),
                                Invocation.NO_OPERATOR,
                                command,
                                CommandBody.encodeRows(List.of(List.of(arguments)))),
                        timeout)
                .thenApply(json -> new String(json, UTF_8));
    }

    /**
     * Commits an edit on this control leader, and waits briefly for every node to apply it. The future is cancelled if
     * this node does not lead.
     *
     * @param edit validates against {@link ChangeSet#getData}, records its changes, and returns a summary for the
     *     operator
     */
    public CompletableFuture<ChangeResult> commitEdit(Scope scope, int operatorId, Function<ChangeSet, String> edit) {
        CompletableFuture<String> summary = new CompletableFuture<>();
        return writer.commitEdit(scope == Scope.WRITER, changes -> {
                    requireActiveSite();
                    changes.setAuthor(operatorId, readChangeTimeNanos(), node.getSite());
                    summary.complete(edit.apply(changes));
                })
                .thenCompose(changeId -> enforcement.awaitChange(changeId, summary.join()));
    }

    /** No other site imports the changes of a retired one. */
    private void requireActiveSite() {
        if (node.getSiteState().isSiteReplaced() || state.getData().isOwnInstallationRetired()) {
            throw new CommandException(NodeId.formatName(node.getNodeId())
                    + " belongs to a retired site. Nothing changed; send the command to another site with --site");
        }
    }

    /** Returns reference time if the wall clock fails its check: a halt must work even then. */
    private long readChangeTimeNanos() {
        ClockStatus clock = node.getClockGuard().getStatus();
        return loop.getTimeSource().getWallNanos() - (clock.mayStamp() ? 0 : clock.offsetNanos());
    }

    /**
     * Registers a command that consists of one {@link #commitEdit}. The log records its id, so that a delayed copy of a
     * halt cannot undo the resume that followed it.
     */
    void registerEdit(String name, Scope scope, BiFunction<List<Arguments>, ChangeSet, String> edit) {
        server.registerCommand(
                name,
                scope,
                (invocation, rows) -> commitCommand(scope, invocation, changes -> edit.apply(rows, changes)));
    }

    /** Commits {@code edit}, unless an earlier copy of {@code invocation} has. */
    CompletableFuture<ChangeResult> commitCommand(
            Scope scope, Invocation invocation, Function<ChangeSet, String> edit) {
        String resendSummary = invocation.command() + " was applied before the command was resent";
        // Only a definition also awaits its publication. Any other resend adds nothing to the log, which is permanent.
        if (scope != Scope.WRITER && state.getLog().containsChange(invocation.commandId())) {
            requireActiveSite();
            return enforcement.awaitChange(invocation.commandId(), resendSummary);
        }
        return commitEdit(scope, invocation.operatorId(), changes -> {
            if (state.getLog().containsChange(invocation.commandId())) {
                return resendSummary;
            }
            String summary = edit.apply(changes);
            changes.completeCommand(invocation.commandId());
            return summary;
        });
    }

    CompletableFuture<SortedMap<Integer, String>> callAllNodes(Duration timeout, String command, String... arguments) {
        return callNodes(node.getTopology().getNodeIds(), timeout, command, arguments);
    }

    /**
     * Runs a {@code NODE} command on each of {@code nodeIds}, and returns a future for the results of those that
     * answer.
     */
    public CompletableFuture<SortedMap<Integer, String>> callNodes(
            List<Integer> nodeIds, Duration timeout, String command, String... arguments) {
        SortedMap<Integer, String> results = new TreeMap<>();
        CompletableFuture<?>[] calls = nodeIds.stream()
                .map(nodeId ->
                        callNode(nodeId, timeout, command, arguments).thenAccept(json -> results.put(nodeId, json)))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(calls).handle((_, _) -> results);
    }

    List<String> listSilentNodes(SortedMap<Integer, String> results) {
        return node.getTopology().getNodeIds().stream()
                .filter(nodeId -> !results.containsKey(nodeId))
                .map(NodeId::formatName)
                .toList();
    }

    @Override
    public void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
        int schemaId = MessageHeaders.getSchemaId(buffer, offset, length);
        if (schemaId == ControlMessage.SCHEMA_ID) {
            onControlMessage(source, new ControlMessage(buffer, offset, length));
        } else if (ReplicaHost.isReplicaSchema(schemaId)) {
            host.onMessage(source, destination, buffer, offset, length);
        }
        for (LoopService service : services) {
            if (service.getSchemaId() == schemaId && schemaId != MessageHeaders.NO_SCHEMA) {
                service.onMessage(source, destination, buffer, offset, length);
            }
        }
    }

    @Override
    public void onPeerDisconnected(int nodeId) {
        host.onPeerDisconnected(nodeId);
        services.forEach(service -> service.onPeerDisconnected(nodeId));
    }

    @Override
    public long poll() {
        lease.startOnce(loop.getTimeSource().getMonotonicNanos());
        long deadlineNanos = NO_DEADLINE;
        for (LoopService service : services) {
            deadlineNanos = Math.min(deadlineNanos, service.poll());
        }
        deadlineNanos = Math.min(deadlineNanos, host.poll());
        followControlGroup();

        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        // The shards follow a retire order only under these rules.
        node.getSiteState().raiseSiteRulesVersion(state.getMinRulesVersion());
        boolean idle = !group.hasUnappliedChanges();
        deadlineNanos = Math.min(deadlineNanos, exchange.poll(nowNanos));
        deadlineNanos = Math.min(deadlineNanos, writer.poll(nowNanos));
        deadlineNanos = Math.min(
                deadlineNanos,
                publisher.poll(nowNanos, exchange.isSynchronizedWithSite(), exchange.isAtAnnouncedHead()));
        deadlineNanos = Math.min(deadlineNanos, leaseExchange.poll(nowNanos));
        node.setControlLeaseExpired(lease.isExpired(nowNanos));
        deadlineNanos = Math.min(deadlineNanos, relay.poll());
        server.sendResults();
        // A change proposed after the host's poll is written by the next one.
        return idle && group.hasUnappliedChanges() ? nowNanos : deadlineNanos;
    }

    private void onControlMessage(int source, ControlMessage message) {
        followControlGroup();
        int senderId = Address.getNodeId(source);
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        switch (message.getTemplateId()) {
            case ChangeLogHeadDecoder.TEMPLATE_ID ->
                exchange.onHead(senderId, message.decode(new ChangeLogHeadDecoder()), nowNanos);
            case FetchHeadDecoder.TEMPLATE_ID -> exchange.onFetchHead(senderId, nowNanos);
            case RelayedHeadDecoder.TEMPLATE_ID ->
                exchange.onRelayedHead(senderId, message.decode(new RelayedHeadDecoder()), nowNanos);
            case FetchChangesDecoder.TEMPLATE_ID ->
                exchange.onFetch(senderId, message.decode(new FetchChangesDecoder()));
            case ChangeBatchDecoder.TEMPLATE_ID ->
                exchange.onBatch(senderId, message.decode(new ChangeBatchDecoder()), nowNanos);
            case LeaseRequestDecoder.TEMPLATE_ID ->
                leaseExchange.onRequest(senderId, message.decode(new LeaseRequestDecoder()), nowNanos);
            case LeaseGrantDecoder.TEMPLATE_ID ->
                leaseExchange.onGrant(message.decode(new LeaseGrantDecoder()), nowNanos);
            case ProtectedValuesDecoder.TEMPLATE_ID ->
                protectionMonitor.onValues(message.decode(new ProtectedValuesDecoder()), nowNanos);
            case CommandCallDecoder.TEMPLATE_ID -> server.onCall(source, message.decode(new CommandCallDecoder()));
            case CommandResultDecoder.TEMPLATE_ID -> relay.onResult(message.decode(new CommandResultDecoder()));
            default -> node.getCounters().getCounter("control_unknown_messages").increment();
        }
    }

    /** Reacts to a change of leadership, and applies what the local replica has committed. */
    private void followControlGroup() {
        if (leadershipChangeCount != group.getLeadershipChangeCount()) {
            leadershipChangeCount = group.getLeadershipChangeCount();
            exchange.resetCursors(loop.getTimeSource().getMonotonicNanos());
            writer.cancelEdits();
        }
        ChangeLog committed = group.getLog();
        if (!state.getLog().startsWith(committed.getHead())) {
            ChangeLog.Prefix applied = state.getLog().getHead();
            committed.getChanges().stream()
                    .skip(committed.startsWith(applied) ? applied.count() : 0)
                    .forEach(state::applyChange);
        }
        ReferenceData data = state.getData();
        for (int site = 0; site < data.getSiteCount(); site++) {
            if (!ProvisionalRetirements.isProvisional(data, node.getSite(), site)) {
                node.getSiteState()
                        .setAdmittedIncarnation(site, data.getSiteState(site).incarnation());
            }
        }
    }
}
