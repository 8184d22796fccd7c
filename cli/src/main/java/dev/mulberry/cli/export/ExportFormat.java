package dev.mulberry.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.csv.CsvFile;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** The two encodings of an export. Both hold the same rows, each a map from column name to a number or a text. */
public enum ExportFormat {
    CSV {
        @Override
        String formatHeader(List<String> columns) {
            return String.join(",", columns) + "\r\n";
        }

        @Override
        RowWriter createWriter(List<String> columns) {
            return new CsvRowWriter(columns);
        }

        @Override
        void readRows(Path file, Predicate<ExportRow> handler) throws IOException {
            CsvFile.scanRows(
                    file,
                    List.of("shard", "event_id", "type", "format_version"),
                    row -> handler.test(new ExportRow(file, row.getLineNumber(), row::getText)));
        }
    },

    JSONL {
        @Override
        String formatHeader(List<String> columns) {
            return "";
        }

        @Override
        RowWriter createWriter(List<String> columns) {
            return new JsonRowWriter();
        }

        @Override
        void readRows(Path file, Predicate<ExportRow> handler) throws IOException {
            try (LineNumberReader reader =
                    new LineNumberReader(new InputStreamReader(Files.newInputStream(file), UTF_8))) {
                for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                    if (!line.isBlank() && !handleJsonRow(file, reader.getLineNumber(), line, handler)) {
                        return;
                    }
                }
            }
        }
    };

    private static final ObjectMapper JSON = new ObjectMapper();

    abstract String formatHeader(List<String> columns);

    abstract RowWriter createWriter(List<String> columns);

    String formatHistoryHeader() {
        return formatHeader(CsvRowWriter.HISTORY_COLUMNS);
    }

    RowWriter createHistoryWriter() {
        return createWriter(CsvRowWriter.HISTORY_COLUMNS);
    }

    /**
     * Passes rows to {@code handler} until it returns false, and adds the location to its
     * {@link IllegalArgumentException}.
     */
    abstract void readRows(Path file, Predicate<ExportRow> handler) throws IOException;

    public static ExportFormat ofFile(Path file) {
        String name = file.toString().toLowerCase(Locale.ROOT);
        if (!name.endsWith(".csv") && !name.endsWith(".jsonl")) {
            throw new IllegalArgumentException("the name of an export must end in .csv or .jsonl: " + file);
        }
        return name.endsWith(".csv") ? CSV : JSONL;
    }

    /** Calls {@link #readRows} of the file's format. */
    static void readFile(Path file, Predicate<ExportRow> handler) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException(file + " does not exist or is not a file");
        }
        if (Files.size(file) == 0) {
            throw new IllegalArgumentException(file + " is not an export: it is empty");
        }
        ofFile(file).readRows(file, handler);
    }

    private static boolean handleJsonRow(Path file, long lineNumber, String line, Predicate<ExportRow> handler) {
        try {
            Map<String, Object> values = Objects.requireNonNullElse(
                    JSON.readValue(line.getBytes(UTF_8), new TypeReference<Map<String, Object>>() {}), Map.of());
            return handler.test(new ExportRow(file, lineNumber, name -> Objects.toString(values.get(name), "")));
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    CsvFile.formatError(file, lineNumber, "the line is not a JSON object in UTF-8"), e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    CsvFile.formatError(file, lineNumber, String.valueOf(e.getMessage())), e);
        }
    }
}
