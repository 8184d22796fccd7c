package dev.mulberry.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Streams the data rows of a CSV file.
 *
 * <p>The header is the first row that names every required column, and it determines the field separator. Titles above
 * it, empty rows, code fences, rules, repeated headers, column order, letter case and a byte order mark make no
 * difference.
 */
public final class CsvFile {
    private static final char[] SEPARATORS = {',', ';', '\t', '|'};
    private static final int MAX_ROWS_ABOVE_HEADER = 100;
    private static final String SEPARATOR_HINT = "sep=";

    /** Matches an empty field, a Markdown code fence, a horizontal rule, or the row count that ends a query result. */
    private static final Predicate<String> IS_FORMATTING_FIELD = Pattern.compile(
                    "|(```|~~~).*|[-=+: ]{3,}|\\(\\d+ rows?( affected)?\\)")
            .asMatchPredicate();

    /** Finds a word in lower case, which a title has and an identifier seldom does. */
    private static final Predicate<String> HAS_LOWER_CASE_WORD =
            Pattern.compile("\\p{Ll}{3}").asPredicate();

    /** The normalized column names in file order, and where they were found. */
    record Header(char separator, long lineNumber, List<String> columns, List<String> ignoredColumns) {}

    private CsvFile() {}

    /**
     * Passes each data row of {@code file} to {@code handler}. Column names are in lower snake case. Any other column
     * is an error, because a misspelt optional column would otherwise read as absent.
     *
     * @throws IllegalArgumentException if the file is malformed or {@code handler} throws this exception; the message
     *     starts with the file name and line number
     */
    public static void readRows(
            Path file, List<String> requiredColumns, List<String> optionalColumns, Consumer<CsvRow> handler)
            throws IOException {
        var _ = readRows(file, requiredColumns, optionalColumns, List.of(), handler);
    }

    /**
     * Like the other overload, and also permits {@code ignoredColumns}. Those read as absent, even if they are optional
     * columns.
     *
     * @return a note for each row that was skipped as a title
     */
    public static List<String> readRows(
            Path file,
            List<String> requiredColumns,
            List<String> optionalColumns,
            List<String> ignoredColumns,
            Consumer<CsvRow> handler)
            throws IOException {
        List<String> ignoredNames =
                ignoredColumns.stream().map(CsvFile::normalizeColumn).toList();
        for (String column : requiredColumns) {
            if (ignoredNames.contains(column)) {
                throw new IllegalArgumentException("column " + column + " is required, and cannot be ignored");
            }
        }
        Header header = findHeader(file, requiredColumns, ignoredNames);
        requireKnownColumns(
                file,
                header,
                Stream.concat(requiredColumns.stream(), optionalColumns.stream().map(CsvFile::normalizeColumn))
                        .toList());
        AtomicBoolean hasLowerCaseKeys = new AtomicBoolean();
        Supplier<DecimalMarks> marks = readMarksLazily(file, header);
        readRecords(file, header, marks, row -> {
            row.requireValidEncoding();
            row.requireNamedValues();
            row.requireUnsplitNumbers();
            handler.accept(row);
            if (requiredColumns.size() == 1 && HAS_LOWER_CASE_WORD.test(row.getText(requiredColumns.getFirst()))) {
                hasLowerCaseKeys.set(true);
            }
            return true;
        });
        return checkRowsAboveHeader(file, header, marks, hasLowerCaseKeys.get(), requiredColumns.size(), handler);
    }

