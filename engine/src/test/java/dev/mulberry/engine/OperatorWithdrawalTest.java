package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.protocol.TimeInForce;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard runs a close or a disable that has an id. The halt or the restriction is a separate command. */
class OperatorWithdrawalTest extends ThreeSiteFixture {
    private static final long CONTROL_VERSION = 10;
    private static final long WITHDRAWAL_ID = -77;

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 900", "1, -900", Withdrawals.ALL_ACCOUNTS + ", 0", Withdrawals.ALL_ACCOUNTS + ", 900"})
    void importedPostingEndsUnlessItsSiteHadTheChange(int accountId, int offsetMillis) {
        c.clockOffsetNanos = TimeUnit.MILLISECONDS.toNanos(offsetMillis);
        c.offer(1, 90);
        long firstPostingIndex = c.engine.getLastIndex(c.site);
        applyWithdrawal(a, accountId, WITHDRAWAL_ID);
        applyWithdrawal(c, accountId, WITHDRAWAL_ID);
        venue.getSites().forEach(TestSite::restartFromSnapshot);
        c.offer(2, 90);
        a.buy(3, TimeInForce.DAY, 5);

        a.importFrom(c, 0, c.site, 1, firstPostingIndex);
        a.runDueWork();
        venue.advancePastTimeouts();

        assertThat(a.findEvents(EventType.FILL))
                .map(fill -> fill.get(EventField.POSTING_REQUEST_ID))
                .containsExactly(2L);
        assertThat(c.findEvents(EventType.CANCELLED)).map(Event::getRequestId).containsOnly(0L);
    }

    @Test
    void closeThatKeepsPostingsExpiresOnlyOrders() {
        a.buy(1, TimeInForce.DAY, 5);
        c.offer(2, 90);

        a.commit(a.commands.writeOperatorWithdrawal(
                CONTROL_VERSION, Withdrawals.ALL_ACCOUNTS, /* cancelPostings= */ false, WITHDRAWAL_ID));
        venue.advancePastTimeouts();

        assertThat(a.findEvents(EventType.ORDER_EXPIRED))
                .map(Event::getRequestId)
                .containsExactly(1L);
        assertThat(a.buyLocally(3, 5)).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {DEALER, Withdrawals.ALL_ACCOUNTS})
    void commandThatIsProposedAgainAfterTenOthersEndsNothing(int accountId) {
        for (int index = 0; index <= 10; index++) {
            applyWithdrawal(a, accountId, WITHDRAWAL_ID - index);
        }
        venue.advancePastTimeouts();
        offerEverywhere(a, 90);
        long lastIndex = a.engine.getLastIndex(a.site);

        applyWithdrawal(a, accountId, WITHDRAWAL_ID);

        assertThat(a.engine.getLastIndex(a.site)).isEqualTo(lastIndex);
        assertThat(a.buyLocally(2, 5)).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {TRADER, Withdrawals.ALL_ACCOUNTS})
    void changeWithoutAValidClockEndsAnOrderFromBeforeTheClockWasSetBack(int accountId) {
        venue.setIsolated(c.site, true);
        c.hasReferenceTime = true;
        c.clockOffsetNanos = TimeUnit.MINUTES.toNanos(5);
        c.buy(1, TimeInForce.DAY, 5);
        c.clockOffsetNanos = 0;
        c.stamping = false;
        venue.advance(3000);

        applyWithdrawal(c, accountId, WITHDRAWAL_ID);
        c.restartFromSnapshot();
        c.stamping = true;
        c.buy(2, TimeInForce.DAY, 5);
        c.offer(3, 90);
        venue.advancePastTimeouts();

        assertThat(c.findEvents(EventType.FILL)).map(Event::getRequestId).containsExactly(2L);
    }

    @Test
    void eventOfACloseNamesNoAccount() {
        applyWithdrawal(a, Withdrawals.ALL_ACCOUNTS, WITHDRAWAL_ID);

        assertThat(a.findEvents(EventType.MASS_CANCEL_APPLIED))
                .map(Event::getAccountId)
                .containsExactly(Event.NO_ID);
    }

    private static void applyWithdrawal(TestSite site, int accountId, long withdrawalId) {
        site.commit(site.commands.writeOperatorWithdrawal(
                CONTROL_VERSION, accountId, /* cancelPostings= */ true, withdrawalId));
    }
}
