package dev.mulberry.cli.export;

import com.fasterxml.jackson.databind.ObjectMapper;
import de.siegmar.fastcsv.writer.CsvWriter;
import dev.mulberry.csv.CsvText;
import dev.mulberry.engine.event.EventField;
import java.io.IOException;
import java.io.StringWriter;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes rows as CSV records with a fixed set of columns. */
final class CsvRowWriter implements RowWriter {
    /** The columns of releases 0.4.0 to 0.6.0, with which a followed file of theirs continues. */
    static final List<String> EARLIER_HISTORY_COLUMNS = Stream.of(
                    List.of(
                            "shard",
                            "event_id",
                            "time",
                            "wall_time",
                            "type",
                            "instrument",
                            "account",
                            "posting_account"),
                    EnumSet.range(EventField.ACCOUNT_ID, EventField.INDEX_C).stream()
                            .map(EventField::getExportName)
                            .toList(),
                    List.of("items"),
                    ShardRange.COLUMNS)
            .flatMap(List::stream)
            .toList();

    static final List<String> HISTORY_COLUMNS = Stream.concat(
                    EARLIER_HISTORY_COLUMNS.stream(),
                    Stream.of(
                            "limit_price",
                            "order_quantity",
                            "time_in_force",
                            "quota_wait_millis",
                            "price_protection_bps",
                            "client_order_id",
                            "client_account",
                            "parties",
                            "best_price",
                            "pass_over_cause",
                            "fill_id",
                            "note"))
            .toList();

    private static final ObjectMapper JSON = new ObjectMapper();

    private final StringWriter text = new StringWriter();
    private final CsvWriter csv = CsvWriter.builder().build(text);
    private final Map<String, Integer> indexesByColumn;
    private final @Nullable Object[] values;
    private final @Nullable String[] cells;

    CsvRowWriter(List<String> columns) {
        indexesByColumn = columns.stream().collect(Collectors.toMap(String::intern, columns::indexOf));
        values = new Object[columns.size()];
        cells = new String[columns.size()];
    }

    @Override
    public void putValue(String column, Object value) {
        Integer index = indexesByColumn.get(column);
        if (index != null) {
            values[index] = value;
        }
    }

    @Override
    public void endRow() throws IOException {
        for (int index = 0; index < cells.length; index++) {
            Object value = values[index];
            cells[index] = value == null ? null : formatCell(value);
            values[index] = null;
        }
        csv.writeRecord(cells);
    }

    @Override
    public String finishText() throws IOException {
        csv.flush();
        return text.toString();
    }

    private static String formatCell(Object value) throws IOException {
        if (value instanceof String cell) {
            return CsvText.escapeFormula(cell);
        }
        return value instanceof Number ? value.toString() : JSON.writeValueAsString(value);
    }
}
