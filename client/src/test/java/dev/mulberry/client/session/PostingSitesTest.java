package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PostingSitesTest {
    private static final int ID_COUNT = 400_000;

    private final PostingSites postingSites = new PostingSites();

    /** A false positive makes {@code cancelAndResolve} search all of the dealer's fills. */
    @Test
    void interleavedIdsOfTwoSitesWereEachSentToOneSite() {
        for (long requestId = 1; requestId < ID_COUNT; requestId += 4) {
            postingSites.recordPosting(requestId + 2, 0);
            postingSites.recordPosting(requestId + 1, 1);
        }

        assertThat(countOverlappingIds()).isZero();
    }

    @Test
    void evictedIdsStillCountAsSentToTwoSitesAndLaterOnesDoNot() {
        for (int site = 0; site < 2; site++) {
            for (long requestId = 1; requestId <= ID_COUNT; requestId++) {
                postingSites.recordPosting(requestId, site);
            }
        }
        postingSites.recordPosting(ID_COUNT + 1, 1);

        assertThat(countOverlappingIds()).isEqualTo(ID_COUNT);
        assertThat(postingSites.mayHaveSentToTwoSites(ID_COUNT + 1)).isFalse();
    }

    private long countOverlappingIds() {
        return LongStream.rangeClosed(1, ID_COUNT)
                .filter(postingSites::mayHaveSentToTwoSites)
                .count();
    }
}
