package dev.mulberry.engine;

import static dev.mulberry.engine.TestSite.DEALER;
import static dev.mulberry.engine.TestSite.INSTRUMENT;
import static dev.mulberry.engine.TestSite.PRICE;
import static dev.mulberry.engine.TestSite.TRADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** A request is a repeat only if all of its arguments are equal. */
class ReusedIdTest {
    private final TestSite site = TestSite.createSingleSite();

    @Test
    void anotherSilenceTimeoutQuotaWaitOrPriceProtectionIsRefused() {
        sendPost(0);
        sendOrder(250, 10_000);

        sendPost(2_000);
        sendOrder(5_000, 10_000);
        sendOrder(250, 0);

        assertThat(site.refusals).hasSize(3).containsOnly(Reason.REQUEST_ID_REUSED);
        assertThat(site.duplicateIndexes).isEmpty();
    }

    @Test
    void aRepeatIsRecognizedAcrossTheUpgrade() {
        for (int rulesVersion = 4; rulesVersion <= 5; rulesVersion++) {
            site.rulesVersion = rulesVersion;
            sendPost(2_000);
            sendOrder(250, 5);
        }

        assertThat(site.refusals).isEmpty();
        assertThat(site.duplicateIndexes).hasSize(2);
    }

    private void sendPost(int silenceMillis) {
        site.commit(site.commands.writePost(DEALER, 1, INSTRUMENT, Side.SELL, PRICE, 100, 0, silenceMillis));
    }

    private void sendOrder(int quotaWaitMillis, int protectionBps) {
        site.commit(site.commands.writeOrder(
                TRADER, 2, INSTRUMENT, Side.BUY, TimeInForce.IOC, PRICE, 10, 0, quotaWaitMillis, protectionBps));
    }
}
