package dev.mulberry.cli.base;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Rows with named columns, printed as aligned text or as JSON Lines. An empty string is a value that does not apply.
 */
public final class Table {
    private static final String COLUMN_GAP = "  ";

    private final List<String> columns;
    private final List<List<Object>> rows = new ArrayList<>();

    public Table(String... columns) {
        this.columns = List.of(columns);
    }

    /** Adds a row. A {@link RawValue} holds text that is JSON already. */
    public void addRow(Object... values) {
        if (values.length != columns.size()) {
            throw new IllegalArgumentException(values.length + " values for the columns " + columns);
        }
        rows.add(List.of(values));
    }

    public List<String> formatTextLines() {
        List<List<String>> cells = new ArrayList<>();
        cells.add(
                columns.stream().map(column -> column.toUpperCase(Locale.ROOT)).toList());
        rows.forEach(row -> cells.add(row.stream().map(Table::formatCell).toList()));
        String format = IntStream.range(0, columns.size())
                .map(column -> cells.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .mapToObj(width -> "%-" + width + "s")
                .collect(Collectors.joining(COLUMN_GAP));
        return cells.stream()
                .map(row -> format.formatted(row.toArray()).stripTrailing())
                .toList();
    }

    List<String> formatJsonLines() {
        JsonMapper mapper = JsonMapper.builder()
                .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
                .build();
        List<String> lines = new ArrayList<>();
        for (List<Object> row : rows) {
            Map<String, Object> object = new LinkedHashMap<>();
            IntStream.range(0, columns.size()).forEach(column -> object.put(columns.get(column), row.get(column)));
            object.values().removeIf(""::equals);
            try {
                lines.add(mapper.writeValueAsString(object));
            } catch (JsonProcessingException e) {
                throw new UncheckedIOException(e);
            }
        }
        return lines;
    }

    private static String formatCell(Object value) {
        return switch (value) {
            case RawValue json -> json.rawValue().toString();
            case BigDecimal decimal -> decimal.toPlainString();
            case List<?> list -> list.stream().map(Object::toString).collect(Collectors.joining("/"));
            default -> value.equals("") ? "-" : value.toString();
        };
    }
}
