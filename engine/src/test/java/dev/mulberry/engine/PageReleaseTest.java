package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.state.NativeHeap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageReleaseTest {
    private static final int POSTING_COUNT = 10_000;

    /**
     * A posting has 192 bytes in its row and 128 in its book's tree. Its cancel adds 64 to the tables of recent
     * requests.
     */
    private static final long MIN_RELEASED_BYTES_PER_POSTING = 200;

    @Test
    void cancelledPostingsReturnTheirRowsAndTreeNodesToTheHeap() {
        TestSite site = TestSite.createSingleSite();
        postOffers(site, 1);
        long usedBytes = NativeHeap.getUsedBytes();

        cancelOffers(site, 1, /* survivorCount= */ 0);

        assertThat(usedBytes - NativeHeap.getUsedBytes()).isGreaterThan(POSTING_COUNT * MIN_RELEASED_BYTES_PER_POSTING);
        assertThat(site.engine.getMemory().meter().getAllocatedRowCount()).isLessThan(POSTING_COUNT / 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void aRestoredReplicaReleasesAndReusesTheSamePages(int firstRulesVersion) {
        TestSite original = TestSite.createSingleSite();
        TestSite restored = TestSite.createSingleSite();
        for (int round = 0; round < 3; round++) {
            long firstId = 1 + 2L * round * POSTING_COUNT;
            for (TestSite site : List.of(original, restored)) {
                site.rulesVersion = round == 0 ? firstRulesVersion : 5;
                postOffers(site, firstId);
                cancelOffers(site, firstId, /* survivorCount= */ 2);
            }
            restored.restartFromSnapshot();
        }

        assertThat(restored.engine.captureSnapshot().computeHash())
                .isEqualTo(original.engine.captureSnapshot().computeHash());
        assertThat(restored.engine.getMemory().meter().getAllocatedRowCount()).isLessThan(POSTING_COUNT / 2);
        assertThat(restored.buyLocally(1_000_000, 100)).isEqualTo(6);
    }

    private static void postOffers(TestSite site, long firstId) {
        LongStream.range(firstId, firstId + POSTING_COUNT).forEach(requestId -> site.offer(requestId, 1));
    }

    private static void cancelOffers(TestSite site, long firstId, int survivorCount) {
        List<Long> targetIds = LongStream.range(firstId, firstId + POSTING_COUNT)
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(targetIds, new Random(firstId));
        for (int index = survivorCount; index < POSTING_COUNT; index++) {
            site.cancel(TestSite.DEALER, firstId + POSTING_COUNT + index, targetIds.get(index));
        }
    }
}
