package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.TimeInForce;
import java.io.IOException;
import java.io.InputStream;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class Format1SnapshotTest {
    private static final int REQUEST_COUNT = 1500;

    /** The resource is the format 1 snapshot of an engine after {@code sendRequests(site, 0)}. */
    @Test
    void restoredEngineEmitsTheEventsOfOneThatNeverRestarted() throws IOException {
        TestSite expected = TestSite.createSingleSite();
        sendRequests(expected, 0);
        TestSite restored = TestSite.createSingleSite();
        try (InputStream input = new GZIPInputStream(getClass().getResourceAsStream("/snapshot-format-1.gz"))) {
            restored.engine = ShardEngine.readSnapshot(expected.engine.getSettings(), restored, input);
        }
        restored.restartFromSnapshot();

        sendRequests(expected, REQUEST_COUNT);
        sendRequests(restored, REQUEST_COUNT);

        assertThat(restored.engine.getRunningHash(0)).isEqualTo(expected.engine.getRunningHash(0));
        assertThat(restored.engine.getQueries().getPostingQuotas(TestSite.INSTRUMENT, 0, Integer.MAX_VALUE))
                .hasSizeGreaterThan(500)
                .isEqualTo(expected.engine.getQueries().getPostingQuotas(TestSite.INSTRUMENT, 0, Integer.MAX_VALUE));
    }

    /** Builds a deep book with minimums, amended and closed postings, and resting orders. */
    static void sendRequests(TestSite site, int previousRequestId) {
        Random random = new Random(previousRequestId);
        site.rulesVersion = 1;
        for (int requestId = previousRequestId + 1; requestId <= previousRequestId + REQUEST_COUNT; requestId++) {
            long price = TestSite.PRICE - 1 + random.nextInt(6);
            int quantity = 1 + random.nextInt(100);
            switch (random.nextInt(8)) {
                case 0 -> site.cancel(TestSite.DEALER, requestId, random.nextInt(requestId));
                case 1, 2 -> site.amend(requestId, random.nextInt(requestId), price, quantity);
                case 3 -> site.buy(requestId, TimeInForce.DAY, quantity);
                default -> site.offer(requestId, price, quantity, random.nextBoolean() ? 0 : random.nextInt(quantity));
            }
        }
    }
}
