package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.ReportType;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadlineCheckTest extends CheckFixture {
    @Test
    void acceptsFillsBeforeTheirDeadlines() {
        fillQueuedOrder(0);
        fillWithoutLastEventOfHome(2);

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, 99, true", "0, 101, false", "33, 1099, true", "33, 1101, false"})
    void detectsFillAfterTheQuotaWaitOnTheRecordersClock(int postingCount, int delayMillis, boolean valid) {
        IntStream.range(0, postingCount)
                .forEach(index ->
                        builder.addEventWithoutReport(SITE_C, "POSTED", 3, 1000 + index, 2 * RecordBuilder.PRICE));
        Order queued = builder.sendOrder(SITE_B, 5);
        builder.addEvent(builder.addUnshippedOrderReport(SITE_B, queued, ReportType.QUEUED, 0), "ORDER_QUEUED");
        builder.nowNanos += TimeUnit.MILLISECONDS.toNanos(queued.quotaWaitMillis() + delayMillis);
        builder.addFill(SITE_B, queued, builder.addPosting(SITE_B, 5));

        assertThat(builder.findViolatedRules().contains(Rule.FILL_WITHIN_QUOTA_WAIT))
                .isNotEqualTo(valid);
    }

    @ParameterizedTest
    @CsvSource({"false, 99, true", "false, 101, false", "true, 99, true", "true, 101, false"})
    void detectsFillAfterTheSuspensionTimeoutOnTheRecordersClock(
            boolean isApplyDelayed, int delayMillis, boolean valid) {
        Post post = addImportedPostingWithSuspensionTimeout();
        if (isApplyDelayed) {
            builder.addSiteEvent(SITE_A, "IMPORTED", List.of());
            builder.nowNanos += TimeUnit.SECONDS.toNanos(1);
        }
        Post missing = builder.addPosting(SITE_A, 5);
        builder.answerCancel(SITE_A, builder.sendCancel(SITE_A, missing), ReportType.CANCELLED, 0);
        builder.nowNanos += TimeUnit.MILLISECONDS.toNanos(post.suspendAfterSilenceMillis() + delayMillis);
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, 5), post);

        assertThat(builder.findViolatedRules())
                .isEqualTo(valid ? List.of() : List.of(Rule.FILL_WITHIN_SUSPENSION_TIMEOUT));
    }
}
