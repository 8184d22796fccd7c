package dev.mulberry.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Streams the data rows of a CSV file.
 *
 * <p>The header is the first row that names every required column, and it determines the field separator. Rows above
 * it, empty rows, code fences, rules, repeated headers, unknown columns, column order, letter case and a byte order mark make no difference.
 */
public final class CsvFile {
    private static final char[] SEPARATORS = {',', ';', '\t', '|'};
    private static final int MAX_ROWS_ABOVE_HEADER = 100;

    /** Matches an empty field, a Markdown code fence, a horizontal rule, or the row count that ends a query result. */
    private static final Predicate<String> IS_FORMATTING_FIELD = Pattern.compile(
                    "|(```|~~~).*|[-=+: ]{3,}|\\(\\d+ rows?( affected)?\\)")
            .asMatchPredicate();

    /** The normalized column names in file order, and where they were found. */
    record Header(char separator, long lineNumber, List<String> columns) {}

    private CsvFile() {}

    /**
     * Passes each data row of {@code file} to {@code handler}.
     *
     * @param requiredColumns column names in lower snake case
     * @throws IllegalArgumentException if the file is malformed or {@code handler} throws this exception; the message
     *     starts with the file name and line number
     */
    public static void readRows(Path file, List<String> requiredColumns, Consumer<CsvRow> handler) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException(file + " does not exist or is not a regular file");
        }
        try {
            Header header = findHeader(file, requiredColumns);
            try (CsvReader<CsvRecord> reader = openReader(file, header.separator())) {
                for (CsvRecord record : reader) {
                    if (record.getStartingLineNumber() > header.lineNumber()) {
                        handleRecord(file, header, record, handler);
                    }
                }
            }
        } catch (CsvParseException e) {
            throw new IllegalArgumentException(file + " is not valid CSV: " + e.getMessage(), e);
        }
    }

    private static void handleRecord(Path file, Header header, CsvRecord record, Consumer<CsvRow> handler) {
        if (isFormatting(record, header)) {
            return;
        }
        try {
            handler.accept(new CsvRow(header, record.getFields()));
        } catch (IllegalArgumentException e) {
            // The message quotes a field, whose control characters must not reach a terminal.
            String message = String.valueOf(e.getMessage()).replaceAll("\\p{Cc}", "<control character>");
            throw new IllegalArgumentException(file + " line " + record.getStartingLineNumber() + ": " + message, e);
        }
    }

    /** In a file of one column such a row would otherwise be a valid value. */
    private static boolean isFormatting(CsvRecord record, Header header) {
        List<String> fields = record.getFields();
        return fields.stream().map(CsvRow::stripField).allMatch(IS_FORMATTING_FIELD)
                || (fields.size() == header.columns().size()
                        && IntStream.range(0, fields.size())
                                .allMatch(index -> normalizeColumn(fields.get(index))
                                        .equals(header.columns().get(index))));
    }

    private static Header findHeader(Path file, List<String> requiredColumns) throws IOException {
        List<String> fewestMissing = requiredColumns;
        for (char separator : SEPARATORS) {
            try (CsvReader<CsvRecord> reader = openReader(file, separator)) {
                Iterator<CsvRecord> records = reader.iterator();
                for (int row = 0; row <= MAX_ROWS_ABOVE_HEADER && records.hasNext(); row++) {
                    CsvRecord record = records.next();
                    List<String> columns = record.getFields().stream()
                            .map(CsvFile::normalizeColumn)
                            .toList();
                    List<String> missing = requiredColumns.stream()
                            .filter(column -> !columns.contains(column))
                            .toList();
                    if (missing.isEmpty()) {
                        requireDistinctColumns(file, columns);
                        return new Header(separator, record.getStartingLineNumber(), columns);
                    }
                    if (missing.size() < fewestMissing.size()) {
                        fewestMissing = missing;
                    }
                }
            } catch (CsvParseException e) {
                // Quoted fields parse only with the right separator, so the header is not in this reading.
            }
        }
        throw new IllegalArgumentException(file + " has no header row with the columns "
                + String.join(",", requiredColumns) + "; missing: " + String.join(",", fewestMissing));
    }

    private static void requireDistinctColumns(Path file, List<String> columns) {
        for (String column : columns) {
            if (!column.isEmpty() && columns.indexOf(column) != columns.lastIndexOf(column)) {
                throw new IllegalArgumentException(file + " has more than one column named " + column);
            }
        }
    }

    private static String normalizeColumn(String name) {
        return CsvRow.stripField(name).toLowerCase(Locale.ROOT).replaceAll("[\\s-]+", "_");
    }

    private static CsvReader<CsvRecord> openReader(Path file, char separator) throws IOException {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .detectBomHeader(true)
                .trimWhitespacesAroundQuotes(true)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .ofCsvRecord(file);
    }
}
