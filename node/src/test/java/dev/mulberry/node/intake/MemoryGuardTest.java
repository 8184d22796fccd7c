package dev.mulberry.node.intake;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.command.CancelCommandDecoder;
import dev.mulberry.engine.command.MassCancelCommandDecoder;
import dev.mulberry.engine.command.MessageHeaderDecoder;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.node.runtime.EngineMemoryBudget;
import dev.mulberry.node.runtime.EngineMemoryBudget.Verdict;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryGuardTest {
    /** A thousandth of the default engine_mib. */
    private static final long MEMORY_BYTES = (1024L << 20) / 1000;

    private static final int ROW_LIMIT = 1677;
    private static final int ACCOUNT_LIMIT = 839;
    private static final int SHARD_COUNT = 8;
    private static final int MAX_COMMAND_COUNT = 30_000;
    private static final long REFRESH_NANOS = 20_000_000;
    private static final EngineListener NO_LISTENER = new EngineListener() {};

    private final EngineMemoryBudget budget = new EngineMemoryBudget(MEMORY_BYTES, SHARD_COUNT);
    private final MemoryGuard guard = new MemoryGuard(budget);
    private final ShardEngine[] engines = new ShardEngine[SHARD_COUNT];
    private final CommandWriter commands = new CommandWriter();
    private final EntryWriter entry = new EntryWriter();
    private boolean originVerified = true;
    private long requestId;

    @Test
    void accountGetsHalfOfTheRowsOverAllShardsAndOthersCanStillPost() {
        createEngines(1);

        assertThat(countAdmitted(index -> index % SHARD_COUNT, _ -> writePost(1)))
                .isEqualTo(ACCOUNT_LIMIT);

        assertThat(submitCommand(0, writePost(1))).isEqualTo(Verdict.ACCOUNT_AT_LIMIT);
        assertThat(submitCommand(0, commands.writeAmend(1, ++requestId, 0, 1, 101, 0)))
                .isEqualTo(Verdict.ADMITTED);
        assertThat(countAdmitted(_ -> 0, _ -> writePost(2))).isEqualTo(ACCOUNT_LIMIT / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 40})
    void thousandthOfTheDefaultMemoryHoldsAThousandPostings(int dealerCount) {
        createEngines(3);

        assertThat(countAdmitted(index -> index % SHARD_COUNT, index -> writePost(index % dealerCount)))
                .isBetween(1000, ROW_LIMIT);
    }

    @Test
    void restingOrdersCountAndARestoredEngineKeepsTheirCount() throws IOException {
        createEngines(1);
        assertThat(countAdmitted(_ -> 0, _ -> writeOrder(TimeInForce.DAY))).isEqualTo(ACCOUNT_LIMIT);

        restoreFirstEngine();

        assertThat(submitCommand(0, writeOrder(TimeInForce.DAY))).isEqualTo(Verdict.ACCOUNT_AT_LIMIT);
        assertThat(submitCommand(0, writeCancel(1))).isEqualTo(Verdict.ADMITTED);
        assertThat(submitCommand(0, writeOrder(TimeInForce.DAY))).isEqualTo(Verdict.ADMITTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cancelsThatStopNothingAreBoundedWhilePendingOrDeferred(boolean canLogEvents) {
        createEngines(3);
        submitCommand(0, writePost(1));
        originVerified = canLogEvents;

        assertThat(countAdmitted(_ -> 0, _ -> writeCancel(++requestId))).isBetween(ACCOUNT_LIMIT, ROW_LIMIT);

        assertThat(submitCommand(0, writeCancel(1))).isEqualTo(Verdict.ADMITTED);
    }

    @Test
    void firstDeferredMassCancelOfALiveTargetExceedsTheLimit() {
        createEngines(3);
        submitCommand(0, writePost(1));
        originVerified = false;
        countAdmitted(_ -> 0, _ -> writeCancel(++requestId));

        assertThat(IntStream.of(1, 0, 0).mapToObj(instrumentId -> {
                    commands.writeMassCancel(1, ++requestId, instrumentId);
                    return guard.checkCommand(engines[0], 1, commands.getBuffer(), /* refusable= */ false);
                }))
                .containsExactly(Verdict.ACCOUNT_AT_LIMIT, Verdict.ADMITTED, Verdict.ACCOUNT_AT_LIMIT);
    }

    @Test
    void scopesOfAPartitionAreBoundedAndLeaveRoomForAnotherDealer() {
        createEngines(3);

        assertThat(countAdmitted(_ -> 0, index -> commands.writeMassCancel(1, ++requestId, index)))
                .isBetween(ACCOUNT_LIMIT / 2, ROW_LIMIT);

        assertThat(submitCommand(0, commands.writeMassCancel(1, ++requestId, Protocol.ALL_INSTRUMENTS)))
                .isEqualTo(Verdict.ADMITTED);
        assertThat(countAdmitted(_ -> 0, _ -> writePost(2))).isBetween(ACCOUNT_LIMIT - 2, ACCOUNT_LIMIT);
    }

    @Test
    void fillingAndEmptyingOneShardAfterAnotherDoesNotGrowTheTablesWithoutBound() {
        createEngines(1);
        IntStream.range(0, SHARD_COUNT).forEach(shardId -> {
            long firstId = requestId + 1;
            int postingCount = countAdmitted(_ -> shardId, _ -> writePost(1));
            IntStream.range(0, postingCount).forEach(index -> submitCommand(shardId, writeCancel(firstId + index)));
            assertThat(postingCount).isGreaterThan(50);
        });

        assertThat(IntStream.range(0, SHARD_COUNT)
                        .map(shardId -> engines[shardId].getMemory().meter().getAllocatedRowCount())
                        .sum())
                .isLessThan(ROW_LIMIT * 9 / 4);
        assertThat(countAdmitted(_ -> 0, _ -> writePost(1))).isEqualTo(ACCOUNT_LIMIT);
    }

    @Test
    void fullRequestTablesRefuseOnlyTheShardThatFilledThem() {
        createEngines(1);

        assertThat(countAdmitted(_ -> 0, _ -> writeOrder(TimeInForce.IOC))).isEqualTo(16_777);

        assertThat(submitCommand(0, writePost(1))).isEqualTo(Verdict.NODE_AT_LIMIT);
        assertThat(submitCommand(0, writeCancel(1))).isEqualTo(Verdict.ADMITTED);
        assertThat(submitCommand(1, writePost(1))).isEqualTo(Verdict.ADMITTED);
    }

    @Test
    void shardsThatOneDealerHasEmptiedLeaveRoomForAnother() {
        createEngines(1);
        IntStream.range(1, SHARD_COUNT).forEach(shardId -> {
            long firstId = requestId + 1;
            IntStream.range(0, countAdmitted(_ -> shardId, _ -> writePost(1)))
                    .forEach(index -> submitCommand(shardId, writeCancel(firstId + index)));
        });

        assertThat(countAdmitted(_ -> 0, _ -> writePost(2))).isEqualTo(ACCOUNT_LIMIT);
    }

    @Test
    void requestsOfOneAccountLeaveRoomForAnotherInItsShard() {
        createEngines(1);
        countAdmitted(_ -> 0, _ -> writeOrder(TimeInForce.IOC));

        assertThat(submitCommand(0, writePost(2))).isEqualTo(Verdict.ADMITTED);
    }

    @Test
    void cancelsOfOneAccountLeaveRoomForAnotherInItsShard() {
        createEngines(1);
        assertThat(countAdmitted(_ -> 0, _ -> writeCancel(1))).isEqualTo(MAX_COMMAND_COUNT);

        assertThat(submitCommand(0, writePost(2))).isEqualTo(Verdict.ADMITTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 100})
    void cancelsOfSeveralAccountsLeaveRoomForAnotherInTheirShard(int accountCount) {
        createEngines(1);
        assertThat(countAdmitted(_ -> 0, index -> commands.writeCancel(1 + index % accountCount, ++requestId, 0, 1)))
                .isEqualTo(MAX_COMMAND_COUNT);

        assertThat(submitCommand(0, writePost(1))).isEqualTo(Verdict.NODE_AT_LIMIT);
        assertThat(submitCommand(0, writePost(accountCount + 1))).isEqualTo(Verdict.ADMITTED);
    }

    @Test
    void requestsOfManyAccountsExceedTheLimitByAtMostAQuarter() {
        createEngines(1);

        assertThat(countAdmitted(
                        _ -> 0,
                        index -> commands.writeOrder(
                                index % 100, ++requestId, 0, Side.BUY, TimeInForce.IOC, 99, 1, 0, 0)))
                .isBetween(16_777, 16_777 * 5 / 4);
    }

    @Test
    void aDealerWhoLeavesOnePostingInEachPageLeavesRoomForAnother() {
        createEngines(1);
        IntStream.range(1, SHARD_COUNT).forEach(shardId -> {
            long firstId = requestId + 1;
            IntStream.range(0, countAdmitted(_ -> shardId, _ -> writePost(1)))
                    .filter(index -> index % 256 != 0)
                    .forEach(index -> submitCommand(shardId, writeCancel(firstId + index)));
        });

        assertThat(countAdmitted(_ -> 0, _ -> writePost(2))).isGreaterThan(ACCOUNT_LIMIT * 3 / 4);
    }

    @Test
    void withdrawalsAtAllSitesAreBoundedAndHaveMoreRoomThanCancels() {
        createEngines(3);
        int cancelCount = countAdmitted(_ -> 0, _ -> writeCancel(++requestId));

        int withdrawalCount = countAdmitted(
                _ -> 0, _ -> commands.writeWithdrawal(1, 1_000_000, 0, ++requestId, /* atAllSites= */ true));

        assertThat(withdrawalCount).isBetween(ROW_LIMIT / 10, ROW_LIMIT - cancelCount);
        assertThat(submitCommand(0, commands.writeWithdrawal(1, 1_000_000, 0, ++requestId, /* atAllSites= */ false)))
                .isEqualTo(Verdict.ADMITTED);
        assertThat(submitCommand(0, commands.writeMassCancel(1, 1_000_000, 0))).isEqualTo(Verdict.ADMITTED);
    }

    @Test
    void pendingMassCancelOfOneDealerLeavesRoomForAnother() {
        createEngines(3);
        countAdmitted(_ -> 0, _ -> writePost(1));
        submitCommand(0, commands.writeMassCancel(1, ++requestId, 0));
        IntStream.range(0, 100).forEach(_ -> submitCommand(0, commands.writeMassCancel(3, ++requestId, 0)));
        assertThat(engines[0].getQueries().getPendingRequestCount()).isGreaterThanOrEqualTo(ACCOUNT_LIMIT);
        assertThat(countAdmitted(_ -> 0, _ -> writePost(2))).isBetween(ACCOUNT_LIMIT - 2, ACCOUNT_LIMIT);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 40})
    void dealersReplaceAThousandPostingsWhileNoCancelBecomesFinal(int dealerCount) throws IOException {
        createEngines(3);
        IntStream.range(0, 1000).forEach(index -> submitCommand(0, writePost(index % dealerCount)));

        for (int index = 0; index < 1000; index++) {
            submitCommand(0, commands.writeCancel(index % dealerCount, ++requestId, 0, index + 1));
            assertThat(submitCommand(0, writePost(index % dealerCount)))
                    .as("replacement %d", index)
                    .isEqualTo(Verdict.ADMITTED);
        }

        assertThat(engines[0].getQueries().getPostingCount()).isEqualTo(2000);
        restoreFirstEngine();
        assertThat(engines[0].getMemory().meter().getCancelledPostingCount()).isEqualTo(1000);
    }

    @Test
    void endlessReplacementsOfOneDealerAreBoundedAndLeaveRoomForAnother() {
        createEngines(3);

        countAdmitted(_ -> 0, index -> index % 2 == 0 ? writePost(1) : writeCancel(requestId));

        assertThat(budget.getLiveRowCount()).isBetween((long) ROW_LIMIT, 3L * ACCOUNT_LIMIT + 2);
        assertThat(countAdmitted(_ -> 0, _ -> writePost(2))).isEqualTo(ACCOUNT_LIMIT);
    }

    @Test
    void pendingCancelsOfSeveralAccountsLeaveRoomForAnother() {
        createEngines(3);
        countAdmitted(_ -> 0, index -> commands.writeCancel(2 + index % 4, ++requestId, 0, 1_000_000L + index));

        assertThat(submitCommand(0, writePost(2))).isEqualTo(Verdict.ADMITTED);
        assertThat(countAdmitted(_ -> 0, _ -> writePost(1))).isBetween(ACCOUNT_LIMIT - 1, ACCOUNT_LIMIT);
    }

    @Test
    void pendingCancelsOfPostingsLeaveRoomForCancelsOfUnknownTargets() {
        createEngines(3);
        int postingCount = ROW_LIMIT * 2 / 3;
        IntStream.range(0, postingCount).forEach(index -> submitCommand(0, writePost(2 + index % 4)));
        IntStream.range(0, 100).forEach(_ -> submitCommand(0, writePost(1)));
        IntStream.range(0, 2 * postingCount)
                .map(index -> index / 2)
                .forEach(index -> applyCommand(0, commands.writeCancel(2 + index % 4, ++requestId, 0, index + 1)));
        budget.refreshTotals(requestId * REFRESH_NANOS);
        assertThat(budget.getLiveRowCount()).isGreaterThan(ROW_LIMIT * 7 / 4);

        assertThat(submitCommand(0, commands.writeWithdrawal(1, 1_000_000, 0, ++requestId, /* atAllSites= */ true)))
                .isEqualTo(Verdict.ADMITTED);
        assertThat(submitCommand(0, writeCancel(++requestId))).isEqualTo(Verdict.ADMITTED);
    }

    @Test
    void cancelsOfUnknownTargetsLeaveRoomForPostingsAtANearlyFullNode() {
        createEngines(3);
        IntStream.range(0, ROW_LIMIT * 4 / 5).forEach(index -> submitCommand(0, writePost(2 + index % 8)));
        IntStream.range(0, 20).forEach(_ -> submitCommand(0, writePost(1)));
        assertThat(submitCommand(0, writePost(1))).isEqualTo(Verdict.ADMITTED);

        countAdmitted(_ -> 0, index -> commands.writeCancel(10 + index % 7, ++requestId, 0, 1_000_000L + index));
        for (int accountId : new int[] {17, 18}) {
            countAdmitted(_ -> 0, index -> commands.writeCancel(accountId, ++requestId, 0, 1_000_000L + index));
        }

        assertThat(submitCommand(0, writePost(1))).as("post after the cancels").isEqualTo(Verdict.ADMITTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, ROW_LIMIT / 2, ROW_LIMIT * 9 / 10})
    void pendingRequestsOfManyAccountsAreBoundedAndTakeNoRowsOfPostings(int postingCount) {
        createEngines(3);
        IntStream.range(0, postingCount).forEach(index -> submitCommand(0, writePost(100 + index % 40)));

        for (int accountId : IntStream.range(10, 22).toArray()) {
            countAdmitted(_ -> 0, index -> commands.writeCancel(accountId, ++requestId, 0, 1_000_000L + index));
            countAdmitted(
                    _ -> 0,
                    _ -> commands.writeWithdrawal(accountId, 2_000_000, 0, ++requestId, /* atAllSites= */ true));
        }

        assertThat(engines[0].getQueries().getPendingRequestCount()).isLessThan(2 * (ROW_LIMIT + postingCount));
        assertThat(countAdmitted(_ -> 0, _ -> writePost(1))).isEqualTo((ROW_LIMIT - postingCount + 1) / 2);
    }

    private void restoreFirstEngine() throws IOException {
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        engines[0].captureSnapshot().writeTo(snapshot);
        engines[0] = ShardEngine.readSnapshot(
                engines[0].getSettings(), NO_LISTENER, new ByteArrayInputStream(snapshot.toByteArray()));
        budget.setEngine(0, engines[0].getMemory());
    }

    private void createEngines(int siteCount) {
        for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
            engines[shardId] = new ShardEngine(EngineSettings.createDefault(0, siteCount), NO_LISTENER);
            budget.setEngine(shardId, engines[shardId].getMemory());
        }
    }

    /** Submits commands until one is refused. */
    private int countAdmitted(IntUnaryOperator shardByIndex, IntUnaryOperator commandWriter) {
        int count = 0;
        while (count < MAX_COMMAND_COUNT
                && submitCommand(shardByIndex.applyAsInt(count), commandWriter.applyAsInt(count)) == Verdict.ADMITTED) {
            count++;
        }
        return count;
    }

    private Verdict submitCommand(int shardId, int length) {
        int accountId = commands.getBuffer().getInt(Long.BYTES);
        budget.refreshTotals(requestId * REFRESH_NANOS);
        int templateId =
                new MessageHeaderDecoder().wrap(commands.getBuffer(), 0).templateId();
        boolean refusable =
                templateId != CancelCommandDecoder.TEMPLATE_ID && templateId != MassCancelCommandDecoder.TEMPLATE_ID;
        Verdict verdict = guard.checkCommand(engines[shardId], accountId, commands.getBuffer(), refusable);
        if (verdict == Verdict.ADMITTED) {
            applyCommand(shardId, length);
        }
        return verdict;
    }

    private void applyCommand(int shardId, int length) {
        entry.reset();
        entry.appendCommand(commands.getBuffer(), 0, length);
        entry.writeHeader(1_800_000_000_000_000_000L + requestId * 1000, requestId * 1000, originVerified);
        engines[shardId].apply(entry.getBuffer(), 0, entry.getLength());
    }

    private int writePost(int accountId) {
        return commands.writePost(accountId, ++requestId, 0, Side.SELL, 100, 30, 0, 0);
    }

    private int writeOrder(TimeInForce timeInForce) {
        return commands.writeOrder(1, ++requestId, 0, Side.BUY, timeInForce, 99, 1, 0, 0);
    }

    private int writeCancel(long targetRequestId) {
        return commands.writeCancel(1, ++requestId, 0, targetRequestId);
    }
}