    /**
     * Sorting can move the header down, but leaves no empty row between it and the data above it. Returns a note for
     * each skipped row.
     */
    private static List<String> checkRowsAboveHeader(
            Path file,
            Header header,
            Supplier<DecimalMarks> marks,
            boolean hasLowerCaseKeys,
            int requiredColumnCount,
            Consumer<CsvRow> handler)
            throws IOException {
        try (CsvReader<CsvRecord> reader = openReader(file, header.separator())) {
            List<CsvRecord> records = reader.stream()
                    .takeWhile(record -> record.getStartingLineNumber() < header.lineNumber())
                    .filter(record -> !isFormatting(record, header))
                    .toList();
            List<String> notes = new ArrayList<>();
            for (int index = 0; index < records.size(); index++) {
                CsvRecord record = records.get(index);
                List<String> values = listValues(record, header);
                boolean adjoinsHeader = record.getStartingLineNumber() + records.size() - index == header.lineNumber();
                boolean mayBeData = values.size() > 1
                        || (values.size() == 1 && adjoinsHeader && !isTitle(values.getFirst(), hasLowerCaseKeys));
                if (mayBeData && isAccepted(record, header, marks, handler)) {
                    throw new IllegalArgumentException(formatError(
                            file,
                            record.getStartingLineNumber(),
                            "this row reads as data, but is above the header in line " + header.lineNumber()
                                    + "; move the header to the top, or delete the row if it is a title"));
                }
                if (!values.isEmpty() && !values.getFirst().startsWith(SEPARATOR_HINT)) {
                    notes.add(formatError(
                            file,
                            record.getStartingLineNumber(),
                            describeSkippedRow(values, header, requiredColumnCount)));
                }
            }
            return notes;
        }
    }

    /** Quotes only a single value that could be a complete data row. Any other row may hold a secret. */
    private static String describeSkippedRow(List<String> values, Header header, int requiredColumnCount) {
        String singleValueText = requiredColumnCount == 1 ? "'" + values.getFirst() + "'" : "a row of one value";
        return "skipped "
                + (values.size() == 1 ? singleValueText : "a row of " + values.size() + " values")
                + " as a title, because it is above the header in line " + header.lineNumber();
    }

    private static List<String> listValues(CsvRecord record, Header header) {
        return record.getFields().stream()
                .limit(header.columns().size())
                .map(CsvRow::stripField)
                .filter(field -> !field.isEmpty())
                .toList();
    }

    /** Returns whether {@code value} is Excel's separator hint, or text that is unlike the keys of the data rows. */
    private static boolean isTitle(String value, boolean hasLowerCaseKeys) {
        return value.startsWith(SEPARATOR_HINT) || (!hasLowerCaseKeys && HAS_LOWER_CASE_WORD.test(value));
    }

    private static boolean isAccepted(
            CsvRecord record, Header header, Supplier<DecimalMarks> marks, Consumer<CsvRow> handler) {
        try {
            handler.accept(new CsvRow(header, marks, record.getStartingLineNumber(), record.getFields()));
            return true;
        } catch (IllegalArgumentException e) {
            return false;
        }
    }

    /**
     * Like {@link #readRows} for a file that a program wrote: it ignores other columns, and stops when {@code handler}
     * returns false.
     */
    public static void scanRows(Path file, List<String> requiredColumns, Predicate<CsvRow> handler) throws IOException {
        Header header = findHeader(file, requiredColumns, List.of());
        readRecords(file, header, readMarksLazily(file, header), handler);
    }

    /**
     * Returns the name under which {@code file} has a required column: {@code column}, or else one of its
     * {@code aliases}. Without any of them it returns {@code column}, which a read then reports as missing.
     *
     * @throws IllegalArgumentException if the file has several of the aliases instead of {@code column}
     */
    public static String resolveColumn(Path file, String column, List<String> aliases, List<String> ignoredColumns)
            throws IOException {
        List<String> ignoredNames =
                ignoredColumns.stream().map(CsvFile::normalizeColumn).toList();
        Set<String> names = listHeaderCandidates(file, ignoredNames).stream()
                .flatMap(candidate -> candidate.columns().stream())
                .filter(name -> !ignoredNames.contains(name))
                .collect(Collectors.toSet());
        List<String> foundAliases = aliases.stream().filter(names::contains).toList();
        if (names.contains(column) || foundAliases.isEmpty()) {
            return column;
        }
        if (foundAliases.size() > 1) {
            throw new IllegalArgumentException(file + " has the columns " + String.join(" and ", foundAliases)
                    + ", and each could be the " + column + "; ignore or delete all but one");
        }
        return foundAliases.getFirst();
    }

    /** Most files have no ambiguous number, and need no second pass. */
    private static Supplier<DecimalMarks> readMarksLazily(Path file, Header header) {
        List<DecimalMarks> result = new ArrayList<>();
        return () -> {
            if (result.isEmpty()) {
                result.add(readMarks(file, header));
            }
            return result.getFirst();
        };
    }

