package dev.mulberry.cli.export;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.writer.CsvWriter;
import dev.mulberry.engine.event.EventField;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/** The two encodings of an export. Both hold the same rows, each a map from column name to a number or a text. */
public enum ExportFormat {
    CSV {
        @Override
        void writeHeader(Writer output) throws IOException {
            output.write(String.join(",", COLUMNS) + "\r\n");
        }

        @Override
        void writeRows(Writer output, List<Map<String, Object>> rows) throws IOException {
            CsvWriter csv = CsvWriter.builder().build(output);
            for (Map<String, Object> row : rows) {
                csv.writeRecord(COLUMNS.stream()
                        .map(column -> formatCell(row.get(column)))
                        .toList());
            }
            csv.flush();
        }

        @Override
        Stream<ExportRow> parseRows(Path file) throws IOException {
            return CsvReader.builder().detectBomHeader(true).ofNamedCsvRecord(file).stream()
                    .map(row -> new ExportRow(
                            file,
                            row.getStartingLineNumber(),
                            name -> row.findField(name).orElse("")));
        }
    },

    JSONL {
        @Override
        void writeHeader(Writer output) {}

        @Override
        void writeRows(Writer output, List<Map<String, Object>> rows) throws IOException {
            for (Map<String, Object> row : rows) {
                output.write(JSON.writeValueAsString(row) + "\n");
            }
        }

        @Override
        @SuppressWarnings("StreamResourceLeak") // The caller closes the stream.
        Stream<ExportRow> parseRows(Path file) throws IOException {
            MutableLong lineNumber = new MutableLong();
            return Files.lines(file).mapMulti((line, rows) -> {
                lineNumber.increment();
                if (!line.isBlank()) {
                    rows.accept(parseJsonRow(file, lineNumber.get(), line));
                }
            });
        }
    };

    private static final List<String> COLUMNS = Stream.of(
                    List.of(
                            "shard",
                            "event_id",
                            "time",
                            "wall_time",
                            "type",
                            "instrument",
                            "account",
                            "posting_account"),
                    Stream.of(EventField.values())
                            .map(EventField::getExportName)
                            .toList(),
                    List.of("items"),
                    ShardRange.COLUMNS)
            .flatMap(List::stream)
            .toList();

    /**
     * A spreadsheet evaluates a cell that starts with one of these. The apostrophe is here to keep escaping reversible.
     */
    private static final String ESCAPED_PREFIXES = "=+-@\t\r'";

    private static final ObjectMapper JSON = new ObjectMapper();

    abstract void writeHeader(Writer output) throws IOException;

    abstract void writeRows(Writer output, List<Map<String, Object>> rows) throws IOException;

    abstract Stream<ExportRow> parseRows(Path file) throws IOException;

    public static ExportFormat ofFile(Path file) {
        String name = file.toString().toLowerCase(Locale.ROOT);
        if (!name.endsWith(".csv") && !name.endsWith(".jsonl")) {
            throw new IllegalArgumentException("the name of an export must end in .csv or .jsonl: " + file);
        }
        return name.endsWith(".csv") ? CSV : JSONL;
    }

    /** Passes the rows of {@code file} to {@code handler} until it returns false. */
    static void readRows(Path file, Predicate<ExportRow> handler) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException(file + " does not exist or is not a file");
        }
        try (Stream<ExportRow> rows = ofFile(file).parseRows(file)) {
            rows.takeWhile(handler).forEach(_ -> {});
        } catch (CsvParseException | UncheckedIOException e) {
            throw new IllegalArgumentException(file + " is truncated or is not an export: " + e.getMessage(), e);
        }
    }

    static Map<String, Object> parseObject(String json) throws JsonProcessingException {
        return Objects.requireNonNullElse(JSON.readValue(json, new TypeReference<Map<String, Object>>() {}), Map.of());
    }

    private static ExportRow parseJsonRow(Path file, long lineNumber, String line) {
        try {
            Map<String, Object> values = parseObject(line);
            return new ExportRow(file, lineNumber, name -> Objects.toString(values.get(name), ""));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(file + ":" + lineNumber + ": the line is not a JSON object", e);
        }
    }

    private static String formatCell(@Nullable Object value) {
        return switch (value) {
            case null -> "";
            case String text -> !text.isEmpty() && ESCAPED_PREFIXES.indexOf(text.charAt(0)) >= 0 ? "'" + text : text;
            case Number number -> number.toString();
            default -> JSON.valueToTree(value).toString();
        };
    }
}
