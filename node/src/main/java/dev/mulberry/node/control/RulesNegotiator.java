package dev.mulberry.node.control;

import dev.mulberry.engine.EntryWriter;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.PeriodicService;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest version of the matching rules that every node of this site can apply, so that a site can be upgraded one
 * node at a time. A node stops at an entry of a newer version, and placement may give any node a replica of any shard.
 *
 * <p>It asks all nodes of the site until, in one survey, all report this release's version. Release 0.3.0 refuses the
 * command, and so counts like a node that is down. Confined to the control loop.
 */
public final class RulesNegotiator implements PeriodicService {
    public static final String VERSION_COMMAND = "rules.version";

    private static final Duration SURVEY_INTERVAL = Duration.ofSeconds(1);

    private final NodeContext node;
    private final LoopContext loop;
    private final ControlLoop control;
    private @Nullable CompletableFuture<SortedMap<Integer, String>> survey;
    private long nextSurveyNanos;

    /** Registers the command and a status section. The caller adds this service to {@code control}. */
    public RulesNegotiator(NodeContext node, LoopContext loop, ControlLoop control) {
        this.node = node;
        this.loop = loop;
        this.control = control;
        control.registerCommand(
                VERSION_COMMAND, Scope.NODE, _ -> CompletableFuture.completedFuture(EntryWriter.MAX_RULES_VERSION));
        control.addStatusSection("rules_version", node::getSiteRulesVersion);
    }

    @Override
    public long poll() {
        if (survey != null && survey.isDone()) {
            node.raiseSiteRulesVersion(findCommonVersion(survey.join()));
            survey = null;
        }
        if (node.getSiteRulesVersion() == EntryWriter.MAX_RULES_VERSION) {
            return NO_DEADLINE;
        }
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        if (nowNanos >= nextSurveyNanos) {
            nextSurveyNanos = nowNanos + SURVEY_INTERVAL.toNanos();
            survey = control.callNodes(node.getTopology().getNodeIds(node.getSite()), SURVEY_INTERVAL, VERSION_COMMAND);
        }
        return nextSurveyNanos;
    }

    /** Returns 0 if a node of the site has not answered. */
    private int findCommonVersion(Map<Integer, String> versionsByNodeId) {
        return node.getTopology().getNodeIds(node.getSite()).stream()
                .mapToInt(nodeId -> Integer.parseInt(versionsByNodeId.getOrDefault(nodeId, "0")))
                .reduce(EntryWriter.MAX_RULES_VERSION, Math::min);
    }
}