    private static DecimalMarks readMarks(Path file, Header header) {
        DecimalMarks marks = new DecimalMarks(header.separator());
        try (CsvReader<CsvRecord> reader = openReader(file, header.separator())) {
            for (CsvRecord record : reader) {
                if (record.getStartingLineNumber() > header.lineNumber()) {
                    for (int index = 0; index < record.getFieldCount(); index++) {
                        marks.addField(index, CsvRow.stripField(record.getField(index)));
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return marks;
    }

    private static void readRecords(Path file, Header header, Supplier<DecimalMarks> marks, Predicate<CsvRow> handler)
            throws IOException {
        try (CsvReader<CsvRecord> reader = openReader(file, header.separator())) {
            for (CsvRecord record : reader) {
                if (record.getStartingLineNumber() > header.lineNumber()
                        && !isFormatting(record, header)
                        && !handleRecord(file, header, marks, record, handler)) {
                    return;
                }
            }
        } catch (CsvParseException e) {
            throw new IllegalArgumentException(
                    file + " is not valid CSV: "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                    e);
        }
    }

    private static boolean handleRecord(
            Path file, Header header, Supplier<DecimalMarks> marks, CsvRecord record, Predicate<CsvRow> handler) {
        try {
            return handler.test(new CsvRow(header, marks, record.getStartingLineNumber(), record.getFields()));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    formatError(file, record.getStartingLineNumber(), String.valueOf(e.getMessage())), e);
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

    private static Header findHeader(Path file, List<String> requiredColumns, List<String> ignoredColumns)
            throws IOException {
        List<String> fewestMissing = requiredColumns;
        for (Header candidate : listHeaderCandidates(file, ignoredColumns)) {
            List<String> missing = requiredColumns.stream()
                    .filter(column -> !candidate.columns().contains(column))
                    .toList();
            if (missing.isEmpty()) {
                requireDistinctColumns(file, candidate.columns());
                return candidate;
            }
            if (missing.size() < fewestMissing.size()) {
                fewestMissing = missing;
            }
        }
        throw new IllegalArgumentException(file + " has no header row with the columns "
                + String.join(",", requiredColumns) + "; missing: " + String.join(",", fewestMissing));
    }

    /** Returns the first rows of {@code file}, as read with each separator in turn. */
    private static List<Header> listHeaderCandidates(Path file, List<String> ignoredColumns) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException(file + " does not exist or is not a regular file");
        }
        List<Header> candidates = new ArrayList<>();
        for (char separator : SEPARATORS) {
            try (CsvReader<CsvRecord> reader = openReader(file, separator)) {
                Iterator<CsvRecord> records = reader.iterator();
                for (int row = 0; row <= MAX_ROWS_ABOVE_HEADER && records.hasNext(); row++) {
                    CsvRecord record = records.next();
                    List<String> columns = record.getFields().stream()
                            .map(CsvFile::normalizeColumn)
                            .toList();
                    candidates.add(new Header(separator, record.getStartingLineNumber(), columns, ignoredColumns));
                }
            } catch (CsvParseException e) {
                // Quoted fields parse only with the right separator, so the header is not in the rest of this reading.
            }
        }
        return candidates;
    }

    private static void requireKnownColumns(Path file, Header header, List<String> knownColumns) {
        List<String> unknownColumns = header.columns().stream()
                .filter(column -> !column.isEmpty()
                        && !knownColumns.contains(column)
                        && !header.ignoredColumns().contains(column))
                .toList();
        if (!unknownColumns.isEmpty()) {
            throw new IllegalArgumentException(formatError(
                    file,
                    header.lineNumber(),
                    "unknown column '" + String.join("', '", unknownColumns) + "'; the columns are "
                            + String.join(", ", knownColumns)));
        }
    }

    /**
     * Prefixes {@code message} with its location. It may quote a field, whose control characters must not reach a
     * terminal.
     */
    public static String formatError(Path file, long lineNumber, String message) {
        return file + " line " + lineNumber + ": " + message.replaceAll("\\p{Cc}", "<control character>");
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
                .allowUnclosedQuote(false)
                .trimWhitespacesAroundQuotes(true)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .ofCsvRecord(file);
    }
}
