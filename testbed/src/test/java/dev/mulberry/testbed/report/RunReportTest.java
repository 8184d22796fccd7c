package dev.mulberry.testbed.report;

import static dev.mulberry.testbed.record.RecordBuilder.PRICE;
import static dev.mulberry.testbed.record.RecordBuilder.SITE_A;
import static dev.mulberry.testbed.record.RecordBuilder.SITE_B;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.market.Terms;
import dev.mulberry.testbed.record.RecordBuilder;
import dev.mulberry.testbed.record.RecordBuilder.FillViews;
import dev.mulberry.testbed.record.RunRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunReportTest {
    private final RecordBuilder venue = new RecordBuilder();
    private final Request posting = venue.postOffer(100, 0);

    @TempDir
    private Path outputDirectory;

    @Test
    void writesEveryKeyOfTheContract() throws IOException {
        assertThat(writeReport().fieldNames())
                .toIterable()
                .contains(
                        "violation_count",
                        "unanswered_count",
                        "order_rate",
                        "fill_p50_ms",
                        "fill_p99_ms",
                        "fill_p999_ms",
                        "response_p99_ms",
                        "confirmed_p99_ms",
                        "local_fill_ratio",
                        "false_refusal_ratio",
                        "fok_fill_ratio",
                        "fills_per_order_ratio",
                        "transfers_per_1000_orders",
                        "hot_transfers_per_1000_orders",
                        "max_stall_ms",
                        "reclaimed_ratio");
    }

    @Test
    void reportsTheWorstSiteAndKeepsRefusalsAndQueuedOrdersApart() throws IOException {
        fillAfterMillis(venue.sendOrder(SITE_A, 1), 1);
        fillAfterMillis(venue.sendOrder(SITE_B, 1), 4);
        venue.rejectRequest(venue.sendOrder(SITE_B, 1), Reason.OVERLOADED);
        Request queuedOrder = venue.sendOrder(SITE_B, 1);
        venue.addReport(queuedOrder, ReportType.QUEUED);
        fillAfterMillis(queuedOrder, 80);

        JsonNode report = writeReport();
        assertFigure(report, "/fill_p50_ms", 4);
        assertFigure(report, "/fill_p999_ms", 4);
        assertFigure(report, "/by_site/b/queued/p50_ms", 80);
        assertFigure(report, "/by_second/0/b/refusal/count", 1);
        assertFigure(report, "/reasons/order/OVERLOADED", 1);
        assertFigure(report, "/local_fill_ratio", 2.0 / 3);
    }

    @Test
    void countsUnansweredOrderAsInfiniteLatency() throws IOException {
        for (int count = 0; count < 99; count++) {
            fillAfterMillis(venue.sendOrder(SITE_A, 1), 2);
        }
        venue.sendOrder(SITE_A, 1);

        JsonNode report = writeReport();
        assertFigure(report, "/unanswered_count", 1);
        assertFigure(report, "/fill_p99_ms", 2);
        assertThat(report.get("fill_p999_ms").asDouble()).isEqualTo(Double.MAX_VALUE);
    }

    @Test
    void countsFinalCancelOfForgottenTargetAsAnswered() throws IOException {
        Request cancel = venue.sendDealerRequest(
                Terms.createCancel(venue.postOffer(10, 0).requestId()));
        venue.addFinalReport(cancel, ReportType.CANCELLED).reason = Reason.OUTCOME_UNKNOWN;
        venue.rejectRequest(venue.sendOrder(SITE_A, 1), Reason.OUTCOME_UNKNOWN);

        assertFigure(writeReport(), "/unanswered_count", 1);
    }

    @Test
    void measuresStallOnlyWhileRequestsWait() throws IOException {
        venue.advanceMillis(900);
        Request order = venue.sendOrder(SITE_A, 1);
        venue.advanceMillis(100);
        venue.rejectRequest(venue.sendOrder(SITE_A, 1), Reason.UNAVAILABLE);
        venue.addTrade(SITE_B, posting, 1);
        fillAfterMillis(order, 50);

        assertFigure(writeReport(), "/max_stall_ms", 150);
    }

    @Test
    void comparesFillsWithTheCentralBook() throws IOException {
        Terms block = Terms.createOrder(Side.BUY, TimeInForce.FOK, PRICE, 40, 0);
        venue.addFill(venue.sendTraderRequest(SITE_A, block), posting, 40);
        venue.addFinalReport(venue.sendTraderRequest(SITE_B, block), ReportType.EXPIRED);
        venue.addFinalReport(
                venue.sendDealerRequest(Terms.createAmend(posting.requestId(), PRICE - 3 * Prices.SCALE, 0)),
                ReportType.AMENDED);
        venue.addTrade(SITE_B, posting, 20);

        JsonNode report = writeReport();
        assertFigure(report, "/false_refusal_ratio", 0.4);
        assertFigure(report, "/fok_fill_ratio", 0.5);
        assertFigure(report, "/superseded_price_quantity", 20);
        assertFigure(report, "/price_shortfall", 1);
    }

    @Test
    void countsFillsPerOrderAgainstTheCentralBook() throws IOException {
        Request splitOrder = venue.sendOrder(SITE_A, 10);
        venue.addFill(splitOrder, posting, 4);
        venue.addFill(splitOrder, posting, 6);
        venue.addTrade(SITE_B, posting, 20);

        assertFigure(writeReport(), "/fills_per_order_ratio", 1.5);
    }

    @Test
    void writesFillsAndKeepsSymbolsAsText() throws IOException {
        venue.symbol = "=</script>";
        FillViews fill = fillAfterMillis(venue.sendOrder(SITE_B, 7), 2);
        venue.advanceMillis(70);
        venue.confirmFill(fill);
        writeReport();

        assertThat(Files.readAllLines(outputDirectory.resolve("fills.csv")))
                .containsExactly(
                        "fill_id,site,account,request_id,instrument,side,posting_account,posting_request_id,price,"
                                + "quantity,queued,sent_us,accepted_us,confirmed_us",
                        "b0-0-2,b,trader-2,2,'=</script>,BUY,dealer-1,1,100,7,false,0,2000,72000");
        assertThat(Files.readString(outputDirectory.resolve("report.html")))
                .contains("=\\u003c/script>")
                .doesNotContain("=</script>");
    }

    private FillViews fillAfterMillis(Request order, long millis) {
        venue.advanceMillis(millis);
        return venue.addFill(order, posting, order.terms().quantity());
    }

    private JsonNode writeReport() throws IOException {
        try (RunRecord record = venue.buildRecord()) {
            RunReport report = RunReport.create(record, /* keepFills= */ true);
            report.writeFiles(outputDirectory);
            String summary = report.formatSummary();
            assertThat(summary)
                    .endsWith(
                            summary.contains("Target of 5 ms   missed")
                                    ? "PASSED: every answer was right, but the target of 5 ms was missed"
                                    : "PASSED: every answer was right");
        }
        return new ObjectMapper()
                .readTree(outputDirectory.resolve("report.json").toFile());
    }

    private static void assertFigure(JsonNode report, String pointer, double expected) {
        assertThat(report.requiredAt(pointer).asDouble()).as(pointer).isCloseTo(expected, withinPercentage(0.2));
    }
}
