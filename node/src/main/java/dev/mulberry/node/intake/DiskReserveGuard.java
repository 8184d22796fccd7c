package dev.mulberry.node.intake;

import dev.mulberry.engine.command.CancelCommandDecoder;
import dev.mulberry.engine.command.MassCancelCommandDecoder;
import dev.mulberry.engine.command.MessageHeaderDecoder;
import dev.mulberry.node.shard.Shard;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Keeps one account from filling the disk space that is reserved for cancels. A cancel that stops a posting or an order
 * is always admitted, and nothing can add those meanwhile. Other cancels also log events, so each account gets a fixed
 * number of them.
 */
public final class DiskReserveGuard {
    /** Per account and shard, once for cancels that stop nothing and once for mass cancels. */
    static final int ALLOWANCE = 4096;

    /** Postings of other sites are still imported, so a scope can become live again. */
    private static final long RESCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Int2IntCounterMap ineffectiveCancelCounts = new Int2IntCounterMap(0);
    private final Int2IntCounterMap massCancelCounts = new Int2IntCounterMap(0);
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final CancelCommandDecoder cancel = new CancelCommandDecoder();
    private final LiveScopes liveScopes = new LiveScopes();
    private final Shard shard;
    private long nextRescanNanos = Long.MIN_VALUE;

    public DiskReserveGuard(Shard shard) {
        this.shard = shard;
    }

    /** Returns whether a command that is exempt from refusals for load may be proposed. */
    boolean admitCommand(int accountId, DirectBuffer command) {
        if (!shard.getNodeContext().getDisk().isShardDiskNearlyFull(shard.getShardId())) {
            if (!ineffectiveCancelCounts.isEmpty() || !massCancelCounts.isEmpty()) {
                ineffectiveCancelCounts.clear();
                massCancelCounts.clear();
            }
            return true;
        }
        return switch (header.wrap(command, 0).templateId()) {
            case CancelCommandDecoder.TEMPLATE_ID ->
                stopsTarget(command) || tryCount(ineffectiveCancelCounts, accountId);
            case MassCancelCommandDecoder.TEMPLATE_ID ->
                liveScopes.isWithdrawal(command)
                        ? hasLiveScope(command) || tryCount(massCancelCounts, accountId)
                        : tryCount(massCancelCounts, accountId) || hasLiveScope(command);
            default -> true;
        };
    }

    /**
     * Returns whether another site's mass cancel may be proposed. While imports are paused, only its targets bound
     * their number.
     */
    public boolean admitEarlyMassCancel(int accountId, int instrumentId) {
        if (!shard.getNodeContext().getDisk().isShardImportPaused(shard.getShardId())) {
            return true;
        }
        expireLiveScopes();
        return liveScopes.getLiveScopes(shard.getEngine(), accountId).contains(instrumentId);
    }

    private boolean hasLiveScope(DirectBuffer command) {
        expireLiveScopes();
        return liveScopes.tryExempt(shard.getEngine(), command);
    }

    private void expireLiveScopes() {
        long nowNanos = shard.getLoopContext().getTimeSource().getMonotonicNanos();
        if (nowNanos >= nextRescanNanos) {
            nextRescanNanos = nowNanos + RESCAN_INTERVAL_NANOS;
            liveScopes.clear();
        }
    }

    private boolean stopsTarget(DirectBuffer command) {
        cancel.wrapAndApplyHeader(command, 0, header);
        return shard.getEngine()
                .getQueries()
                .isLiveTarget(cancel.accountId(), cancel.targetRequestId(), cancel.instrumentId());
    }

    private static boolean tryCount(Int2IntCounterMap counts, int accountId) {
        return counts.get(accountId) < ALLOWANCE && counts.incrementAndGet(accountId) > 0;
    }
}
