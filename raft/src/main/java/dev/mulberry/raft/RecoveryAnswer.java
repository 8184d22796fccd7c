package dev.mulberry.raft;

/** What a replica reports about itself to one that recovers. See {@link RecoveryState} for the flags. */
record RecoveryAnswer(
        long term,
        long incarnation,
        SnapshotMetadata durablePrefix,
        boolean recovered,
        boolean logLost,
        boolean rollbackPossible) {}
