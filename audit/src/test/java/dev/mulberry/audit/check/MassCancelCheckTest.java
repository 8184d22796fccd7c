package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.Observation;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Post;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MassCancelCheckTest extends CheckFixture {
    @Test
    void detectsLateTargetOfAMassCancelFromBeforeAnUpgrade() {
        builder.addEventWithoutReport(SITE_A, "MASS_CANCEL_ACCEPTED", builder.dealer.accountId(), Long.MAX_VALUE, 0);
        fillFromNewPosting(SITE_B, builder.sendOrder(SITE_B, 5));

        assertThat(builder.findViolatedRules()).containsExactly(Rule.MASS_CANCEL_IS_COMPLETE);
    }

    @ParameterizedTest
    @ValueSource(ints = {900, 1100})
    void acceptsFillOfRemotePostingOnlyIfItFollowsTheFirstCopyByOneSecond(int ageMillis) {
        Post post = builder.addPosting(SITE_A, 5);
        builder.addRepeatedMassCancel(SITE_A, ageMillis);
        builder.exchangeAcknowledgementsForOneSecond();
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, 5), post);

        assertThat(builder.findViolatedRules())
                .isEqualTo(ageMillis > 1000 ? List.of() : List.of(Rule.MASS_CANCEL_IS_COMPLETE));
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 700})
    void detectsAgeThatPrecedesTheFirstCopyByMoreThanTheClockBound(int ageMillis) {
        long requestId = 1000;
        builder.sendRequest(builder.dealer, SITE_A, new MassCancel(requestId, RecordBuilder.BOND));
        builder.dealer.observations().add(new Observation.MassCancelAccepted(++builder.nowNanos, requestId));
        builder.addRepeatedMassCancel(SITE_B, requestId, ageMillis);

        assertThat(builder.findViolatedRules())
                .isEqualTo(ageMillis > 600 ? List.of(Rule.MASS_CANCEL_IS_COMPLETE) : List.of());
    }

    @Test
    void detectsFillAfterWithdrawal() {
        Post post = builder.addPosting(SITE_A, 5);
        builder.addWithdrawal(SITE_A);
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 5), post);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.MASS_CANCEL_IS_COMPLETE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsFillAfterMassCancelOnlyIfPostingFollowsAnEarlierCopy(boolean hasEarlierCopy) {
        if (hasEarlierCopy) {
            builder.addEventWithoutReport(SITE_A, "MASS_CANCELLED", builder.dealer.accountId(), 1, 0);
        }
        Post post = builder.addPosting(SITE_A, 5);
        builder.addEventWithoutReport(SITE_B, "MASS_CANCELLED", builder.dealer.accountId(), 1, 0);
        builder.exchangeAcknowledgementsForOneSecond();
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, 5), post);

        assertThat(builder.findViolatedRules())
                .isEqualTo(hasEarlierCopy ? List.of() : List.of(Rule.MASS_CANCEL_IS_COMPLETE));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsFillAfterRepeatOnlyOfAPostingThatCanBeHeld(boolean hasSameIdSequence) {
        builder.lastRequestId = hasSameIdSequence ? 1 : 1L << 48;
        Post post = builder.addPosting(SITE_A, 5);
        builder.addRepeatedMassCancel(SITE_A, 1, 0);
        builder.addRepeatedMassCancel(SITE_B, 1, 2000);
        builder.exchangeAcknowledgementsForOneSecond();
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 5), post);

        assertThat(builder.findViolatedRules().contains(Rule.MASS_CANCEL_IS_COMPLETE))
                .isNotEqualTo(hasSameIdSequence);
    }

    @Test
    void detectsFillOfRemotePostingWhoseSiteHadAppliedNoCopy() {
        builder.addEventWithoutReport(SITE_B, "MASS_CANCELLED", builder.dealer.accountId(), 1, 0);
        Post post = builder.addPosting(SITE_A, 5);
        builder.exchangeAcknowledgementsForOneSecond();
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, 5), post);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.MASS_CANCEL_IS_COMPLETE);
    }

    @ParameterizedTest
    @ValueSource(ints = {900, 1100})
    void detectsCancelOfPostingThatIsStampedOverOneSecondLater(int leadMillis) {
        builder.addPosting(SITE_A, 5);
        builder.addEventWithoutReport(SITE_B, "MASS_CANCELLED", builder.dealer.accountId(), 1, 0);
        builder.nowNanos += TimeUnit.MILLISECONDS.toNanos(leadMillis);
        Post post = builder.addPosting(SITE_A, 5);
        builder.exchangeAcknowledgementsForOneSecond();
        builder.addEventWithoutReport(SITE_A, "CANCEL_PENDING", builder.dealer.accountId(), 1, 0, post.requestId());

        assertThat(builder.findViolatedRules().contains(Rule.MASS_CANCEL_SPARES_LATER_ONES))
                .isEqualTo(leadMillis > 1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 9300, 9500, 10_000})
    void detectsDeferredMassCancelThatDatesFromItsEvent(int ageMillis) {
        long requestId = 1000;
        builder.sendRequest(builder.dealer, SITE_A, new MassCancel(requestId, RecordBuilder.BOND));
        builder.dealer.observations().add(new Observation.MassCancelAccepted(++builder.nowNanos, requestId));
        builder.nowNanos += TimeUnit.SECONDS.toNanos(10);
        builder.addRepeatedMassCancel(SITE_A, requestId, ageMillis);

        assertThat(builder.findViolatedRules())
                .isEqualTo(ageMillis < 9400 ? List.of(Rule.MASS_CANCEL_SPARES_LATER_ONES) : List.of());
    }

    @ParameterizedTest
    @CsvSource({
        "0, false, 400, true",
        "0, false, 390, false",
        "0, false, 0, false",
        "0, true, 0, true",
        "3000, false, 0, true"
    })
    void detectsEarlyCopyThatHasLostItsAgeUnlessTheClientMayHaveSentIt(
            int acceptanceDelayMillis, boolean reconnects, int ageMillis, boolean valid) {
        long requestId = 1000;
        builder.sendRequest(builder.dealer, SITE_A, new MassCancel(requestId, RecordBuilder.BOND));
        builder.addRepeatedMassCancel(SITE_A, requestId, 0);
        builder.nowNanos += TimeUnit.MILLISECONDS.toNanos(acceptanceDelayMillis);
        builder.dealer.observations().add(new Observation.MassCancelAccepted(++builder.nowNanos, requestId));
        if (reconnects) {
            builder.dealer.observations().add(new Observation.Connected());
        }
        builder.nowNanos += TimeUnit.MILLISECONDS.toNanos(400);
        builder.addRepeatedMassCancel(SITE_B, requestId, ageMillis);

        assertThat(builder.findViolatedRules())
                .isEqualTo(valid ? List.of() : List.of(Rule.MASS_CANCEL_SPARES_LATER_ONES));
    }

    @Test
    void detectsRepeatedMassCancelAfterManyOthersOfItsScope() {
        for (long requestId = 1; requestId <= 20; requestId++) {
            builder.addEventWithoutReport(SITE_A, "MASS_CANCELLED", builder.dealer.accountId(), requestId, 0);
        }
        cancelPostingByEarlierMassCancel();

        assertThat(builder.findViolatedRules()).containsExactly(Rule.MASS_CANCEL_SPARES_LATER_ONES);
    }
}
