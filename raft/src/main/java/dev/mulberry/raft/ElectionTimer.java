package dev.mulberry.raft;

import java.util.List;

/**
 * Decides when a follower suspects its leader and when it stands. Followers stand in an agreed order, one stagger
 * interval apart, instead of after random timeouts: the first needs no delay, and votes rarely split.
 */
final class ElectionTimer {
    /** A backlog counts in units of 128 KiB with the default settings. */
    private static final int BACKLOG_UNITS_PER_WINDOW = 8;

    private static final int MAX_BACKLOG_RANK_COUNT = 4;

    private final ReplicaState state;
    private final RaftSettings settings;
    private long silenceDeadlineNanos;
    private long electionDeadlineNanos;
    private long contactExpiryNanos = Long.MIN_VALUE;
    private boolean postponed;
    private boolean pauseExcused;

    ElectionTimer(ReplicaState state) {
        this.state = state;
        settings = state.settings;
        restart();
    }

    void restart() {
        silenceDeadlineNanos = state.nowNanos + state.getElectionTimeoutNanos();
        electionDeadlineNanos = RaftGroup.NO_DEADLINE;
        postponed = false;
        pauseExcused = false;
    }

    /** Records a leader's message or a vote. The contact expires early, since peers last heard the leader earlier. */
    void onContact() {
        restart();
        contactExpiryNanos = silenceDeadlineNanos - settings.heartbeatIntervalNanos();
    }

    boolean hasRecentContact() {
        return state.nowNanos < contactExpiryNanos;
    }

    /**
     * A poll long after the deadline means that this loop was paused, and perhaps the leader's too. That is excused
     * once.
     */
    boolean checkLeaderSilent() {
        if (!pauseExcused && state.nowNanos - settings.heartbeatIntervalNanos() / 2 > silenceDeadlineNanos) {
            silenceDeadlineNanos = state.nowNanos + settings.heartbeatIntervalNanos();
            pauseExcused = true;
        }
        return state.nowNanos >= silenceDeadlineNanos;
    }

    boolean isElectionDue() {
        return state.nowNanos >= electionDeadlineNanos;
    }

    long getDeadlineNanos() {
        return Math.min(silenceDeadlineNanos, electionDeadlineNanos);
    }

    /**
     * Schedules this replica's candidacy by its rank. All followers rotate the voters by the lost leader's random
     * nonce, which spreads the groups of a failed node over the survivors. Those that are unfit to lead go last.
     */
    void scheduleElection(int lostLeaderId, long leaderNonce) {
        List<Integer> successors = state.log.getConfiguration().getOtherVoters(lostLeaderId).stream()
                .filter(voterId -> voterId == state.nodeId || !state.host.isOutOfService(voterId))
                .toList();
        int rank = successors.isEmpty()
                ? 0
                : Math.floorMod(leaderNonce + successors.indexOf(state.nodeId), successors.size());
        boolean fitToLead = state.isCaughtUp() && !state.avoidsLeading() && !state.degraded && !state.warmingUp;
        scheduleElectionNow();
        electionDeadlineNanos +=
                rank * settings.electionStaggerNanos() + (fitToLead ? 0 : settings.heartbeatIntervalNanos());
        electionDeadlineNanos += countBacklogRanks() * settings.electionStaggerNanos();
    }

    /**
     * A new leader serves only once it has applied its log, which takes a saturated node about 0.4 ms per KiB. So a
     * follower with a large backlog lets the others stand first, but stays ahead of those that are unfit.
     */
    private long countBacklogRanks() {
        long unitCount = state.log.countUnappliedBytes(state.log.getCommitIndex())
                * BACKLOG_UNITS_PER_WINDOW
                / settings.maxInFlightBytes();
        return unitCount == 0 ? 0 : Math.min(1 + unitCount, MAX_BACKLOG_RANK_COUNT);
    }

    void scheduleElectionNow() {
        silenceDeadlineNanos = RaftGroup.NO_DEADLINE;
        contactExpiryNanos = Long.MIN_VALUE;
        electionDeadlineNanos = state.nowNanos;
    }

    /** Gives another's election time to finish. Only once, because that candidate may be unable to hear responses. */
    void postponeOnce() {
        if (!postponed) {
            postponed = true;
            long earliestNanos = state.nowNanos + settings.heartbeatIntervalNanos();
            silenceDeadlineNanos = Math.max(silenceDeadlineNanos, earliestNanos);
            electionDeadlineNanos = Math.max(electionDeadlineNanos, earliestNanos);
        }
    }
}
