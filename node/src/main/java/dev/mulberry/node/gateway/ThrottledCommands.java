package dev.mulberry.node.gateway;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One shard's commands of the accounts that have used their window; see {@link CommandWindows}. The queue of an account
 * that sends too much thus forms here, and not in front of other accounts at the leaders. An account's commands for one
 * shard stay in order.
 */
final class ThrottledCommands {
    private static final class Backlog {
        final ArrayDeque<PendingCommand> commands = new ArrayDeque<>();

        /** The number that the last released command has at most. */
        long lastCommandNumber;
    }

    private final Map<AccountUsage, Backlog> backlogs = new LinkedHashMap<>();
    private final CommandPool pool;
    private final long shardBit;
    private final CommandWindows windows;
    private int commandCount;
    private long scannedFirstNumber;

    ThrottledCommands(GatewayContext context, int shardId) {
        pool = context.getCommandPool();
        shardBit = 1L << shardId;
        windows = pool.getWindows();
    }

    int getSize() {
        return commandCount;
    }

    /**
     * Returns how many of these commands will be sent before a new one of {@code account}, if the accounts progress
     * equally.
     */
    int countCommandsAhead(AccountUsage account) {
        Backlog backlog = commandCount == 0 ? null : backlogs.get(account);
        return backlog == null ? 0 : Math.min(commandCount, backlog.commands.size() * backlogs.size());
    }

    /** Adds {@code command} to {@code released} if its account may send it, and otherwise keeps it. */
    void addCommand(PendingCommand command, ArrayDeque<PendingCommand> released) {
        AccountUsage account = command.getSession().getUsage();
        if ((account.throttledShardMask & shardBit) == 0 && windows.tryAddCommand(command)) {
            released.add(command);
        } else {
            account.throttledShardMask |= shardBit;
            command.waitedAtGateway = true;
            backlogs.computeIfAbsent(account, _ -> new Backlog()).commands.add(command);
            addToCount(1);
        }
    }

    /**
     * Moves the commands that their accounts may now send to {@code released}.
     *
     * @param firstNumber the number of the oldest command in flight, or {@code nextNumber} if there is none
     * @param nextNumber the number that the head of {@code released} will get
     */
    void releaseCommands(ArrayDeque<PendingCommand> released, long firstNumber, long nextNumber) {
        boolean idle = firstNumber == nextNumber;
        // With hundreds of throttled accounts, a scan in each poll would take much of an overloaded loop.
        if (commandCount == 0 || (!idle && firstNumber == scannedFirstNumber && windows.isLoopWindowFull())) {
            return;
        }
        scannedFirstNumber = firstNumber;
        updateBacklogs((account, backlog) -> {
            int minCount = idle || backlog.lastCommandNumber < firstNumber ? windows.getMinBatchSize() : 0;
            int count = Math.min(backlog.commands.size(), Math.max(minCount, windows.getRoom(account)));
            for (; count > 0; count--) {
                windows.setInWindow(backlog.commands.element(), true);
                released.add(backlog.commands.remove());
                backlog.lastCommandNumber = nextNumber + released.size() - 1;
            }
        });
    }

    /** Passes each account's commands to {@code action}, which may remove some. */
    void visitCommands(Consumer<ArrayDeque<PendingCommand>> action) {
        updateBacklogs((_, backlog) -> action.accept(backlog.commands));
    }

    private void updateBacklogs(BiConsumer<AccountUsage, Backlog> update) {
        backlogs.forEach((account, backlog) -> {
            int previousCount = backlog.commands.size();
            update.accept(account, backlog);
            addToCount(backlog.commands.size() - previousCount);
            if (backlog.commands.isEmpty()) {
                account.throttledShardMask &= ~shardBit;
            }
        });
        backlogs.values().removeIf(backlog -> backlog.commands.isEmpty());
    }

    private void addToCount(int delta) {
        commandCount += delta;
        pool.addThrottledCommands(delta);
    }
}
