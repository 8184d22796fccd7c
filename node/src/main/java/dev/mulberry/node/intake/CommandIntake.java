package dev.mulberry.node.intake;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.command.MassCancelCommandDecoder;
import dev.mulberry.engine.command.MassCancelCommandEncoder;
import dev.mulberry.engine.command.MessageHeaderDecoder;
import dev.mulberry.engine.command.OrderCommandDecoder;
import dev.mulberry.engine.command.PostCommandDecoder;
import dev.mulberry.node.feed.codec.CommandDecoder;
import dev.mulberry.node.runtime.EngineMemoryBudget.Verdict;
import dev.mulberry.node.runtime.TupleQueue;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Reason;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Admits and proposes client commands, and attributes the engine's unlogged outcomes to them.
 *
 * <p>A leader applies its own proposals in order, and every client command passes through here, so the command being
 * applied is always the head of one queue. Matching by request id instead would confuse two copies of a request: a
 * client could be told that its retry was refused when that was the copy that ran. The gateways' windows bound the
 * queue.
 */
public final class CommandIntake {
    /** Gateways refuse orders long before this is reached, unless very many of them load one shard. */
    private static final int MAX_UNAPPLIED_BYTES = 8 << 20;

    /** The number of a command that the leader itself issued, which is in no other queue. */
    private static final long OWN_COMMAND = 0;

    // The columns of unappliedCommands.
    private static final int COMMAND_NUMBER = 0;
    private static final int ACCOUNT_ID = 1;
    private static final int REQUEST_ID = 2;

    private final TupleQueue unappliedCommands = new TupleQueue(3);
    private final ArrayDeque<CommandSender> senders = new ArrayDeque<>();

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final Shard shard;
    private final DiskReserveGuard diskReserve;
    private final MemoryGuard memoryGuard;

    public CommandIntake(Shard shard) {
        this.shard = shard;
        diskReserve = new DiskReserveGuard(shard);
        memoryGuard = new MemoryGuard(shard.getNodeContext().getEngineMemory());
    }

    public void submitCommand(CommandSender sender, CommandDecoder command, DirectBuffer commandBytes) {
        long commandNumber = command.commandNumber();
        if (command.repeatOnly() == 1
                && !shard.getEngine()
                        .getQueries()
                        .mayHaveRun(command.accountId(), command.requestId(), command.instrumentId())) {
            sender.addRefusal(commandNumber, Reason.NONE);
            return;
        }
        boolean refusable = command.refusable() != 0;
        if (sender.getRefusedMassCancels().containsAccount(command.accountId()) && isPostOrOrder(commandBytes)) {
            sender.addRefusal(commandNumber, refusable ? Reason.OVERLOADED : Reason.OUTCOME_UNKNOWN);
            return;
        }
        Verdict memoryVerdict =
                memoryGuard.checkCommand(shard.getEngine(), command.accountId(), commandBytes, refusable);
        boolean isDiskFull = refusable
                ? shard.getNodeContext().getDisk().isShardDiskNearlyFull(shard.getShardId())
                : !diskReserve.admitCommand(command.accountId(), commandBytes);
        boolean isRefused = isDiskFull || memoryVerdict != Verdict.ADMITTED;
        if (isRefused && isMassCancelOrWithdrawal(commandBytes) && !isWithdrawal(commandBytes)) {
            sender.getRefusedMassCancels().addRefusal(command.accountId(), commandNumber);
        }
        if (isRefused && needsTombstone(commandBytes)) {
            proposeCommand(sender, command, copyAsRefused(commandBytes));
        } else if (isDiskFull) {
            sender.addRefusal(commandNumber, Reason.DISK_FULL);
        } else if (memoryVerdict == Verdict.ACCOUNT_AT_LIMIT) {
            sender.addAccountLimitRefusal(commandNumber);
        } else if (memoryVerdict == Verdict.NODE_AT_LIMIT
                || (refusable && shard.getUnappliedBytes() > MAX_UNAPPLIED_BYTES)) {
            sender.addRefusal(commandNumber, Reason.OVERLOADED);
        } else {
            proposeCommand(sender, command, commandBytes);
        }
    }

    private void proposeCommand(CommandSender sender, CommandDecoder command, DirectBuffer commandBytes) {
        unappliedCommands
                .addTuple()
                .setLast(COMMAND_NUMBER, command.commandNumber())
                .setLast(ACCOUNT_ID, command.accountId())
                .setLast(REQUEST_ID, command.requestId());
        senders.add(sender);
        shard.proposeRequest(commandBytes, 0, commandBytes.capacity());
    }

    /** The engine refuses a withdrawal itself, so that its tombstone commits before the mass cancel behind it. */
    private boolean needsTombstone(DirectBuffer command) {
        return isWithdrawal(command)
                && shard.getEngine().getRulesVersion() >= CommandWriter.REFUSED_WITHDRAWAL_RULES_VERSION;
    }

    private boolean isPostOrOrder(DirectBuffer command) {
        int templateId = header.wrap(command, 0).templateId();
        return templateId == PostCommandDecoder.TEMPLATE_ID || templateId == OrderCommandDecoder.TEMPLATE_ID;
    }

    private boolean isMassCancelOrWithdrawal(DirectBuffer command) {
        return header.wrap(command, 0).templateId() == MassCancelCommandDecoder.TEMPLATE_ID;
    }

    private boolean isWithdrawal(DirectBuffer command) {
        return isMassCancelOrWithdrawal(command)
                && new MassCancelCommandDecoder()
                                .wrapAndApplyHeader(command, 0, header)
                                .targetRequestId()
                        != 0;
    }

    private static DirectBuffer copyAsRefused(DirectBuffer withdrawal) {
        UnsafeBuffer copy = new UnsafeBuffer(new byte[withdrawal.capacity()]);
        copy.putBytes(0, withdrawal, 0, withdrawal.capacity());
        new MassCancelCommandEncoder()
                .wrap(copy, MessageHeaderDecoder.ENCODED_LENGTH)
                .atAllSites(CommandWriter.REFUSED_WITHDRAWAL);
        return copy;
    }

    public void submitOwnCommand(DirectBuffer command, int length) {
        unappliedCommands.addTuple().setLast(COMMAND_NUMBER, OWN_COMMAND);
        shard.propose(command, 0, length);
    }

    /** Returns whether an outcome is that of a gateway's command, and not of a deferred cancel that runs before it. */
    public boolean isApplying(int accountId, long requestId) {
        return hasCurrentSender()
                && unappliedCommands.getFirst(ACCOUNT_ID) == accountId
                && unappliedCommands.getFirst(REQUEST_ID) == requestId;
    }

    public CommandSender getCurrentSender() {
        return senders.element();
    }

    public long getCurrentCommandNumber() {
        return unappliedCommands.getFirst(COMMAND_NUMBER);
    }

    public void completeCurrentCommand() {
        if (hasCurrentSender()) {
            senders.remove().onCommandApplied(getCurrentCommandNumber());
        }
        unappliedCommands.removeFirst();
    }

    public void clear() {
        unappliedCommands.clear();
        senders.clear();
    }

    private boolean hasCurrentSender() {
        return !unappliedCommands.isEmpty() && getCurrentCommandNumber() != OWN_COMMAND;
    }
}
