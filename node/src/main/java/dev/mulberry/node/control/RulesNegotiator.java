package dev.mulberry.node.control;

import static dev.mulberry.engine.EntryWriter.MAX_RULES_VERSION;

import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.PeriodicService;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.FileSystem;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the version of the matching rules that is in force. A new version may log events that an older release cannot
 * import, so it begins when, in one survey, every node of every site that is not retired reports that it applies it.
 * Other nodes adopt that decision, and each records it on its disk.
 *
 * <p>A release that lacks a command refuses it, and so counts like a node that is down. Confined to the control loop.
 */
public final class RulesNegotiator implements PeriodicService {
    /** Returns the newest version that the node's release applies. */
    public static final String VERSION_COMMAND = "rules.version";

    private static final String ACTIVE_VERSION_COMMAND = "rules.active";
    private static final Duration SURVEY_INTERVAL = Duration.ofSeconds(1);

    private final NodeContext node;
    private final LoopContext loop;
    private final ControlLoop control;
    private final FileSystem fileSystem;
    private long nextSurveyNanos;

    /** Reads the data directory, which blocks, and registers the commands. The caller adds this service to {@code control}. */
    public RulesNegotiator(NodeContext node, LoopContext loop, ControlLoop control, FileSystem fileSystem)
            throws IOException {
        this.node = node;
        this.loop = loop;
        this.control = control;
        this.fileSystem = fileSystem;
        node.raiseSiteRulesVersion(RulesVersionFile.loadVersion(fileSystem));
        control.registerCommand(VERSION_COMMAND, Scope.NODE, _ -> CompletableFuture.completedFuture(MAX_RULES_VERSION));
        control.registerCommand(
                ACTIVE_VERSION_COMMAND, Scope.NODE, _ -> CompletableFuture.completedFuture(node.getSiteRulesVersion()));
        control.addStatusSection("rules_version", node::getSiteRulesVersion);
    }

    @Override
    public long poll() {
        if (node.getSiteRulesVersion() == MAX_RULES_VERSION) {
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
                .filter(nodeId -> !node.getReferenceData()
                        .getSiteState(NodeId.getSite(nodeId))
                        .retired())
                .toList();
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

    private void recordAnswer(int nodeId, @Nullable Throwable failure) {
        boolean answered = failure == null
                || (failure.getCause() instanceof CommandException refusal
                        && refusal.getReason() == Reason.UNKNOWN_COMMAND);
        if (answered && NodeId.getSite(nodeId) != node.getSite()) {
            node.markRulesVersionReported();
        }
    }

    private void raiseVersion(int rulesVersion) {
        if (rulesVersion > node.getSiteRulesVersion() && rulesVersion <= MAX_RULES_VERSION) {
            node.raiseSiteRulesVersion(rulesVersion);
            loop.getBackgroundExecutor()
                    .execute(() -> RulesVersionFile.writeVersion(fileSystem, rulesVersion), () -> {});
        }
    }
}
