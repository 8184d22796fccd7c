package dev.mulberry.node.placement;

import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.ControlLoop;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.control.ReferenceData;
import dev.mulberry.node.replica.Replica;
import dev.mulberry.node.replica.ReplicaStatusTable;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.LoopService;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The control loop's part of placement. Every node answers surveys, and the site's control leader runs them and plans. */
public final class PlacementService implements LoopService {
    private static final String REPORT_COMMAND = "placement.report";
    private static final Duration SURVEY_TIMEOUT = Duration.ofMillis(750);
    private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Longer than the age of a replica's published status, so that the next survey sees the effect of each step. */
    private static final long BUSY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private final NodeContext node;
    private final LoopContext loop;
    private final ControlLoop control;
    private final StepExecutor controlGroupExecutor;
    private @Nullable SiteMonitor monitor;
    private @Nullable CompletableFuture<SiteView> survey;
    private long nextSurveyNanos;
    private long referenceDataVersion;

    /** Registers the operator commands. The caller adds this service to {@code control}. */
    public PlacementService(NodeContext node, LoopContext loop, ControlLoop control, ReplicaStatusTable statuses) {
        this.node = node;
        this.loop = loop;
        this.control = control;
        Replica controlReplica = control.getControlReplica();
        controlGroupExecutor = new StepExecutor(node, controlReplica::getRaftGroup, controlReplica::requestPoll);
        control.registerCommand(
                REPORT_COMMAND,
                Scope.NODE,
                _ -> CompletableFuture.completedFuture(NodeReport.of(node, statuses.getStatuses())));
        new NodeCommands(node, control, this::surveySite).registerCommands();
        control.registerCommand(AttestCommand.NAME, Scope.NODE, new AttestCommand(node, loop, control, statuses));
    }

    /** Returns the service through which placement changes the leader and members of {@code shard}. */
    public static ShardService createShardService(Shard shard) {
        return new StepExecutor(shard.getNodeContext(), shard::getRaftGroup, shard::requestPoll);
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
        ReferenceData data = node.getReferenceData();
        if (data.getVersion() != referenceDataVersion) {
            referenceDataVersion = data.getVersion();
            node.setDraining(NodeState.readState(data, node.getNodeId()) != NodeState.ACTIVE);
        }
        if (!control.getControlReplica().isLeader()) {
            monitor = null;
            survey = null;
            return NO_DEADLINE;
        }
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        if (survey != null && survey.isDone()) {
            SiteView site = survey.join();
            survey = null;
            List<Step> steps = planSteps(site);
            steps.forEach(step -> step.sendFrom(loop));
            boolean idle = steps.isEmpty() && site.groups().stream().noneMatch(site::isMoving);
            nextSurveyNanos = nowNanos + (idle ? IDLE_INTERVAL_NANOS : BUSY_INTERVAL_NANOS);
        } else if (survey == null && nowNanos >= nextSurveyNanos) {
            survey = surveySite();
        }
        return survey == null ? nextSurveyNanos : nowNanos + BUSY_INTERVAL_NANOS;
    }

    private CompletableFuture<SiteView> surveySite() {
        if (monitor == null) {
            monitor = new SiteMonitor(node.getSite());
        }
        SiteMonitor currentMonitor = monitor;
        List<Integer> nodeIds = node.getTopology().getNodeIds(node.getSite());
        return control.callNodes(nodeIds, SURVEY_TIMEOUT, REPORT_COMMAND).thenApply(results -> {
            Map<Integer, NodeReport> reports = new TreeMap<>();
            results.forEach((nodeId, json) -> reports.put(nodeId, ControlJson.decodeValue(json, NodeReport.class)));
            long nowNanos = loop.getTimeSource().getMonotonicNanos();
            return currentMonitor.recordSurvey(reports, node.getTopology(), node.getReferenceData(), nowNanos);
        });
    }
}
