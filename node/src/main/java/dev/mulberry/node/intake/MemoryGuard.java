package dev.mulberry.node.intake;

import dev.mulberry.engine.EngineMemory;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.command.AmendCommandDecoder;
import dev.mulberry.engine.command.CancelCommandDecoder;
import dev.mulberry.engine.command.MassCancelCommandDecoder;
import dev.mulberry.engine.command.MessageHeaderDecoder;
import dev.mulberry.engine.command.OrderCommandDecoder;
import dev.mulberry.engine.command.PostCommandDecoder;
import dev.mulberry.engine.state.RowPool;
import dev.mulberry.node.runtime.EngineMemoryBudget;
import dev.mulberry.node.runtime.EngineMemoryBudget.Verdict;
import dev.mulberry.protocol.Protocol;
import org.agrona.DirectBuffer;

/**
 * Checks a client's command against the node's {@link EngineMemoryBudget} before a leader proposes it.
 *
 * <p>Few orders, amends and cancels take a row for long, so an account at its limit may send them while their table is
 * small. A cancel that stops something is always admitted, because its target bounds it.
 */
public final class MemoryGuard {
    /** Other cancels may exceed the limit by this fraction: their target may be in flight, or wait at another site. */
    private static final int CANCEL_ALLOWANCE_DIVISOR = 2;

    /** Withdrawals get this further fraction, so that cancels cannot take all the room of a mass cancel. */
    private static final int WITHDRAWAL_ALLOWANCE_DIVISOR = 4;

    /** The size of a cancel. A shorter command is truncated, and the engine skips it. */
    private static final int MIN_COMMAND_BYTES =
            MessageHeaderDecoder.ENCODED_LENGTH + CancelCommandDecoder.BLOCK_LENGTH;

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final CancelCommandDecoder cancel = new CancelCommandDecoder();
    private final LiveScopes liveScopes = new LiveScopes();
    private final EngineMemoryBudget budget;

    /** The end of this site's log when {@link #liveScopes} was last cleared. */
    private long scannedIndex;

    public MemoryGuard(EngineMemoryBudget budget) {
        this.budget = budget;
    }

    /**
     * Decides whether the engines have memory for a command.
     *
     * @param refusable false for a cancel, and for a request that an earlier leader may have run
     */
    public Verdict checkCommand(ShardEngine engine, int accountId, DirectBuffer command, boolean refusable) {
        if (command.capacity() < MIN_COMMAND_BYTES) {
            return Verdict.ADMITTED;
        }
        budget.recordRequester(accountId);
        EngineMemory memory = engine.getMemory();
        int templateId = header.wrap(command, 0).templateId();
        if (!refusable) {
            return switch (templateId) {
                case CancelCommandDecoder.TEMPLATE_ID -> checkCancel(engine, accountId, command);
                case MassCancelCommandDecoder.TEMPLATE_ID ->
                    liveScopes.isWithdrawal(command)
                            ? checkWithdrawal(engine, accountId, command)
                            : checkMassCancel(engine, accountId, command);
                default -> Verdict.ADMITTED;
            };
        }
        return switch (templateId) {
            case PostCommandDecoder.TEMPLATE_ID -> checkRequest(engine, accountId, memory.postings(), true);
            case OrderCommandDecoder.TEMPLATE_ID -> checkRequest(engine, accountId, memory.waitingOrders(), false);
            case AmendCommandDecoder.TEMPLATE_ID -> checkAmend(engine, accountId);
            default -> Verdict.ADMITTED;
        };
    }

    private Verdict checkRequest(ShardEngine engine, int accountId, RowPool table, boolean alwaysTakesRow) {
        if (!budget.hasRoomForRequest(engine.getMemory(), accountId)) {
            return Verdict.NODE_AT_LIMIT;
        }
        return alwaysTakesRow || !budget.isSmall(table) ? budget.checkRow(accountId, table, 0) : Verdict.ADMITTED;
    }

    /** An amend must also fit among the pending requests, where it has more room than any cancel. */
    private Verdict checkAmend(ShardEngine engine, int accountId) {
        RowPool table = engine.getMemory().pendingRequests();
        Verdict verdict = checkRequest(engine, accountId, table, false);
        return verdict == Verdict.ADMITTED && !budget.isSmall(table)
                ? budget.checkRow(accountId, table, budget.getRowLimit())
                : verdict;
    }

    private Verdict checkCancel(ShardEngine engine, int accountId, DirectBuffer command) {
        Verdict verdict = checkCancelRows(engine, accountId, /* extraRowCount= */ 0);
        cancel.wrapAndApplyHeader(command, 0, header);
        return verdict == Verdict.ADMITTED
                        || engine.getQueries().isLiveTarget(accountId, cancel.targetRequestId(), cancel.instrumentId())
                ? Verdict.ADMITTED
                : verdict;
    }

    private Verdict checkWithdrawal(ShardEngine engine, int accountId, DirectBuffer command) {
        return liveScopes.tryExempt(engine, command)
                ? Verdict.ADMITTED
                : checkCancelRows(engine, accountId, budget.getRowLimit() / WITHDRAWAL_ALLOWANCE_DIVISOR);
    }

    /**
     * The targets of a deferred mass cancel stay live, so a scope is exempt again only once the shard has logged its
     * deferred cancels.
     */
    private Verdict checkMassCancel(ShardEngine engine, int accountId, DirectBuffer command) {
        RowPool deferredCancels = engine.getMemory().deferredCancels();
        long lastIndex = engine.getLastIndex(engine.getSettings().site());
        if (lastIndex != scannedIndex) {
            scannedIndex = lastIndex;
            liveScopes.clear();
        }
        Verdict verdict = checkCancelRow(accountId, deferredCancels, /* extraRowCount= */ 0);
        // A scope stays while a site is partitioned. Those of all instruments are bounded by the accounts.
        if (verdict == Verdict.ADMITTED
                && new MassCancelCommandDecoder()
                                .wrapAndApplyHeader(command, 0, header)
                                .instrumentId()
                        != Protocol.ALL_INSTRUMENTS) {
            verdict = checkCancelRow(accountId, engine.getMemory().cancelScopes(), /* extraRowCount= */ 0);
        }
        return verdict == Verdict.ADMITTED || liveScopes.tryExempt(engine, command) ? Verdict.ADMITTED : verdict;
    }

    private Verdict checkCancelRows(ShardEngine engine, int accountId, long extraRowCount) {
        Verdict verdict = checkCancelRow(accountId, engine.getMemory().pendingRequests(), extraRowCount);
        return verdict == Verdict.ADMITTED
                ? checkCancelRow(accountId, engine.getMemory().deferredCancels(), extraRowCount)
                : verdict;
    }

    private Verdict checkCancelRow(int accountId, RowPool table, long extraRowCount) {
        return budget.isSmall(table)
                ? Verdict.ADMITTED
                : budget.checkRow(accountId, table, budget.getRowLimit() / CANCEL_ALLOWANCE_DIVISOR + extraRowCount);
    }
}
