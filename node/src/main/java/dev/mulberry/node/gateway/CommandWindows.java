package dev.mulberry.node.gateway;

/**
 * Limits the commands that a gateway loop has on their way to the leaders, over all shards. A leader's queue is first
 * in, first out, so its length is the delay of every account's cancels. Each account has a <em>window</em>, and all
 * windows shrink while the loop's total is at its limit. See journal/bugs/cancels/overload-sustains-itself.md.
 */
final class CommandWindows {
    /** About three milliseconds of a shard loop. */
    private static final int ACCOUNT_WINDOW_SIZE = 1024;

    private static final int LOOP_WINDOW_SIZE = 8192;

    /** An account's window while the loop's is full. */
    private static final int REDUCED_WINDOW_SIZE = 16;

    private static final int MIN_BATCH_SIZE = 8;

    private final int accountWindowSize;
    private final int loopWindowSize;
    private int commandCount;

    CommandWindows(GatewayContext context) {
        accountWindowSize = context.scaleSize(ACCOUNT_WINDOW_SIZE, 32);
        loopWindowSize = context.scaleSize(LOOP_WINDOW_SIZE, 256);
    }

    /** Returns how many more commands {@code account} may send, which is negative if it has exceeded its window. */
    int getRoom(AccountUsage account) {
        int sharedRoom = Math.min(accountWindowSize - account.windowCommandCount, loopWindowSize - commandCount);
        return Math.max(sharedRoom, REDUCED_WINDOW_SIZE - account.windowCommandCount);
    }

    /**
     * Returns what an account sends to each shard per round trip in any case, so that a stalled shard cannot block the
     * others.
     */
    int getMinBatchSize() {
        return isLoopWindowFull() ? 1 : MIN_BATCH_SIZE;
    }

    boolean isLoopWindowFull() {
        return commandCount >= loopWindowSize;
    }

    /** Counts {@code command} against its account's window and returns true, unless that is full. */
    boolean tryAddCommand(PendingCommand command) {
        setInWindow(command, getRoom(command.getSession().getUsage()) > 0);
        return command.inWindow;
    }

    void setInWindow(PendingCommand command, boolean inWindow) {
        if (command.inWindow != inWindow) {
            command.inWindow = inWindow;
            int delta = inWindow ? 1 : -1;
            command.getSession().getUsage().windowCommandCount += delta;
            commandCount += delta;
        }
    }
}
