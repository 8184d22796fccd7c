package dev.mulberry.node.gateway;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.command.MessageHeaderDecoder;
import dev.mulberry.engine.command.OrderCommandDecoder;
import dev.mulberry.engine.command.PostCommandDecoder;
import dev.mulberry.protocol.LogPosition;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;

/** Reuses a loop's {@link PendingCommand}s and counts those in use. {@link AdmissionControl} bounds that count. */
final class CommandPool {
    private final ArrayDeque<PendingCommand> freeCommands = new ArrayDeque<>();
    private final CommandWriter commands = new CommandWriter();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    private final MemoryLimit memory;
    private final CommandWindows windows;
    private int throttledCount;

    /** The units of {@link #memory} that long client texts take, beyond one for each command. */
    private long extraUnitCount;

    CommandPool(MemoryLimit memory, CommandWindows windows) {
        this.memory = memory;
        this.windows = windows;
    }

    CommandWindows getWindows() {
        return windows;
    }

    MemoryLimit getMemoryLimit() {
        return memory;
    }

    void addThrottledCommands(int delta) {
        throttledCount += delta;
    }

    /** Returns the commands in use, without those that only other accounts' windows hold back. */
    long countCompetingCommands(AccountUsage account) {
        return memory.getUsedUnits() - extraUnitCount - Math.max(0, throttledCount - memory.getUsedUnits(account));
    }

    PendingCommand acquireCommand(Session session, DirectBuffer engineCommand, int length) {
        PendingCommand command = freeCommands.isEmpty() ? new PendingCommand() : freeCommands.pop();
        if (length > command.bytes.length) {
            command.bytes = new byte[length];
        }
        engineCommand.getBytes(0, command.bytes, 0, length);
        command.length = length;
        command.transmitted = false;
        int templateId = header.wrap(engineCommand, 0).templateId();
        command.withdrawable =
                templateId == OrderCommandDecoder.TEMPLATE_ID || templateId == PostCommandDecoder.TEMPLATE_ID;
        command.retransmitted = false;
        command.waitedAtGateway = false;
        command.streamPosition = PendingCommand.UNKNOWN_POSITION;
        command.setSession(session);
        session.addPendingCommands(1);
        addUnits(command, 1);
        return command;
    }

    /**
     * Returns a command that ends one request for the mass cancel {@code massCancelId}, whose acceptance waits for it.
     */
    PendingCommand acquireWithdrawal(
            Session session, long massCancelId, int instrumentId, long targetRequestId, boolean atAllSites) {
        int length = commands.writeWithdrawal(
                session.getAccount().id(), massCancelId, instrumentId, targetRequestId, atAllSites);
        PendingCommand command = acquireCommand(session, commands.getBuffer(), length);
        command.requestId = massCancelId;
        command.withdrawnRequestId = targetRequestId;
        command.instrumentId = instrumentId;
        command.cancel = true;
        command.cancelTargetId = PendingCommand.NO_TARGET;
        command.arrivalNanos = session.getLastReceiveNanos();
        command.requiredCursor.setAll(_ -> LogPosition.START);
        command.massCancel = session.getMassCancels().addWithdrawal(massCancelId);
        return command;
    }

    void releaseCommand(PendingCommand command) {
        command.getSession().addPendingCommands(-1);
        addUnits(command, -1);
        windows.setInWindow(command, false);
        command.setSession(null);
        command.massCancel = null;
        command.ruleRejection = null;
        command.withdrawnWhileHeld = false;
        command.withdrawnRequestId = PendingCommand.NO_TARGET;
        freeCommands.push(command);
    }

    private void addUnits(PendingCommand command, int sign) {
        int extraUnits = ClientResource.COMMANDS.countExtraUnits(command.length);
        extraUnitCount += (long) sign * extraUnits;
        memory.addUnits(command.getSession().getUsage(), sign * (1L + extraUnits));
    }
}
