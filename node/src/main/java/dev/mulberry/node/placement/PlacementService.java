package dev.mulberry.node.placement;

import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.ControlLoop;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.replica.Replica;
import dev.mulberry.node.replica.ReplicaStatusTable;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.LoopService;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The control loop's part of placement. Every node answers surveys, and the site's control leader runs them and plans.
 */
public final class PlacementService implements LoopService {
    private static final String REPORT_COMMAND = "placement.report";
    private static final Duration SURVEY_TIMEOUT = Duration.ofMillis(750);
    private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Longer than the age of a replica's published status, so that the next survey sees the effect of each step. */
    private static final long BUSY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** The gateway loops of a draining node log their clients out gradually, within this time. */
    private static final long CLIENT_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final double SATURATED_BUSY_SHARE = 0.9;

    private final NodeContext node;
    private final LoopContext loop;
    private final ControlLoop control;
    private final StepExecutor controlGroupExecutor;

    /** At most one for each running operator command. */
    private final List<CompletableFuture<SiteView>> waiters = new ArrayList<>();

    private @Nullable SiteMonitor monitor;
    private @Nullable CompletableFuture<SortedMap<Integer, String>> survey;
    private long lastSurveyNanos;
    private boolean moving;
    private long referenceDataVersion;
    private long lastActiveNanos;

    /** Registers the operator commands. The caller adds this service to {@code control}. */
    public PlacementService(NodeContext node, LoopContext loop, ControlLoop control, ReplicaStatusTable statuses) {
        this.node = node;
        this.loop = loop;
        this.control = control;
        Replica controlReplica = control.getControlReplica();
        controlGroupExecutor = new StepExecutor(
                node, Topology.CONTROL_GROUP, controlReplica::getRaftGroup, controlReplica::requestPoll);
        control.registerCommand(
                REPORT_COMMAND,
                Scope.NODE,
                _ -> CompletableFuture.completedFuture(NodeReport.of(
                        node,
                        isServingClients(),
                        loop.getNodeBusyShare() > SATURATED_BUSY_SHARE,
                        statuses.getStatuses(),
                        loop.getTimeSource().getMonotonicNanos())));
        control.addProblemSource(() -> monitor == null ? List.of() : monitor.listProblems());
        new NodeCommands(node, control, this::awaitSurvey).registerCommands();
        control.registerCommand(AttestCommand.NAME, Scope.NODE, new AttestCommand(node, loop, control, statuses));
    }

    /** Returns the service through which placement changes the leader and members of {@code shard}. */
    public static ShardService createShardService(Shard shard) {
        return new StepExecutor(shard.getNodeContext(), shard.getShardId(), shard::getRaftGroup, shard::requestPoll);
    }

    static List<Step> planSteps(SiteView site) {
        return Stream.concat(ReplicaPlanner.planSteps(site).stream(), LeaderPlanner.planSteps(site).stream())
                .toList();
    }

    @Override
    public int getSchemaId() {
        return controlGroupExecutor.getSchemaId();
    }

    @Override
    public void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
        controlGroupExecutor.onMessage(source, buffer, offset, length);
    }

    @Override
    public long poll() {
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        if (!node.getHealth().isDraining()) {
            lastActiveNanos = nowNanos;
        }
        ReferenceData data = node.getReferenceData();
        if (data.getVersion() != referenceDataVersion) {
            referenceDataVersion = data.getVersion();
            node.getHealth().setDraining(NodeState.readState(data, node.getNodeId()) != NodeState.ACTIVE);
            node.getSiteState()
                    .setOutOfServiceNodeIds(node.getTopology().getNodeIds(node.getSite()).stream()
                            .filter(nodeId -> NodeState.readState(data, nodeId) != NodeState.ACTIVE)
                            .collect(Collectors.toUnmodifiableSet()));
        }
        if (control.getControlReplica().isLeader()) {
            return Math.min(pollSurvey(nowNanos), controlGroupExecutor.poll(nowNanos));
        }
        controlGroupExecutor.onLeadershipLost();
        monitor = null;
        survey = null;
        takeWaiters().forEach(waiter -> waiter.cancel(false));
        return NO_DEADLINE;
    }

    private boolean isServingClients() {
        return !node.getHealth().isDraining()
                || loop.getTimeSource().getMonotonicNanos() - lastActiveNanos < CLIENT_DRAIN_NANOS;
    }

    private long pollSurvey(long nowNanos) {
        if (survey != null && survey.isDone()) {
            SiteView site = recordSurvey(survey.join(), nowNanos);
            survey = null;
            lastSurveyNanos = nowNanos;
            List<Step> steps = planSteps(site);
            steps.forEach(step -> step.sendFrom(loop));
            moving = !steps.isEmpty() || site.groups().stream().anyMatch(site::isMoving);
            takeWaiters().forEach(waiter -> waiter.complete(site));
        }
        long dueNanos = lastSurveyNanos + (moving || !waiters.isEmpty() ? BUSY_INTERVAL_NANOS : IDLE_INTERVAL_NANOS);
        if (survey == null && nowNanos >= dueNanos) {
            survey = control.callNodes(node.getTopology().getNodeIds(node.getSite()), SURVEY_TIMEOUT, REPORT_COMMAND);
        }
        // A survey that ends by a timeout causes no poll of its own.
        return survey == null ? dueNanos : nowNanos + BUSY_INTERVAL_NANOS;
    }

    private SiteView recordSurvey(Map<Integer, String> results, long nowNanos) {
        if (monitor == null) {
            monitor = new SiteMonitor(node.getSite());
        }
        Map<Integer, NodeReport> reports = new TreeMap<>();
        results.forEach((nodeId, json) -> reports.put(nodeId, ControlJson.decodeValue(json, NodeReport.class)));
        return monitor.recordSurvey(reports, node.getTopology(), node.getReferenceData(), nowNanos);
    }

    /** Returns a future for the next survey's result. It is cancelled if this node stops leading. */
    private CompletableFuture<SiteView> awaitSurvey() {
        CompletableFuture<SiteView> waiter = new CompletableFuture<>();
        waiters.add(waiter);
        return waiter;
    }

    private List<CompletableFuture<SiteView>> takeWaiters() {
        List<CompletableFuture<SiteView>> taken = List.copyOf(waiters);
        waiters.clear();
        return taken;
    }
}
