package dev.mulberry.cli.export;

import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * Turns events into export rows. Names never change, so a row depends only on its event.
 *
 * @param symbols indexed by instrument id
 * @param accountNames indexed by account id; empty unless an operator exports
 */
public record RowFormatter(List<String> symbols, List<String> accountNames) {
    /** A fixed width makes the order of the texts that of the times. */
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(9).toFormatter(Locale.ROOT);

    static String formatTime(long epochNanos) {
        return TIME_FORMAT.format(Instant.EPOCH.plusNanos(epochNanos));
    }

    Map<String, Object> formatEvent(HistoryPage.Event event) throws IOException {
        Map<String, Object> row = new LinkedHashMap<>();
        row.put("shard", event.eventId().shard());
        row.put("event_id", event.eventId().toString());
        row.put("time", formatTime(event.timestamp()));
        row.put("type", event.type());
        ExportFormat.parseObject(event.fieldsJson()).forEach((name, value) -> addField(row, name, value));
        return row;
    }

    private void addField(Map<String, Object> row, String name, Object value) {
        switch (value) {
            case Number number -> addNumber(row, name, number.longValue());
            case List<?> items ->
                row.put(
                        name,
                        items.stream().map(item -> formatItem((Map<?, ?>) item)).toList());
            default -> row.put(name, value);
        }
    }

    private Map<String, Object> formatItem(Map<?, ?> fields) {
        Map<String, Object> item = new LinkedHashMap<>();
        fields.forEach((name, value) -> addField(item, String.valueOf(name), Objects.requireNonNull(value)));
        return item;
    }

    private void addNumber(Map<String, Object> row, String name, long number) {
        switch (name) {
            case "wall_nanos" -> row.put("wall_time", formatTime(number));
            case "price" -> row.put(name, Prices.format(number));
            case "site", "posting_site" ->
                row.put(name, number < Protocol.MAX_SITE_COUNT ? Protocol.formatSite((int) number) : "");
            case "instrument_id" -> addNamedId(row, "instrument", number, symbols);
            case "account_id" -> addNamedId(row, "account", number, accountNames);
            case "posting_account_id" -> addNamedId(row, "posting_account", number, accountNames);
            default -> row.put(name, number);
        }
    }

    private static void addNamedId(Map<String, Object> row, String column, long id, List<String> names) {
        if (id >= names.size() && !names.isEmpty()) {
            throw new IllegalStateException("this node does not know " + column + " " + id + " yet; try again");
        }
        if (id >= 0 && !names.isEmpty()) {
            row.put(column, names.get((int) id));
        }
        row.put(column + "_id", id);
    }
}
