package dev.mulberry.cli.export;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Turns events into export rows. Names never change, so a row depends only on its event.
 *
 * @param symbols indexed by instrument id
 * @param accountNames indexed by account id; empty unless an operator exports
 */
public record RowFormatter(List<String> symbols, List<String> accountNames) {
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final JsonFactory JSON = new JsonFactory();

    /** An event names an instrument or account that is newer than this formatter's lists. */
    public static final class UnknownIdException extends IllegalStateException {
        private static final long serialVersionUID = 1L;

        UnknownIdException(String column, long id) {
            super("this node does not know " + column + " " + id + " yet; try again");
        }
    }

    /**
     * Formats times with a fixed width, which makes the order of the texts that of the times. Confined to one thread.
     */
    static final class TimeFormatter {
        private long second = Long.MIN_VALUE;
        private String secondText = "";

        String formatTime(long epochNanos) {
            if (second != Math.floorDiv(epochNanos, NANOS_PER_SECOND)) {
                second = Math.floorDiv(epochNanos, NANOS_PER_SECOND);
                secondText = Instant.ofEpochSecond(second).toString().replace('Z', '.');
            }
            String paddedNanos = Long.toString(NANOS_PER_SECOND + Math.floorMod(epochNanos, NANOS_PER_SECOND));
            return secondText + paddedNanos.substring(1) + "Z";
        }
    }

    String formatEvents(List<HistoryPage.Event> events, RowWriter writer) throws IOException {
        TimeFormatter times = new TimeFormatter();
        TimeFormatter wallTimes = new TimeFormatter();
        BiConsumer<String, Object> row = writer::putValue;
        String objects = events.stream().map(HistoryPage.Event::fieldsJson).collect(Collectors.joining());
        try (JsonParser parser = JSON.createParser(objects.getBytes(StandardCharsets.UTF_8))) {
            for (HistoryPage.Event event : events) {
                row.accept("shard", event.eventId().shard());
                row.accept("event_id", event.eventId().toString());
                row.accept("time", times.formatTime(event.timestamp()));
                row.accept("type", event.type());
                parser.nextToken();
                addFields(row, parser, wallTimes);
                writer.endRow();
            }
        }
        return writer.finishText();
    }

    /** Adds the members of the object that {@code parser} has just entered. */
    private void addFields(BiConsumer<String, Object> row, JsonParser parser, TimeFormatter wallTimes)
            throws IOException {
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            JsonToken token = parser.nextToken();
            if (token == JsonToken.START_ARRAY) {
                List<Map<String, Object>> items = new ArrayList<>();
                while (parser.nextToken() == JsonToken.START_OBJECT) {
                    items.add(new LinkedHashMap<>());
                    addFields(items.getLast()::put, parser, wallTimes);
                }
                row.accept(name, items);
            } else if (token == JsonToken.VALUE_NUMBER_INT) {
                addNumber(row, name, parser.getLongValue(), wallTimes);
            } else {
                row.accept(name, parser.getText());
            }
        }
    }

    private void addNumber(BiConsumer<String, Object> row, String name, long number, TimeFormatter wallTimes) {
        switch (name) {
            case "wall_nanos" -> row.accept("wall_time", wallTimes.formatTime(number));
            case "price", "limit_price", "best_price" -> row.accept(name, Prices.format(number));
            case "site", "posting_site" ->
                row.accept(name, number < Protocol.MAX_SITE_COUNT ? Protocol.formatSite((int) number) : "");
            case "instrument_id" -> addNamedId(row, "instrument", name, number, symbols);
            case "account_id" -> addNamedId(row, "account", name, number, accountNames);
            case "posting_account_id" -> addNamedId(row, "posting_account", name, number, accountNames);
            default -> row.accept(name, number);
        }
    }

    private static void addNamedId(
            BiConsumer<String, Object> row, String column, String idColumn, long id, List<String> names) {
        if (id >= names.size() && (!names.isEmpty() || column.equals("instrument"))) {
            throw new UnknownIdException(column, id);
        }
        if (id >= 0 && !names.isEmpty()) {
            row.accept(column, names.get((int) id));
        }
        row.accept(idColumn, id);
    }
}
