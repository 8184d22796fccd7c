package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.Controls.Bust;
import dev.mulberry.audit.record.Controls.Restriction.Cause;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TradeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The valid records next to the corruptions of {@link FindingsTest}, and the further ways to break those rules. */
class ControlChecksTest extends CheckFixture {
    private final ControlRecordBuilder controls = new ControlRecordBuilder(builder, fill);

    @Test
    void acceptsFillBetweenTwoFirms() {
        controls.setFirms("Fund", "Bank");

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void acceptsFillAtPendingSiteOrOfOrderSentBeforeBlock() {
        controls.addRestriction(Cause.BLOCK, SITE_C, 0);
        controls.addRestriction(Cause.BLOCK, SITE_B, fill.timestamp() - 1);

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void acceptsPostingInPreOpenButNotAfterClose() {
        controls.addRestriction(Cause.PRE_OPEN, SITE_A, 0);
        assertThat(builder.findViolatedRules()).isEmpty();

        controls.addRestriction(Cause.CLOSED, SITE_A, 0);
        assertThat(builder.findViolatedRules()).containsExactly(Rule.SCHEDULED_CLOSE_STOPS_TRADING);
    }

    @Test
    void acceptsValueEqualToMaximum() {
        controls.setRiskLimits(RecordBuilder.PRICE, 2);
        controls.addFillOfValue(SITE_B, 2);

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void rejectsRefusalOfPriceWithinBand() {
        builder.rejectRequest(builder.sendOrder(SITE_A, 5), Reason.PRICE_OUT_OF_BAND);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.REFUSAL_REASON_IS_POSSIBLE);
    }

    @Test
    void countsHigherDailyLimitOnlyForLaterFills() {
        controls.addDailyLimit(1);
        controls.addDailyLimit(3);
        controls.addFillOfValue(SITE_B, 2);
        assertThat(builder.findViolatedRules()).isEmpty();

        controls.addFillOfValue(SITE_C, 2);
        controls.addDailyLimit(5);
        assertThat(builder.findViolatedRules()).containsExactly(Rule.DAILY_LIMIT_HOLDS);
    }

    @Test
    void countsQuoteProtectionPerSiteAndSinceLastWithdrawal() {
        controls.protectDealer(2);
        controls.addFillOfValue(SITE_B, 2);
        controls.addFillOfValue(SITE_C, 2);
        builder.addWithdrawal(SITE_B);
        controls.addTrigger(/* isReported= */ true);
        controls.addFillOfValue(SITE_B, 2);

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void rejectsTriggerOfDealerWithoutProtection() {
        controls.addTrigger(/* isReported= */ true);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.QUOTE_PROTECTION_IS_REPORTED);
    }

    @Test
    void acceptsRecordedClientOrderId() {
        controls.addRecordedPosting("A-1");

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void acceptsUnansweredBustWithoutEvent() {
        controls.addBustCommand(Bust.Stage.UNANSWERED);

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void rejectsBustThatIsReportedTwice() {
        controls.addBust("Wrong price", 2);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.BUST_IS_REPORTED);
    }

    @Test
    void acceptsOnlyVoidBustIfSessionRestartedBeforeCutOff() {
        controls.addBust("Wrong price", 0);
        controls.addVoidNotice();
        List<Observation> traderLog = builder.trader.observations();
        traderLog.add(new Observation.HistoryLost(builder.cutOffs.getFirst()));
        traderLog.add(new Observation.Restarted());
        assertThat(builder.findViolatedRules()).containsExactly(Rule.BUST_IS_REPORTED);

        traderLog.add(traderLog.size() - 2, new Observation.Restarted());
        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void requiresBustedStatusOnlyInReportsThatCoverBust() {
        controls.addTradeRead(List.of(TradeStatus.CONFIRMED));
        controls.addBust("Wrong price", 1);
        controls.addTradeRead(List.of(TradeStatus.BUSTED));
        assertThat(builder.findViolatedRules()).isEmpty();

        controls.addTradeRead(List.of(TradeStatus.CONFIRMED));
        assertThat(builder.findViolatedRules()).containsExactly(Rule.TRADE_REPORT_MATCHES_HISTORY);
    }
}
