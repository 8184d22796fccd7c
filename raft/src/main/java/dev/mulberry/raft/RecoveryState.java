package dev.mulberry.raft;

import org.jspecify.annotations.Nullable;

/**
 * How far this incarnation trusts its own log. The <em>floor</em>, which a {@link RecoverySurvey} finds, is a position
 * that covers every committed entry that an earlier incarnation acknowledged. The replica has <em>recovered</em> once
 * its durable log reaches the floor. Every start begins without a floor. Only the loss of the log is persisted, until
 * the replica has recovered, because a log that is partly restored looks intact.
 */
final class RecoveryState {
    private final RaftHost host;
    private final RaftLog log;
    private final PersistentState persistent;
    private final long incarnation;

    private @Nullable EntryId floor;
    private boolean surveyedAsVoter;
    private boolean recovered;
    private boolean attested;
    private boolean logLost;
    private boolean rollbackPossible = true;

    RecoveryState(RaftHost host, RaftLog log, PersistentState persistent, long incarnation) {
        this.host = host;
        this.log = log;
        this.persistent = persistent;
        this.incarnation = incarnation;
    }

    long getIncarnation() {
        return incarnation;
    }

    void setFloor(EntryId position, boolean voter) {
        surveyedAsVoter = voter;
        logLost = isLogLost();
        floor = position;
    }

    /**
     * Keeps the persisted loss current. Call it before each write, so that the loss is durable before any new entry.
     */
    void updatePersistedLoss() {
        if (!recovered && floor != null) {
            persistent.setLogLost(logLost && !isFloorDurable());
        }
    }

    void clearFloor() {
        floor = null;
        surveyedAsVoter = false;
        recovered = false;
        attested = false;
        host.setDiskVerified(false);
        rollbackPossible = true;
    }

    boolean reachesFloor(EntryId position) {
        return floor != null && (recovered || position.isAtLeast(floor));
    }

    boolean isRecovered() {
        if (!recovered && floor != null && persistent.isHardStateDurable()) {
            recovered = !persistent.isLogLost() && isFloorDurable();
            if (recovered) {
                host.setDiskVerified(true);
            }
        }
        return recovered;
    }

    /** An attestation that accepts the loss of the log covers only this incarnation. */
    void markAttested() {
        attested = true;
        host.setDiskVerified(true);
    }

    /** Returns whether the log is known, or attested, to hold every entry that this replica has acknowledged. */
    boolean isDiskVerified() {
        return isRecovered() || attested || (host.isDiskVerified() && !isLogLost());
    }

    /** Returns whether the log is a bootstrap that is not yet known to belong to a new group. */
    boolean isDiskBootstrapped() {
        return !isDiskVerified() && host.isDiskBootstrapped() && !isLogLost();
    }

    /** Reports that a voter has found the group new, so that a bootstrap here has replaced no earlier log. */
    void confirmBootstrap() {
        if (isDiskBootstrapped()) {
            host.setDiskVerified(true);
        }
    }

    private boolean isFloorDurable() {
        return reachesFloor(log.getPosition(persistent.getDurableIndex()));
    }

    /** Returns whether the other voters count this replica as one, and it has yet to recover. */
    boolean isUnrecoveredVoter() {
        return surveyedAsVoter && !isRecovered();
    }

    void markLogDamaged() {
        logLost = true;
    }

    /** Returns whether this replica knows that its disk was empty or damaged, and has not recovered since. */
    boolean isLogLost() {
        return !isRecovered() && (logLost || persistent.isLogLost() || log.getLastIndex() == 0);
    }

    boolean isRollbackPossible() {
        return rollbackPossible;
    }

    void setRollbackPossible(boolean rollbackPossible) {
        this.rollbackPossible = rollbackPossible;
    }
}
