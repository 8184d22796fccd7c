package dev.mulberry.engine;

import static dev.mulberry.engine.TestSite.DEALER;
import static dev.mulberry.engine.TestSite.INSTRUMENT;
import static dev.mulberry.engine.TestSite.PRICE;
import static dev.mulberry.engine.TestSite.TRADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.OrderCommandDecoder;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"4, 5", "4, 7", "6, 7"})
    void aRepeatIsRecognizedAcrossTheUpgrade(int oldRulesVersion, int newRulesVersion) {
        for (int rulesVersion : new int[] {oldRulesVersion, newRulesVersion}) {
            site.rulesVersion = rulesVersion;
            sendPost(2_000);
            sendOrder(250, 5);
        }

        assertThat(site.refusals).isEmpty();
        assertThat(site.duplicateIndexes).hasSize(2);
    }

    @Test
    void otherArgumentsWithTheSameFingerprintAreRefused() {
        long quantity = 10;
        do {
            quantity++;
        } while (((hashOrder(quantity) ^ hashOrder(10)) & 0xF_FFFF) != 0);
        sendOrder(250, 5);
        site.restartFromSnapshot();

        site.commit(
                site.commands.writeOrder(TRADER, 2, INSTRUMENT, Side.BUY, TimeInForce.IOC, PRICE, quantity, 0, 250, 5));
        sendOrder(250, 5);

        assertThat(site.refusals).containsExactly(Reason.REQUEST_ID_REUSED);
        assertThat(site.duplicateIndexes).hasSize(1);
    }

    private static long hashOrder(long quantity) {
        Request request = new Request();
        request.side = Side.BUY.value();
        request.timeInForce = TimeInForce.IOC.value();
        request.price = PRICE;
        request.quantity = quantity;
        request.timeoutMillis = 250;
        request.priceProtectionBps = 5;
        return request.hashArguments(OrderCommandDecoder.TEMPLATE_ID);
    }

    private void sendPost(int silenceMillis) {
        site.commit(site.commands.writePost(DEALER, 1, INSTRUMENT, Side.SELL, PRICE, 100, 0, silenceMillis));
    }

    private void sendOrder(int quotaWaitMillis, int protectionBps) {
        site.commit(site.commands.writeOrder(
                TRADER, 2, INSTRUMENT, Side.BUY, TimeInForce.IOC, PRICE, 10, 0, quotaWaitMillis, protectionBps));
    }
}
