package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.ReportType;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PriorityCheckTest extends CheckFixture {
    @Test
    void acceptsPassingOverOnlyPostingWithWorsePrice() {
        fillSecondPostingFirst(RecordBuilder.PRICE + 1);
        assertThat(builder.findViolatedRules()).isEmpty();

        fillSecondPostingFirst(RecordBuilder.PRICE - 1);
        assertThat(builder.findViolatedRules()).containsExactly(Rule.FILL_FOLLOWS_PRIORITY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ranksPostingByItsInheritedPriority(boolean fillsReplacement) {
        builder.shareOfSiteA = 5;
        long priorityTimestamp = builder.nowNanos;
        Post other = builder.addPosting(SITE_A, 5);
        Post replacement = builder.addPosting(SITE_A, 5);
        builder.addInheritedPriority(SITE_A, replacement, priorityTimestamp);

        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 5), fillsReplacement ? replacement : other);
        builder.answerCancel(
                SITE_A, builder.sendCancel(SITE_A, fillsReplacement ? other : replacement), ReportType.CANCELLED, 0);

        assertThat(builder.findViolatedRules())
                .containsExactlyElementsOf(fillsReplacement ? List.of() : List.of(Rule.FILL_FOLLOWS_PRIORITY));
    }

    @Test
    void distinguishesPostingsOfTwoAccountsWithOneRequestId() {
        Post post = builder.addPosting(SITE_A, 5);
        builder.addEventWithoutReport(SITE_A, "POSTED", /* accountId= */ 3, post.requestId(), RecordBuilder.PRICE - 1);
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 5), post);

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "true, 500, 1, false, true",
        "false, 500, 1, false, false",
        "true, 1100, 1, false, false",
        "true, 500, 0, false, false",
        "true, 500, 1, true, false"
    })
    void acceptsPassingOverPostingBeforeRemoteCancelEventOnlyIfTheCancelWasSent(
            boolean isSentFirst, long delayMillis, int cancelSite, boolean isFilledLater, boolean valid) {
        builder.shareOfSiteA = 5;
        Post first = builder.addPosting(SITE_A, 5);
        Cancel earlyCancel = isSentFirst ? builder.sendCancel(cancelSite, first) : null;
        fillFromNewPosting(SITE_A, builder.sendOrder(SITE_A, 5));
        if (isFilledLater) {
            builder.addFill(SITE_A, builder.sendOrder(SITE_A, 1), first);
        }
        builder.nowNanos += TimeUnit.MILLISECONDS.toNanos(delayMillis);
        Cancel cancel = earlyCancel != null ? earlyCancel : builder.sendCancel(cancelSite, first);
        builder.answerCancel(cancelSite, cancel, ReportType.CANCELLED, isFilledLater ? 1 : 0);

        assertThat(builder.findViolatedRules()).isEqualTo(valid ? List.of() : List.of(Rule.FILL_FOLLOWS_PRIORITY));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsPassingOverPostingOnlyAfterAWithdrawalThatCoversIt(boolean covered) {
        builder.shareOfSiteA = 5;
        builder.addWithdrawal(SITE_A);
        Post first = builder.addPosting(SITE_A, 5);
        if (covered) {
            builder.addWithdrawal(SITE_A);
        }
        fillFromNewPosting(SITE_A, builder.sendOrder(SITE_A, 5));
        builder.addDealerReport(SITE_A, ReportType.CANCELLED, 0, first.requestId(), 0, 0);

        assertThat(builder.findViolatedRules()).isEqualTo(covered ? List.of() : List.of(Rule.FILL_FOLLOWS_PRIORITY));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsPassingOverPostingOnlyOnceTheSiteHasAppliedItsMassCancel(boolean isImported) {
        builder.shareOfSiteA = 5;
        Post first = builder.addPosting(SITE_A, 5);
        builder.addMassCancel(SITE_B, 1, 0);
        if (isImported) {
            builder.addSiteEvent(SITE_A, "IMPORTED", List.of());
        }
        fillFromNewPosting(SITE_A, builder.sendOrder(SITE_A, 5));
        builder.answerCancel(SITE_A, builder.sendCancel(SITE_A, first), ReportType.CANCELLED, 0);

        assertThat(builder.findViolatedRules()).isEqualTo(isImported ? List.of() : List.of(Rule.FILL_FOLLOWS_PRIORITY));
    }

    @Test
    void acceptsPassingOverPostingForAnUnimportedMassCancelOfRulesVersion5() {
        builder.addRules5MassCancel(SITE_B, 1, 0);
        fillSecondPostingFirst(RecordBuilder.PRICE);

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {SITE_A, SITE_B})
    void detectsPassingOverPostingWhoseSiteHadAppliedTheMassCancel(int massCancelSite) {
        builder.addMassCancel(massCancelSite, 1, 0);
        builder.addSiteEvent(SITE_A, "IMPORTED", List.of());
        fillSecondPostingFirst(RecordBuilder.PRICE);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.FILL_FOLLOWS_PRIORITY);
    }

    @Test
    void detectsFillOfPassedOverPostingAfterRetirement() {
        builder.shareOfSiteA = 5;
        Post first = builder.addPosting(SITE_A, 5);
        Cancel cancel = builder.sendCancel(SITE_B, first);
        fillFromNewPosting(SITE_A, builder.sendOrder(SITE_A, 5));
        builder.addEventWithoutReport(SITE_A, "SITE_RETIRED", 0, 0, 0);
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 1), first);
        builder.answerCancel(SITE_B, cancel, ReportType.CANCELLED, 1);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.FILL_FOLLOWS_PRIORITY);
    }
}
