package dev.mulberry.node.control;

import static dev.mulberry.engine.EntryWriter.MAX_RULES_VERSION;

import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.reference.ProvisionalRetirements;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.PeriodicService;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.FileSystem;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the version of the matching rules that is in force. A new version may log events that an older release cannot
 * import, so it begins when, in one survey, every node of every site that is not retired reports that it applies it.
 * Other nodes adopt that decision, and each records it on its disk. A shard that follows a retire order can raise it
 * too.
 *
 * <p>A new cluster does not wait for its other sites: a site whose control group was bootstrapped as a whole begins
 * with the newest version. One node's bootstrap proves nothing, because it may be a mistake during an upgrade.
 *
 * <p>Confined to the control loop.
 */
public final class RulesNegotiator implements PeriodicService {
    /** Returns the newest version that the node's release applies. */
    public static final String VERSION_COMMAND = "rules.version";

    /** The section of a node's status with the same number. */
    static final String MAX_VERSION_SECTION = "max_rules_version";

    private static final String ACTIVE_VERSION_COMMAND = "rules.active";

    /** Returns the version in force or, from a node that was bootstrapped and is undecided, its release's newest. */
    private static final String INITIAL_VERSION_COMMAND = "rules.initial";

    private static final Duration SURVEY_INTERVAL = Duration.ofSeconds(1);

    private final NodeContext node;
    private final LoopContext loop;
    private final ControlLoop control;
    private final FileSystem fileSystem;
    private final Set<Integer> answeredNodeIds = new HashSet<>();

    private long nextSurveyNanos;
    private int storedVersion;

    /**
     * Reads the data directory, which blocks, and registers the commands. The caller adds this service to
     * {@code control}.
     */
    public RulesNegotiator(NodeContext node, LoopContext loop, ControlLoop control, FileSystem fileSystem)
            throws IOException {
        this.node = node;
        this.loop = loop;
        this.control = control;
        this.fileSystem = fileSystem;
        int recordedVersion = RulesVersionFile.loadVersion(fileSystem);
        node.getSiteState().raiseSiteRulesVersion(recordedVersion);
        storedVersion = node.getSiteState().getSiteRulesVersion();
        node.getSiteState().setBootstrapUndecided(recordedVersion == RulesVersionFile.BOOTSTRAPPED);
        control.registerCommand(
                INITIAL_VERSION_COMMAND,
                Scope.NODE,
                _ -> CompletableFuture.completedFuture(
                        node.getSiteState().isBootstrapUndecided()
                                ? MAX_RULES_VERSION
                                : node.getSiteState().getSiteRulesVersion()));
        control.registerCommand(VERSION_COMMAND, Scope.NODE, _ -> CompletableFuture.completedFuture(MAX_RULES_VERSION));
        control.registerCommand(
                ACTIVE_VERSION_COMMAND,
                Scope.NODE,
                _ -> CompletableFuture.completedFuture(node.getSiteState().getSiteRulesVersion()));
        control.addStatusSection("rules_version", node.getSiteState()::getSiteRulesVersion);
        control.addStatusSection(MAX_VERSION_SECTION, () -> MAX_RULES_VERSION);
    }

    @Override
    public long poll() {
        raiseVersion(node.getSiteState().getSiteRulesVersion());
        if (node.getSiteState().getSiteRulesVersion() == MAX_RULES_VERSION) {
            return NO_DEADLINE;
        }
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        if (nowNanos >= nextSurveyNanos) {
            nextSurveyNanos = nowNanos + SURVEY_INTERVAL.toNanos();
            startSurvey();
        }
        return nextSurveyNanos;
    }

    private void startSurvey() {
        List<Integer> nodeIds = node.getTopology().getNodeIds().stream()
                .filter(nodeId -> !ProvisionalRetirements.isRetirementDecided(
                        node.getReferenceData(), node.getSite(), NodeId.getSite(nodeId)))
                .toList();
        if (node.getSiteState().isBootstrapUndecided()) {
            surveyBootstraps(nodeIds);
        }
        var _ = control.callNodes(nodeIds, SURVEY_INTERVAL, VERSION_COMMAND)
                .thenAccept(versionsByNodeId -> raiseVersion(nodeIds.stream()
                        .mapToInt(nodeId -> Integer.parseInt(versionsByNodeId.getOrDefault(nodeId, "0")))
                        .min()
                        .orElse(0)));
        for (int nodeId : nodeIds) {
            var _ = control.callNode(nodeId, SURVEY_INTERVAL, ACTIVE_VERSION_COMMAND)
                    .thenAccept(version -> raiseVersion(Integer.parseInt(version)))
                    .whenComplete((_, failure) -> recordAnswer(nodeId, failure));
        }
    }

    private void surveyBootstraps(List<Integer> nodeIds) {
        Set<Integer> newNodeIds = new HashSet<>();
        CompletableFuture<?>[] calls = nodeIds.stream()
                .map(nodeId -> control.callNode(nodeId, SURVEY_INTERVAL, INITIAL_VERSION_COMMAND)
                        .whenComplete((version, failure) -> {
                            if (failure == null && Integer.parseInt(version) >= MAX_RULES_VERSION) {
                                newNodeIds.add(nodeId);
                            } else if (hasAnswered(failure)) {
                                node.getSiteState().setBootstrapUndecided(false);
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        int[] controlVoters = node.getTopology().getInitialVoters(node.getSite(), Topology.CONTROL_GROUP);
        var _ = CompletableFuture.allOf(calls).whenComplete((_, _) -> {
            if (node.getSiteState().isBootstrapUndecided()
                    && Arrays.stream(controlVoters).allMatch(newNodeIds::contains)) {
                raiseVersion(MAX_RULES_VERSION);
            }
        });
    }

    /** Release 0.6.0 refuses {@link #INITIAL_VERSION_COMMAND}, which shows that the cluster is not new. */
    private static boolean hasAnswered(@Nullable Throwable failure) {
        return failure == null
                || (failure.getCause() instanceof CommandException refusal
                        && refusal.getReason() == Reason.UNKNOWN_COMMAND);
    }

    /**
     * A node on an empty or old disk may not know the version yet, but a majority of a group's size includes one that
     * does.
     */
    private void recordAnswer(int nodeId, @Nullable Throwable failure) {
        int site = NodeId.getSite(nodeId);
        if (failure != null || site == node.getSite()) {
            return;
        }
        answeredNodeIds.add(nodeId);
        long answerCount = answeredNodeIds.stream()
                .filter(id -> NodeId.getSite(id) == site)
                .count();
        if (answerCount > node.getTopology().getReplicaCount() / 2) {
            node.getSiteState().markRulesVersionReported();
        }
    }

    private void raiseVersion(int rulesVersion) {
        if (rulesVersion > storedVersion && rulesVersion <= MAX_RULES_VERSION) {
            storedVersion = rulesVersion;
            node.getSiteState().raiseSiteRulesVersion(rulesVersion);
            node.getSiteState().setBootstrapUndecided(false);
            loop.getBackgroundExecutor()
                    .execute(() -> RulesVersionFile.writeVersion(fileSystem, rulesVersion), () -> {});
        }
    }
}
