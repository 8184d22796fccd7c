package dev.mulberry.node.shard;

import dev.mulberry.engine.ShardEngine;

/**
 * Requests one checkpoint once a shard has left the rules before version 6 behind. A quiet shard would otherwise replay
 * its oldest entries at every start, and no later release could drop the code that applies them.
 */
final class UpgradeCheckpoint {
    private static final int FIRST_CURRENT_RULES_VERSION = 6;

    /** Whether a restart would load or replay state that only the earlier rules can handle. */
    private boolean recoveryNeedsEarlierRules;

    /** A follower's entries may be applied on a background thread. */
    private volatile boolean due;

    boolean isDue() {
        return due;
    }

    /** Records that {@code engine} has the state from which a restart begins. */
    void onSnapshot(ShardEngine engine) {
        recoveryNeedsEarlierRules = needsEarlierRules(engine);
        due = false;
    }

    void onEntryApplied(ShardEngine engine) {
        boolean needsEarlierRules = needsEarlierRules(engine);
        recoveryNeedsEarlierRules |= needsEarlierRules;
        if (recoveryNeedsEarlierRules) {
            due = !needsEarlierRules;
        }
    }

    /** An engine that has applied no entry has rules version 0. */
    private static boolean needsEarlierRules(ShardEngine engine) {
        int rulesVersion = engine.getRulesVersion();
        return (rulesVersion > 0 && rulesVersion < FIRST_CURRENT_RULES_VERSION) || engine.hasHeldPostings();
    }
}
