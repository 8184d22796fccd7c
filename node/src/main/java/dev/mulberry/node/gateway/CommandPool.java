package dev.mulberry.node.gateway;

import java.util.ArrayDeque;
import org.agrona.DirectBuffer;

/** Reuses a loop's {@link PendingCommand}s and counts those in use. {@link AdmissionControl} bounds that count. */
final class CommandPool {
    private final ArrayDeque<PendingCommand> freeCommands = new ArrayDeque<>();
    private int usedCount;

    int getUsedCount() {
        return usedCount;
    }

    PendingCommand acquireCommand(Session session, DirectBuffer engineCommand, int length) {
        PendingCommand command = freeCommands.isEmpty() ? new PendingCommand() : freeCommands.pop();
        engineCommand.getBytes(0, command.bytes, 0, length);
        command.length = length;
        command.transmitted = false;
        command.streamPosition = PendingCommand.UNKNOWN_POSITION;
        command.setSession(session);
        session.addPendingCommands(1);
        usedCount++;
        return command;
    }

    void releaseCommand(PendingCommand command) {
        command.getSession().addPendingCommands(-1);
        command.setSession(null);
        command.massCancel = null;
        freeCommands.push(command);
        usedCount--;
    }
}
