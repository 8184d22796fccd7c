package dev.mulberry.node.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.node.intake.MemoryGuard;
import dev.mulberry.node.runtime.EngineMemoryBudget;
import dev.mulberry.node.runtime.EngineMemoryBudget.Verdict;
import dev.mulberry.protocol.Side;
import dev.mulberry.storage.RunningHash;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/**
 * A partitioned site cancels postings whose home is another site. A small dealer then cancels an unknown target there.
 */
class RemotePostingCancelTest implements EngineListener {
    /** A thousandth of the default heap. */
    private static final long MEMORY_BYTES = (1024L << 20) / 1000;

    private static final int SMALL_DEALER_ID = 100;
    private static final int LARGE_DEALER_COUNT = 16;

    private final EngineMemoryBudget budget = new EngineMemoryBudget(MEMORY_BYTES, /* shardCount= */ 1);
    private final ShardEngine homeEngine = new ShardEngine(EngineSettings.createDefault(0, 3), this);
    private final ShardEngine partitionedEngine =
            new ShardEngine(EngineSettings.createDefault(1, 3), new EngineListener() {});
    private final CommandWriter commands = new CommandWriter();
    private long previousHash = RunningHash.INITIAL;
    private long requestId;

    @Test
    void cancelIsAdmittedAfterHalfOfTheRowLimitIsCancelled() {
        assertThat(checkCancelOfUnknownTarget(budget.getRowLimit() / 2)).isEqualTo(Verdict.ADMITTED);
    }

    @Test
    void cancelIsAdmittedAfterFourFifthsOfTheRowLimitAreCancelled() {
        assertThat(checkCancelOfUnknownTarget(budget.getRowLimit() * 4 / 5))
                .as("the verdict with %d live rows", budget.getLiveRowCount())
                .isEqualTo(Verdict.ADMITTED);
    }

    @Test
    void cancelAndPostAreAdmittedAfterSixSeventhsOfTheRowLimitAreCancelled() {
        assertThat(checkCancelOfUnknownTarget(budget.getRowLimit() * 6 / 7)).isEqualTo(Verdict.ADMITTED);

        commands.writePost(SMALL_DEALER_ID, ++requestId, 0, Side.SELL, 100, 30, 0, 0);
        assertThat(checkCommand(SMALL_DEALER_ID, /* refusable= */ true)).isEqualTo(Verdict.ADMITTED);
    }

    @Test
    void cancelIsAdmittedAfterTheWholeRowLimitIsCancelled() {
        assertThat(checkCancelOfUnknownTarget(budget.getRowLimit())).isEqualTo(Verdict.ADMITTED);
    }

    @Test
    void forwardedAmendsOfManyDealersAreBounded() {
        for (int accountId = 1; accountId <= 6; accountId++) {
            long postingId = ++requestId;
            applyCommand(homeEngine, commands.writePost(accountId, postingId, 0, Side.SELL, 100, 30, 0, 0));
            for (int index = 0; index < budget.getRowLimit(); index++) {
                int length = commands.writeAmend(accountId, ++requestId, 0, postingId, 101 + index, 0);
                if (checkCommand(accountId, /* refusable= */ true) == Verdict.ADMITTED) {
                    applyCommand(partitionedEngine, length);
                }
            }
        }

        assertThat(budget.getLiveRowCount()).isBetween(budget.getRowLimit(), 2 * budget.getRowLimit());
    }

    /** Imports each event of {@link #homeEngine} into {@link #partitionedEngine}. */
    @Override
    public void onEvent(int origin, long index, long runningHash, Event event) {
        applyCommand(
                partitionedEngine,
                commands.writeImport(
                        origin,
                        origin,
                        0,
                        index,
                        previousHash,
                        runningHash,
                        event.getBuffer(),
                        event.getOffset(),
                        event.getLength()));
        previousHash = runningHash;
    }

    private Verdict checkCancelOfUnknownTarget(long cancelledPostingCount) {
        for (int index = 0; index < cancelledPostingCount + 100; index++) {
            int accountId = index < cancelledPostingCount ? 1 + index % LARGE_DEALER_COUNT : SMALL_DEALER_ID;
            applyCommand(homeEngine, commands.writePost(accountId, ++requestId, 0, Side.SELL, 100, 30, 0, 0));
        }
        for (int accountId = 1; accountId <= LARGE_DEALER_COUNT; accountId++) {
            applyCommand(partitionedEngine, commands.writeMassCancel(accountId, ++requestId, 0));
        }
        for (int index = 0; index < cancelledPostingCount; index++) {
            applyCommand(
                    partitionedEngine, commands.writeCancel(1 + index % LARGE_DEALER_COUNT, ++requestId, 0, index + 1));
        }
        commands.writeCancel(SMALL_DEALER_ID, requestId + 2, 0, requestId + 1);
        return checkCommand(SMALL_DEALER_ID, /* refusable= */ false);
    }

    /** Checks the command that {@link #commands} wrote last. */
    private Verdict checkCommand(int accountId, boolean refusable) {
        budget.setEngine(0, partitionedEngine.getMemory());
        budget.refreshTotals(TimeUnit.SECONDS.toNanos(requestId));
        return new MemoryGuard(budget).checkCommand(partitionedEngine, accountId, commands.getBuffer(), refusable);
    }

    private void applyCommand(ShardEngine engine, int length) {
        EntryWriter entry = new EntryWriter();
        entry.reset();
        entry.appendCommand(commands.getBuffer(), 0, length);
        entry.writeHeader(1_800_000_000_000_000_000L + requestId * 1000, requestId * 1000, /* originVerified= */ true);
        engine.apply(entry.getBuffer(), 0, entry.getLength());
    }
}
