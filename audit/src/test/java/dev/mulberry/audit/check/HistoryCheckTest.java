package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Incidents.SiteUpgrade;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryCheckTest extends CheckFixture {
    @ParameterizedTest
    @CsvSource({"0, 100, 5, false", "0, 0, 0, true", "0, 101, 5, true", "0, 100, 6, true", "5, 100, 5, true"})
    void rejectedEventHasTheRequestsTerms(
            long reportQuantity, long eventPrice, long eventQuantity, boolean violatesRule) {
        rejectPosting(reportQuantity, eventPrice, eventQuantity);

        assertThat(builder.findViolatedRules().contains(Rule.REPORT_SURVIVES)).isEqualTo(violatesRule);
    }

    @Test
    void upgradedOriginMayOmitTermsOnlyUntilItHasRecordedSome() {
        builder.incidents.siteUpgrades().add(new SiteUpgrade(SITE_A, builder.nowNanos));
        rejectPosting(0, 0, 0);
        rejectPosting(0, 100, 5);
        assertThat(builder.findViolatedRules()).doesNotContain(Rule.REPORT_SURVIVES);

        rejectPosting(0, 0, 0);
        assertThat(builder.findViolatedRules()).contains(Rule.REPORT_SURVIVES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAForwardedAmendIsRejectedWithoutTerms(boolean isForwarded) {
        Amend amend = builder.sendRequest(
                builder.dealer, SITE_B, Amend.ofQuantity(++builder.lastRequestId, soldOutPosting, 5));
        if (isForwarded) {
            builder.addEventWithoutReport(SITE_B, "AMEND_REQUESTED", builder.dealer.accountId(), amend.requestId(), 0);
        }
        addRejection(amend.requestId(), 0, 0, 0);

        assertThat(builder.findViolatedRules().contains(Rule.REPORT_SURVIVES)).isEqualTo(!isForwarded);
    }

    private void rejectPosting(long reportQuantity, long eventPrice, long eventQuantity) {
        Post post = builder.sendRequest(
                builder.dealer, SITE_A, Post.offer(++builder.lastRequestId, RecordBuilder.BOND, 100, 5));
        addRejection(post.requestId(), reportQuantity, eventPrice, eventQuantity);
    }

    private void addRejection(long requestId, long reportQuantity, long eventPrice, long eventQuantity) {
        builder.dealerReason = Reason.HALTED;
        builder.addDealerReport(SITE_A, ReportType.REJECTED, requestId, 0, reportQuantity, Protocol.UNKNOWN_QUANTITY);
        HistoryEvent event = builder.history.removeLast();
        builder.history.add(new HistoryEvent(
                event.eventId(),
                event.timestamp(),
                event.wallNanos(),
                event.type(),
                event.accountId(),
                event.requestId(),
                event.postingAccountId(),
                event.postingRequestId(),
                eventPrice,
                eventQuantity,
                event.book(),
                event.recorded(),
                event.hash()));
    }
}
