package dev.mulberry.testbed.report;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import dev.mulberry.csv.CsvText;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.check.Fill;
import dev.mulberry.testbed.check.Outcomes;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Schedule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Writes {@code fills.csv}: the fills that traders received, in order of receipt. */
final class FillsFile {
    private static final List<String> COLUMNS = List.of(
            "fill_id",
            "site",
            "account",
            "request_id",
            "instrument",
            "side",
            "posting_account",
            "posting_request_id",
            "price",
            "quantity",
            "queued",
            "sent_us",
            "accepted_us",
            "confirmed_us");

    private FillsFile() {}

    static void writeFills(Schedule schedule, List<Fill> fills, Path file) throws IOException {
        Fill[] sortedFills = fills.toArray(Fill[]::new);
        Arrays.parallelSort(sortedFills, Comparator.comparingLong(Fill::getAcceptedNanos));
        try (CsvWriter writer =
                CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(file)) {
            writer.writeRecord(COLUMNS);
            for (Fill fill : sortedFills) {
                writer.writeRecord(formatFill(schedule, fill));
            }
        }
    }

    private static List<String> formatFill(Schedule schedule, Fill fill) {
        RequestTable requests = schedule.requests();
        Request order = requests.getRequest(fill.orderIndex);
        boolean isPostingKnown = fill.postingIndex >= 0;
        return List.of(
                fill.formatId(),
                Protocol.formatSite(order.site()),
                schedule.accounts().get(order.account()),
                Long.toString(order.requestId()),
                CsvText.escapeFormula(schedule.symbols().get(order.instrument())),
                order.terms().side().name(),
                isPostingKnown ? schedule.accounts().get(requests.getAccount(fill.postingIndex)) : "",
                isPostingKnown ? Long.toString(requests.getRequestId(fill.postingIndex)) : "",
                Prices.format(fill.price),
                Long.toString(fill.quantity),
                Boolean.toString(fill.isQueued()),
                formatMicros(order.timeNanos()),
                formatMicros(fill.getAcceptedNanos()),
                formatMicros(fill.getConfirmedNanos()));
    }

    private static String formatMicros(long nanos) {
        return nanos == Outcomes.NEVER ? "" : Long.toString(nanos / 1_000);
    }
}
