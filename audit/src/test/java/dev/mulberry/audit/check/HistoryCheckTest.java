package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryCheckTest extends CheckFixture {
    @ParameterizedTest
    @CsvSource({"0, 100, 5, false", "0, 0, 0, false", "0, 101, 5, true", "0, 100, 6, true", "5, 100, 5, true"})
    void rejectedEventHasTheRequestsTermsOrNone(
            long reportQuantity, long eventPrice, long eventQuantity, boolean violatesRule) {
        Post post = builder.sendRequest(
                builder.dealer, SITE_A, Post.offer(++builder.lastRequestId, RecordBuilder.BOND, 100, 5));
        builder.dealerReason = Reason.HALTED;
        builder.addDealerReport(
                SITE_A, ReportType.REJECTED, post.requestId(), 0, reportQuantity, Protocol.UNKNOWN_QUANTITY);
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

        assertThat(builder.findViolatedRules().contains(Rule.REPORT_SURVIVES)).isEqualTo(violatesRule);
    }
}
