package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.CoverageAnswer;
import dev.mulberry.node.replica.TransferMessage.CoverageRequest;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.storage.history.HistoryGap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Asks the other members which events they hold, while this replica may lack some, and derives its
 * {@link HistoryCoverage}. See journal/decisions/history-coverage.md.
 *
 * <p>The last answer of a silent member stands, because its disk may return.
 */
final class CoverageSurvey {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long NOT_REACHED = Long.MAX_VALUE;

    /**
     * @param first the first answer since the last timeout. Unlike the latest, it is a target that a replica can reach
     *     while its site is fetching
     */
    private record Member(CoverageAnswer first, CoverageAnswer latest, long answerNanos) {}

    private final Map<Integer, Member> membersById = new HashMap<>();
    private final Replica replica;
    private final ReplicaHistory history;
    private final ArchiveRequester archiveRequester;
    private boolean mayInheritEvents;
    private long nextRequestNanos = Long.MIN_VALUE;

    /** The number of stored pages of gaps: now, at the last request, at the last sync, and at the first ranges. */
    private long pageCount;

    private long previousPageCount;
    private long syncedPageCount;
    private long targetPageCount = NOT_REACHED;
    private boolean isSyncing;

    CoverageSurvey(Replica replica, ReplicaHistory history, ArchiveRequester archiveRequester) {
        this.archiveRequester = archiveRequester;
        this.replica = replica;
        this.history = history;
    }

    /** A replica that has yet to apply its site's adoption has no gap, and still lacks what the others have fetched. */
    void setMayInheritEvents(boolean mayInheritEvents) {
        this.mayInheritEvents = mayInheritEvents;
    }

    HistoryCoverage getCoverage() {
        if (!history.isComplete()) {
            return HistoryCoverage.BEHIND;
        }
        if (!isActive()) {
            return HistoryCoverage.COMPLETE;
        }
        updateTarget();
        if (syncedPageCount < targetPageCount) {
            return HistoryCoverage.BEHIND;
        }
        return syncedPageCount == pageCount
                        && history.listGaps().stream().noneMatch(this::mayBeHeldByMember)
                        && listSilentMembers().isEmpty()
                ? HistoryCoverage.COMPLETE
                : HistoryCoverage.FOLLOWING;
    }

    /** Returns false only if every member has said that it holds no event of {@code range}. */
    boolean mayBeHeldByMember(HistoryRange range) {
        return !listSilentMembers().isEmpty() || isHeld(range, Member::latest);
    }

    /** Returns the members that have never answered. */
    List<Integer> listSilentMembers() {
        return replica.getPeerIds().stream()
                .filter(peerId -> !membersById.containsKey(peerId))
                .toList();
    }

    CrossSiteSources getLeaderSources(long nowNanos) {
        Member leader = membersById.get(replica.getRaftGroup().getLeaderId());
        return leader == null || nowNanos - leader.answerNanos() > ANSWER_TIMEOUT_NANOS
                ? CrossSiteSources.NONE
                : leader.latest().sources();
    }

    void onAnswer(int senderId, CoverageAnswer answer, long nowNanos) {
        Member previous = membersById.get(senderId);
        boolean isFirst = previous == null || nowNanos - previous.answerNanos() > ANSWER_TIMEOUT_NANOS;
        membersById.put(
                senderId,
                new Member(isFirst ? answer : Objects.requireNonNull(previous).first(), answer, nowNanos));
    }

    void onStoredPage() {
        pageCount++;
    }

    long poll(long nowNanos) {
        if (!isActive()) {
            membersById.clear();
            targetPageCount = NOT_REACHED;
            return Loop.NO_DEADLINE;
        }
        if (nowNanos >= nextRequestNanos) {
            nextRequestNanos = nowNanos + INTERVAL_NANOS;
            membersById.keySet().retainAll(replica.getPeerIds());
            replica.getPeerIds().forEach(peerId -> replica.sendTransferMessage(peerId, new CoverageRequest()));
            if (pageCount == previousPageCount) {
                syncPages();
            }
            previousPageCount = pageCount;
        }
        return nextRequestNanos;
    }

    private boolean isActive() {
        return mayInheritEvents || history.hasGaps();
    }

    private void updateTarget() {
        if (!hasFirstRanges()) {
            targetPageCount = NOT_REACHED;
            return;
        }
        targetPageCount = Math.min(targetPageCount, pageCount);
        if (syncedPageCount < targetPageCount) {
            syncPages();
        }
    }

    /**
     * A gap that the whole site has inherited needs only the leader's answer, so that it can start with a node down.
     */
    private boolean hasFirstRanges() {
        List<Integer> silentIds = listSilentMembers();
        boolean awaitsAnswer = history.hasGap(HistoryGap.Cause.DEFERRED)
                ? !silentIds.isEmpty()
                : silentIds.contains(replica.getRaftGroup().getLeaderId());
        return !awaitsAnswer
                && !history.hasGap(HistoryGap.Cause.DAMAGED)
                && history.listGaps().stream().noneMatch(range -> isHeld(range, Member::first))
                && (!mayInheritEvents || history.listEnds().stream().noneMatch(range -> isHeld(range, Member::first)));
    }

    private boolean isHeld(HistoryRange range, Function<Member, CoverageAnswer> answerOfMember) {
        return replica.getPeerIds().stream().anyMatch(peerId -> {
            Member member = membersById.get(peerId);
            return member != null && isHeld(range, peerId, answerOfMember.apply(member));
        });
    }

    /** A node without a retention period also needs what a member has archived, until that archive refuses it. */
    private boolean isHeld(HistoryRange range, int peerId, CoverageAnswer answer) {
        return answer.ranges().stream().anyMatch(range::overlaps)
                || (!history.hasRetention()
                        && !history.getFiles().getLog(range.origin()).isStartUnknown()
                        && answer.archivedRanges().stream().anyMatch(range::overlaps)
                        && !archiveRequester.isRefusedBy(peerId, range));
    }

    /** Only the page that ends a gap is synced when it is stored. */
    private void syncPages() {
        long count = pageCount;
        if (count > syncedPageCount && !isSyncing) {
            isSyncing = true;
            history.sync(() -> {
                isSyncing = false;
                syncedPageCount = count;
            });
        }
    }
}
