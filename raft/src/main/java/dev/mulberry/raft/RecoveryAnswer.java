package dev.mulberry.raft;

import org.jspecify.annotations.Nullable;

/**
 * What a replica reports about itself to one that recovers. See {@link RecoveryState} for the flags.
 *
 * @param witnessedPosition if the sender is the recovering replica's witness, covers all that the latter acknowledged
 * @param witnessId the voter without which the sender joins no quorum, or {@link RaftGroup#NO_NODE}
 */
record RecoveryAnswer(
        long term,
        long incarnation,
        SnapshotMetadata durablePrefix,
        boolean recovered,
        boolean logLost,
        boolean rollbackPossible,
        boolean verified,
        boolean bootstrapped,
        @Nullable EntryId witnessedPosition,
        int witnessId) {}
