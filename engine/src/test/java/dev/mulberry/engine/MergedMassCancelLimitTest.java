package dev.mulberry.engine;

import static dev.mulberry.engine.TestSite.DEALER;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.settings.EngineSettings;
import org.junit.jupiter.api.Test;

/**
 * Sites a and b accept the same mass cancels, and b then imports a later posting of a. Each has rows for 256 merged
 * mass cancels.
 */
class MergedMassCancelLimitTest {
    private static final long POSTING_ID = 1;

    private final TestVenue venue =
            new TestVenue(site -> new EngineSettings(site, 3, 8, 1 << 16, 0, 256)).withRulesVersion(5);
    private final TestSite a = venue.getSite(0);
    private final TestSite b = venue.getSite(1);

    @Test
    void massCancelWithoutARowStillCoversThePosting() {
        b.commit(b.commands.writeMassCancel(DEALER, 2, ALL_INSTRUMENTS));

        assertThat(isPostingFillableAfter(/* massCancelCount= */ 300)).isFalse();
    }

    @Test
    void postingStaysLiveWithinTheLimit() {
        assertThat(isPostingFillableAfter(/* massCancelCount= */ 256)).isTrue();
    }

    private boolean isPostingFillableAfter(int massCancelCount) {
        for (int requestId = 10; requestId < 10 + massCancelCount; requestId++) {
            a.commit(a.commands.writeMassCancel(DEALER, requestId, ALL_INSTRUMENTS));
            b.commit(b.commands.writeMassCancel(DEALER, requestId, ALL_INSTRUMENTS));
        }
        a.offer(POSTING_ID, 90);
        b.importFrom(a);
        b.runDueWork();
        return b.engine.getQueries().isFillable(DEALER, POSTING_ID, TestSite.INSTRUMENT);
    }
}
