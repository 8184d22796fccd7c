package dev.mulberry.node.intake;

import dev.mulberry.protocol.Reason;

/** The gateway loop that sent a command, to which the command's outcome returns. */
public interface CommandSender {
    UnacknowledgedRefusals getRefusedMassCancels();

    void addRefusal(long commandNumber, Reason reason);

    void addAccountLimitRefusal(long commandNumber);

    void addDuplicate(long commandNumber, long firstEventIndex);

    void addDeferredCancel(long commandNumber, long targetRequestId);

    void onCommandApplied(long commandNumber);
}
