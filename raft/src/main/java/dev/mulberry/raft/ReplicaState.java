package dev.mulberry.raft;

import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;

/** The parts of a replica that outlive its {@link Role}, the change of role, and the order of work in a poll. */
final class ReplicaState {
    private static final int MAX_TIMEOUT_DOUBLING_COUNT = 3;

    final int nodeId;
    final RaftSettings settings;
    final RaftHost host;
    final RandomGenerator random;
    final RaftLog log;
    final PersistentState persistent;
    final RecoveryState recovery;
    final RestartFence fence;
    final PeerLiveness liveness = new PeerLiveness(this);
    final WitnessRegistration registration = new WitnessRegistration(this);
    final WitnessRegistry registry = new WitnessRegistry(this);
    final Outbox outbox;

    /** The monotonic time of the call in progress. */
    long nowNanos;

    /** The elections that this replica has started because its leader handed over. */
    long plannedElectionCount;

    boolean preferNotToLead;
    boolean degraded;
    boolean warmingUp;
    DiskSpace diskSpace = DiskSpace.SUFFICIENT;

    /** False only while {@link #registry} is empty, so that the steady state does not touch it. */
    boolean mayHoldRegistrations;

    private Role role;

    private final Int2ObjectHashMap<Peer> peersByNodeId = new Int2ObjectHashMap<>();

    // The two peers that were last looked up, which in a group of three are all.
    private Peer newerPeer = new Peer(RaftGroup.NO_NODE);
    private Peer olderPeer = newerPeer;

    ReplicaState(
            int nodeId,
            RaftSettings settings,
            RaftCodecs codecs,
            RaftHost host,
            RandomGenerator random,
            SnapshotMetadata snapshot) {
        this.nodeId = nodeId;
        this.settings = settings;
        this.host = host;
        this.random = random;
        log = new RaftLog(settings.chunkBytes(), codecs.cursor, snapshot);
        persistent = new PersistentState(host, log, codecs, settings.maxBatchBytes());
        recovery = new RecoveryState(host, log, persistent, random.nextLong());
        fence = new RestartFence(random);
        outbox = new Outbox(this, codecs);
        role = new Recovering(this);
    }

    Role getRole() {
        return role;
    }

    Peer getPeer(int nodeId) {
        if (newerPeer.nodeId == nodeId) {
            return newerPeer;
        }
        if (olderPeer.nodeId == nodeId) {
            return olderPeer;
        }
        olderPeer = newerPeer;
        newerPeer = peersByNodeId.computeIfAbsent(nodeId, Peer::new);
        return newerPeer;
    }

    <R extends Role> R changeRole(R newRole) {
        boolean wasServing = role instanceof Leader leader && leader.isServing();
        role = newRole;
        fence.renewNonce();
        if (wasServing) {
            host.onLeadershipChanged(false);
        }
        return newRole;
    }

    /** Makes this replica a follower in {@code term}, which is not below its own, unless it already is one. */
    Follower followTerm(long term) {
        if (term > persistent.getTerm()) {
            persistent.setTermAndVote(term, RaftGroup.NO_NODE);
        } else if (role instanceof Follower follower) {
            return follower;
        }
        return changeRole(new Follower(this));
    }

    /** Drops the log and returns true if {@code committedPrefix} covers the whole log and excludes this replica. */
    boolean leaveGroup(SnapshotMetadata committedPrefix) {
        if (committedPrefix.configuration().isMember(nodeId)
                || !committedPrefix.getPosition().isAtLeast(log.getLastPosition())
                || !committedPrefix
                        .getPosition()
                        .isAtLeast(persistent.getRemoval().getPosition())
                || (log.getLastIndex() == 0 && role instanceof Recovering)) {
            return false;
        }
        changeRole(new Recovering(this));
        persistent.dropLog(committedPrefix);
        recovery.clearFloor();
        host.onRemoved();
        return true;
    }

    /** Returns whether this replica could serve almost at once if it were elected. */
    boolean isCaughtUp() {
        // The first comparison usually spares the second its cache miss.
        return recovery.isRecovered()
                && (log.countUnappliedBytes(log.getLastIndex()) <= settings.maxInFlightBytes()
                        || log.countUnappliedBytes(log.getCommitIndex()) <= settings.maxInFlightBytes());
    }

    /**
     * Returns the election timeout, doubled for each term that has just failed to commit, so that slow machines elect
     * too.
     */
    long getElectionTimeoutNanos() {
        long failedTermCount = persistent.getTerm() - log.getTerm(log.getCommitIndex()) - 1;
        return settings.electionTimeoutNanos() << Math.clamp(failedTermCount, 0, MAX_TIMEOUT_DOUBLING_COUNT);
    }

    long getNextHeartbeatNanos() {
        return (Math.floorDiv(nowNanos, settings.heartbeatIntervalNanos()) + 1) * settings.heartbeatIntervalNanos();
    }

    long poll() {
        if (mayHoldRegistrations) {
            registry.removeObsoleteRegistrations();
        }
        if (role instanceof Leader leader) {
            leader.advanceCommitIndex();
        }
        Role polledRole;
        long deadlineNanos;
        do {
            polledRole = role;
            deadlineNanos = polledRole.poll();
        } while (!role.equals(polledRole));
        deadlineNanos = Math.min(deadlineNanos, registration.poll());
        recovery.updatePersistedLoss();
        if (!persistent.writeChanges()) {
            deadlineNanos = Math.min(deadlineNanos, nowNanos + settings.electionStaggerNanos());
        }
        discardOldEntries();
        return Math.max(nowNanos, deadlineNanos);
    }

    private void discardOldEntries() {
        if (log.getRetainedBytes() < (long) settings.retainedBytes() + settings.chunkBytes()) {
            return;
        }
        long index = log.findBaseRetaining(settings.retainedBytes());
        if (role instanceof Leader leader) {
            index = Math.clamp(leader.getReplicatedIndex(), log.findBaseRetaining(settings.maxRetainedBytes()), index);
        }
        log.discardThrough(Math.min(index, persistent.getDurableIndex()));
    }

    boolean avoidsLeading() {
        return preferNotToLead || diskSpace != DiskSpace.SUFFICIENT;
    }
}
