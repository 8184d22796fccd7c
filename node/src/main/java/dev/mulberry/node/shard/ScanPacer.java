package dev.mulberry.node.shard;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.runtime.BackgroundWork;

/**
 * Lets a leader's entries continue the engine's scans and sweeps only as far as the loop's background share pays for
 * them.
 */
final class ScanPacer {
    private final Shard shard;
    private final BackgroundCredit credit;

    ScanPacer(Shard shard) {
        this.shard = shard;
        credit = new BackgroundCredit(shard, BackgroundWork.ENGINE_SCAN, shard::requestPoll);
    }

    /** Like {@link ShardEngine#getNextDeadlineNanos}, but without a scan that waits for credit. */
    long getEngineDeadlineNanos() {
        ShardEngine engine = shard.getEngine();
        return engine.hasDueScan() && !credit.requestCredit()
                ? engine.getNextDeadlineNanosWithoutScans()
                : engine.getNextDeadlineNanos();
    }

    /**
     * Returns whether the next entry may scan, and charges for it. A short sweep ends in the entry of its command, and
     * costs nothing.
     */
    boolean tryAdmitScans() {
        if (!shard.getEngine().hasDueScan()) {
            return true;
        }
        boolean hasCredit = credit.requestCredit();
        if (hasCredit) {
            credit.spendRows(BackgroundCredit.GRANT_ROWS);
        }
        return hasCredit;
    }
}
