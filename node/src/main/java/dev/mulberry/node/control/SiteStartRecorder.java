package dev.mulberry.node.control;

import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.PeriodicService;
import dev.mulberry.node.runtime.SiteStartState;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Has the other sites record each start of this site before it fills. A backup from before a start then shows, even if none of
 * the later events left the site. The control leader:
 *
 * <ol>
 *   <li>asks the other sites for their copy of this site's {@link StartCounts count}, directly and through each other;
 *   <li>raises the count if none is higher, and only once all shards have passed their own check, so that a start on a backup
 *       does not outdate the current disks;
 *   <li>asks again until they have imported it.
 * </ol>
 *
 * <p>{@link SiteRollbackCheck} spreads the result within the site. Confined to the control loop.
 */
final class SiteStartRecorder implements PeriodicService {
    private static final String START_COUNT_COMMAND = "rollback.start_count";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    /** Stands for the answer of a site whose release lacks the command. Its count is read from its log instead. */
    private static final long UNSUPPORTED = -1;

    private record Route(int site, int firstHopSite) {}

    /** The progress of one leadership. */
    private static final class Attempt {
        final int leadershipChangeCount;
        final Map<Integer, Long> countsBySite = new HashMap<>();
        final Set<Route> pendingRoutes = new HashSet<>();
        boolean isCommitPending;
        boolean isCountRaised;

        Attempt(int leadershipChangeCount) {
            this.leadershipChangeCount = leadershipChangeCount;
        }
    }

    private final NodeContext node;
    private final LoopContext loop;
    private final ControlLoop control;
    private final ControlGroup group;
    private final ReferenceState state;
    private final ChangeExchange exchange;
    private final ChangeWriter writer;
    private Attempt currentAttempt = new Attempt(0);
    private long nextPollNanos;

    SiteStartRecorder(
            NodeContext node,
            LoopContext loop,
            ControlLoop control,
            ControlGroup group,
            ReferenceState state,
            ChangeExchange exchange,
            ChangeWriter writer) {
        this.node = node;
        this.loop = loop;
        this.control = control;
        this.group = group;
        this.state = state;
        this.exchange = exchange;
        this.writer = writer;
        control.registerCommand(START_COUNT_COMMAND, Scope.NODE, rows -> readStartCount(rows.getFirst()));
    }

    @Override
    public long poll() {
        if (node.getTopology().getSiteCount() == 1 || node.getSiteStartState() == SiteStartState.RECORDED) {
            return NO_DEADLINE;
        }
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        if (nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + POLL_INTERVAL.toNanos();
            if (currentAttempt.leadershipChangeCount != group.getLeadershipChangeCount()) {
                currentAttempt = new Attempt(group.getLeadershipChangeCount());
            }
            if (isCurrentLeader() && !state.getData().isOwnInstallationRetired() && !currentAttempt.isCommitPending) {
                advanceAttempt(currentAttempt);
            }
        }
        return nextPollNanos;
    }

    private void advanceAttempt(Attempt attempt) {
        String key = StartCounts.getKey(state.getOwnInstallationId());
        long localCount = StartCounts.getCount(state.getData(), key);
        List<Integer> otherSites = listOtherInstalledSites();
        if (exchange.getMaxFetchedStartCount() > localCount
                || otherSites.stream().anyMatch(site -> attempt.countsBySite.getOrDefault(site, 0L) > localCount)) {
            if (node.getSiteStartState() != SiteStartState.ROLLED_BACK) {
                // The commit proves that no later leader of this site has raised the count.
                commitEdit(attempt, _ -> {}, () -> node.advanceSiteStartState(SiteStartState.ROLLED_BACK));
            }
            return;
        }
        List<Integer> awaitedSites = otherSites.stream()
                .filter(site -> isAwaited(attempt, site, localCount))
                .toList();
        if (!awaitedSites.isEmpty()) {
            awaitedSites.forEach(site ->
                    otherSites.forEach(firstHopSite -> requestCount(attempt, new Route(site, firstHopSite), key)));
        } else if (attempt.isCountRaised) {
            node.advanceSiteStartState(SiteStartState.RECORDED);
        } else if (node.haveAllShardsPassedRollbackCheck()) {
            commitEdit(attempt, ChangeSet::raiseStartCount, () -> attempt.isCountRaised = true);
        }
    }

    private boolean isAwaited(Attempt attempt, int site, long localCount) {
        Long count = attempt.countsBySite.get(site);
        return count == null
                || (count == UNSUPPORTED
                        ? !exchange.hasReachedHeadOf(site)
                        : attempt.isCountRaised && count < localCount);
    }

    /** Leaves out a retired site, and a new site or replacement that has never run. */
    private List<Integer> listOtherInstalledSites() {
        return IntStream.range(0, node.getTopology().getSiteCount())
                .filter(site -> site != node.getSite()
                        && state.getInstallationIds(site).stream().anyMatch(id -> state.isActive(site, id)))
                .boxed()
                .toList();
    }

    private void commitEdit(Attempt attempt, Consumer<ChangeSet> edit, Runnable onCommit) {
        attempt.isCommitPending = true;
        var _ = writer.commitEdit(false, edit)
                .thenRun(onCommit)
                .whenComplete((_, _) -> attempt.isCommitPending = false);
    }

    private void requestCount(Attempt attempt, Route route, String key) {
        if (exchange.getLeaderId(route.firstHopSite()) != NodeId.NONE && attempt.pendingRoutes.add(route)) {
            var _ = callSite(route, key)
                    .thenAccept(count -> attempt.countsBySite.merge(route.site(), count, Math::max))
                    .whenComplete((_, _) -> attempt.pendingRoutes.remove(route));
        }
    }

    private CompletableFuture<Long> callSite(Route route, String key) {
        return control.callSiteLeader(
                        route.firstHopSite(),
                        CALL_TIMEOUT,
                        START_COUNT_COMMAND,
                        NodeId.formatSiteName(route.site()),
                        key)
                .thenApply(Long::parseLong)
                .exceptionallyCompose(failure -> route.site() == route.firstHopSite()
                                && failure.getCause() instanceof CommandException refusal
                                && refusal.getReason() == Reason.UNKNOWN_COMMAND
                        ? CompletableFuture.completedFuture(UNSUPPORTED)
                        : CompletableFuture.failedFuture(failure));
    }

    /** The arguments are the site whose copy is asked for, and the key. */
    private CompletableFuture<Long> readStartCount(Arguments arguments) {
        int site = arguments.getSite(0);
        String key = arguments.getText(1);
        if (site >= node.getTopology().getSiteCount() || !StartCounts.isKey(key)) {
            throw new CommandException("expected a site and the key of a start count, not " + arguments.values());
        }
        if (site != node.getSite()) {
            return callSite(new Route(site, site), key);
        }
        return isCurrentLeader()
                ? CompletableFuture.completedFuture(StartCounts.getCount(state.getData(), key))
                : CompletableFuture.failedFuture(new CancellationException());
    }

    private boolean isCurrentLeader() {
        return group.isLeader() && state.getLog().startsWith(group.getLog().getHead());
    }
}
