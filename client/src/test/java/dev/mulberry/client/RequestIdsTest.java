package dev.mulberry.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.session.ReferenceClock;
import dev.mulberry.protocol.AccountRole;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestIdsTest {
    private final Random random = new Random(1);
    private long nowMicros = 1_800_000_000_000_000L;

    @ParameterizedTest
    @CsvSource({"2,0", "30,0", "8,300000", "4,7000000"})
    void processesThatReceiveEachOthersReportsGenerateDistinctIds(int processCount, long clockOffsetMicros) {
        List<RequestIds> processes = IntStream.range(0, processCount)
                .mapToObj(index -> new RequestIds(
                        new IdSequence(), () -> nowMicros + index * clockOffsetMicros, random, /* firstSlot= */ 0))
                .toList();
        generateIds(processes, 2_000);

        List<Long> ids = generateIds(processes, 100_000);

        assertThat(ids.size() - new HashSet<>(ids).size()).as("duplicate count").isZero();
    }

    @Test
    void idsRiseAcrossTheAccountsOfOneProcess() {
        List<Long> ids = IntStream.range(0, 1_000)
                .mapToObj(index -> new LogonDetails(index % 10, AccountRole.TRADER, 1, 3, 1, index % 2))
                .map(logon -> RequestIds.getForAccount(logon).generateId())
                .toList();

        assertThat(ids).doesNotHaveDuplicates().isSorted();
    }

    @Test
    void concurrentThreadsGenerateDistinctRisingIdsThatTheProcessRemembers() {
        IdSequence sequence = new IdSequence();
        List<CompletableFuture<long[]>> results = IntStream.range(0, 4)
                .mapToObj(index -> new RequestIds(sequence, () -> nowMicros, random, /* firstSlot= */ index % 2))
                .map(account -> CompletableFuture.supplyAsync(
                        () -> LongStream.generate(account::generateId)
                                .limit(20_000)
                                .toArray(),
                        task -> new Thread(task).start()))
                .toList();

        assertThat(results).allSatisfy(result -> assertThat(result.join()).isSorted());
        long[] ids = results.stream()
                .flatMapToLong(result -> LongStream.of(result.join()))
                .toArray();
        assertThat(LongStream.of(ids).distinct().filter(sequence::hasGenerated).count())
                .isEqualTo(80_000);
    }

    @Test
    void idsStayNearTheClockAtHalfAMillionPerSecond() {
        RequestIds busyProcess = new RequestIds(new IdSequence(), () -> nowMicros, random, /* firstSlot= */ 0);
        long foreignId = nowMicros - 1;
        busyProcess.recordReportedId(foreignId);

        for (int count = 0; count < 100_000; count++) {
            nowMicros += 2;
            long requestId = busyProcess.generateId();
            assertThat(requestId - nowMicros).isBetween(0L, 101_000L);
            assertThat((requestId - foreignId) % 64).isNotZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"-30000000,-500000", "30000000,500000", "400000,400000"})
    void idsStayNearReferenceTimeWhateverTheWallClock(long wallErrorMicros, long expectedErrorMicros) {
        ReferenceClock referenceClock = new ReferenceClock();
        long startNanos = System.nanoTime();
        referenceClock.recordSample(nowMicros * 1000, startNanos, startNanos);
        RequestIds process =
                new RequestIds(new IdSequence(), () -> nowMicros + wallErrorMicros, random, /* firstSlot= */ 0);

        long requestId = process.followClock(referenceClock).generateId();

        long elapsedMicros = (System.nanoTime() - startNanos) / 1000;
        assertThat(requestId - nowMicros - expectedErrorMicros).isBetween(0L, elapsedMicros + 65);
    }

    /** Generates about 4,000 ids per second, and reports each to every process 20 requests later. */
    private List<Long> generateIds(List<RequestIds> processes, int idCount) {
        List<Long> ids = new ArrayList<>();
        Queue<Long> unreportedIds = new ArrayDeque<>();
        while (ids.size() < idCount) {
            nowMicros += random.nextInt(500);
            long requestId = processes.get(random.nextInt(processes.size())).generateId();
            ids.add(requestId);
            unreportedIds.add(requestId);
            if (unreportedIds.size() > 20) {
                long reportedId = unreportedIds.remove();
                processes.forEach(process -> process.recordReportedId(reportedId));
            }
        }
        return ids;
    }
}
