package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MassCancelCheckTest extends CheckFixture {
    private static final long SENDER = 7;
    private static final long NO_SENDER = 0;
    private static final long CLOSE_ID = -5;

    @Test
    void detectsFillOfPostingWhoseSiteHadAppliedNoCopyHoweverLate() {
        builder.addMassCancel(SITE_B, 1, SENDER);
        builder.nowNanos += TimeUnit.MINUTES.toNanos(1);
        fillAtSiteB(builder.addPosting(SITE_A, 5));

        assertThat(builder.findViolatedRules()).containsExactly(Rule.MASS_CANCEL_IS_COMPLETE);
    }

    @ParameterizedTest
    @CsvSource({"1, 0, true", "2, 7, true", "2, 8, false", "2, 0, false"})
    void acceptsFillOnlyOfPostingThatFollowsACopyOrALaterMassCancelOfItsSender(long id, long senderId, boolean valid) {
        builder.addMassCancel(SITE_A, id, senderId);
        Post post = builder.addPosting(SITE_A, 5);
        builder.addMassCancel(SITE_B, 1, SENDER);
        fillAtSiteB(post);

        assertThat(builder.findViolatedRules()).isEqualTo(valid ? List.of() : List.of(Rule.MASS_CANCEL_IS_COMPLETE));
    }

    @ParameterizedTest
    @CsvSource({"900, false", "1100, true"})
    void acceptsFillOfPostingThatFollowsACopyOfRulesVersion5ByOneSecond(int ageMillis, boolean valid) {
        Post post = builder.addPosting(SITE_A, 5);
        builder.addRules5MassCancel(SITE_C, 1, ageMillis);
        builder.addMassCancel(SITE_B, 1, SENDER);
        fillAtSiteB(post);

        assertThat(builder.findViolatedRules()).isEqualTo(valid ? List.of() : List.of(Rule.MASS_CANCEL_IS_COMPLETE));
    }

    @ParameterizedTest
    @CsvSource({"MASS_CANCEL_APPLIED, -5", "POSTINGS_WITHDRAWN, 1"})
    void detectsFillAfterCloseThatCancelsPostings(String type, long id) {
        Post post = builder.addPosting(SITE_B, 5);
        builder.addVenueEvent(SITE_B, type, id);
        fillAtSiteB(post);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.MASS_CANCEL_IS_COMPLETE);
    }

    @Test
    void detectsFillAfterWithdrawal() {
        Post post = builder.addPosting(SITE_A, 5);
        builder.addWithdrawal(SITE_A);
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 5), post);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.MASS_CANCEL_IS_COMPLETE);
    }

    @ParameterizedTest
    @CsvSource({"1001, true", "999, false"})
    void acceptsAcceptanceWithoutEventOnlyIfALaterHigherIdSupersedesIt(long laterId, boolean valid) {
        for (long id : List.of(1000L, laterId)) {
            builder.sendRequest(builder.dealer, SITE_A, new MassCancel(id, RecordBuilder.BOND));
            builder.dealer.observations().add(new Observation.MassCancelAccepted(++builder.nowNanos, id));
        }
        builder.addMassCancel(SITE_A, laterId, SENDER);

        assertThat(builder.findViolatedRules()).isEqualTo(valid ? List.of() : List.of(Rule.MASS_CANCEL_IS_COMPLETE));
    }

    @ParameterizedTest
    @CsvSource({"7, false", "0, true"})
    void detectsCancelByASupersededMassCancelUnlessACopyHasNoSender(long senderId, boolean valid) {
        builder.addMassCancel(SITE_B, 1, senderId);
        builder.addMassCancel(SITE_A, 2, SENDER);
        builder.addCancelEvent(SITE_B, 1, builder.addPosting(SITE_A, 5));

        assertThat(builder.findViolatedRules().contains(Rule.MASS_CANCEL_SPARES_LATER_ONES))
                .isNotEqualTo(valid);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 9, 100})
    void detectsCancelAfterOneCopyInAScopeWithManySenders(int senderCount) {
        builder.addMassCancel(SITE_A, 1, NO_SENDER);
        LongStream.rangeClosed(1, senderCount).forEach(id -> builder.addMassCancel(SITE_B, id, NO_SENDER));
        builder.addCancelEvent(SITE_B, 1, builder.addPosting(SITE_A, 5));

        assertThat(builder.findViolatedRules()).contains(Rule.MASS_CANCEL_SPARES_LATER_ONES);
    }

    @Test
    void detectsCancelAfterEveryCopyInAScopeWithManySenders() {
        LongStream.rangeClosed(1, 20).forEach(id -> builder.addMassCancel(SITE_A, id, NO_SENDER));
        cancelPostingByEarlierMassCancel();

        assertThat(builder.findViolatedRules()).containsExactly(Rule.MASS_CANCEL_SPARES_LATER_ONES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsCancelOfALaterStartOnlyIfItsSessionSentTheMassCancel(boolean isSameSession) {
        SessionLog other = new SessionLog(builder.dealer.accountId(), false, new ArrayList<>());
        builder.sessions.add(other);
        builder.addMassCancel(SITE_A, 1000, SENDER);
        Post post = builder.addPosting(SITE_A, 5);
        builder.sendRequest(isSameSession ? builder.dealer : other, SITE_A, new MassCancel(1000, RecordBuilder.BOND));
        builder.addCancelEvent(SITE_A, 1000, post);

        assertThat(builder.findViolatedRules().contains(Rule.MASS_CANCEL_SPARES_LATER_ONES))
                .isNotEqualTo(isSameSession);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, true"})
    void detectsCloseThatCancelsAPostingWhoseSiteHadRunIt(int closeSite, boolean valid) {
        builder.addVenueEvent(closeSite, "MASS_CANCEL_APPLIED", CLOSE_ID);
        builder.addCancelEvent(SITE_B, 0, builder.addPosting(SITE_A, 5));

        assertThat(builder.findViolatedRules().contains(Rule.CLOSE_RUNS_ONCE)).isNotEqualTo(valid);
    }

    @Test
    void acceptsUnsolicitedCancelThatArrivesAheadOfItsWithdrawal() {
        builder.addVenueEvent(SITE_A, "MASS_CANCEL_APPLIED", CLOSE_ID);
        Post post = builder.addPosting(SITE_A, 5);
        builder.addWithdrawal(SITE_A);
        builder.addCancelEvent(SITE_B, 0, post);

        assertThat(builder.findViolatedRules()).doesNotContain(Rule.CLOSE_RUNS_ONCE);
    }

    @Test
    void detectsSecondRunOfACloseAtOneSite() {
        builder.incidents.closeIds().add("day-1");
        builder.addVenueEvent(SITE_A, "VENUE_CLOSED", CLOSE_ID);
        builder.addVenueEvent(SITE_B, "VENUE_CLOSED", CLOSE_ID);
        assertThat(builder.findViolatedRules()).isEmpty();

        builder.addVenueEvent(SITE_A, "VENUE_CLOSED", CLOSE_ID);
        assertThat(builder.findViolatedRules()).containsExactly(Rule.CLOSE_RUNS_ONCE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsExpiryOfARestingOrderOnlyForALaterClose(boolean isCloseLater) {
        builder.addVenueEvent(SITE_A, "VENUE_CLOSED", 1);
        Order resting = sendDayOrder(SITE_A);
        builder.addEvent(builder.addUnshippedOrderReport(SITE_A, resting, ReportType.RESTING, 0), "ORDER_RESTING");
        builder.addVenueEvent(SITE_A, isCloseLater ? "VENUE_CLOSED" : "TRADING_HALTED", 2);
        builder.expiryReason = Reason.HALTED;
        builder.addEvent(builder.addUnshippedOrderReport(SITE_A, resting, ReportType.EXPIRED, 0), "ORDER_EXPIRED");

        assertThat(builder.findViolatedRules())
                .isEqualTo(isCloseLater ? List.of() : List.of(Rule.ORDER_REPORT_IS_WELL_FORMED));
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, false", "-1, false"})
    void acceptsExpiryWithoutALocalCloseOnlyForARepeatedNumber(long remoteEpoch, boolean isAccepted) {
        builder.incidents.closeIds().add("day-1");
        builder.addVenueEvent(SITE_A, "VENUE_CLOSED", Math.min(1, remoteEpoch));
        Order resting = sendDayOrder(SITE_A);
        builder.addEvent(builder.addUnshippedOrderReport(SITE_A, resting, ReportType.RESTING, 0), "ORDER_RESTING");
        builder.addVenueEvent(SITE_B, "VENUE_CLOSED", remoteEpoch);
        builder.expiryReason = Reason.HALTED;
        builder.addEvent(builder.addUnshippedOrderReport(SITE_A, resting, ReportType.EXPIRED, 0), "ORDER_EXPIRED");

        assertThat(builder.findViolatedRules())
                .isEqualTo(isAccepted ? List.of() : List.of(Rule.ORDER_REPORT_IS_WELL_FORMED));
    }

    private void fillAtSiteB(Post post) {
        builder.addSiteEvent(SITE_B, "IMPORTED", List.of());
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, 5), post);
    }
}
