package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.Controls.Bust;
import dev.mulberry.audit.record.Controls.FirmPair;
import dev.mulberry.audit.record.Controls.Restriction.Cause;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TradeStatus;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({
        "2, '1 checked, 0 waived, 0 violated'",
        "3, '0 checked, 1 waived, 0 violated'",
        "3000, '1 checked, 0 waived, 1 violated'"
    })
    void judgesLimitExpiryByTheRoomThatWasLeft(long maxValue, String expectedCounts) {
        controls.addDailyLimit(maxValue);
        controls.addLimitExpiry(2);

        assertThat(builder.readCounts(Rule.DAILY_LIMIT_EXPIRY_IS_TRUE)).isEqualTo(expectedCounts);
    }

    @ParameterizedTest
    @CsvSource({
        "Blocked, '1 checked, 0 waived, 0 violated'",
        "Changing, '0 checked, 1 waived, 0 violated'",
        "Allowed, '1 checked, 0 waived, 1 violated'"
    })
    void limitedFirmMayPassOverOnlyBlockedPostings(String dealerFirm, String expectedCounts) {
        controls.addDailyLimit(100);
        controls.addPermanentBlock("Blocked");
        builder.incidents.controls().changingPairs().add(new FirmPair("Changing", ""));
        controls.passOverPostingOf(dealerFirm);

        assertThat(builder.readCounts(Rule.FILL_FOLLOWS_PRIORITY)).isEqualTo(expectedCounts);
    }

    @Test
    void rejectsFalseShortageOfLimitedFirm() {
        controls.addDailyLimit(100);
        expireOrderBesidePosting(/* localShare= */ 5, Reason.SOLD_OUT);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.ORDER_TAKES_LOCAL_SHARE, Rule.SOLD_OUT_IS_TRUE);
    }

    @Test
    void namesExpectedRulesThatMadeNoCheck() {
        assertThat(builder.checkRecord().findUncheckedRules(Set.of(Rule.NO_OVERSELL, Rule.PRICE_IS_PROTECTED)))
                .containsExactly(Rule.PRICE_IS_PROTECTED);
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
    void requiresSurvivingBustAlsoIfSessionRestartedBeforeCutOff() {
        controls.addBust("Wrong price", 0);
        controls.addVoidNotice();
        List<Observation> traderLog = builder.trader.observations();
        traderLog.add(new Observation.HistoryLost(builder.cutOffs.getFirst()));
        traderLog.add(new Observation.Restarted());
        assertThat(builder.findViolatedRules()).containsExactly(Rule.BUST_IS_REPORTED);

        traderLog.add(traderLog.size() - 2, new Observation.Restarted());
        assertThat(builder.findViolatedRules()).containsExactly(Rule.BUST_IS_REPORTED);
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
