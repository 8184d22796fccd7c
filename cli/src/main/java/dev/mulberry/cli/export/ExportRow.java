package dev.mulberry.cli.export;

import dev.mulberry.csv.CsvFile;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * One row read from an export.
 *
 * @param valueByColumn gives an empty string for a column that the row lacks
 */
record ExportRow(Path file, long lineNumber, UnaryOperator<String> valueByColumn) {
    String getText(String column) {
        return valueByColumn.apply(column);
    }

    long getNumber(String column) {
        return parseValue(column, "an integer", Long::parseLong);
    }

    <T> T parseValue(String column, String expectation, Function<String, T> parser) {
        try {
            return parser.apply(getText(column));
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new IllegalArgumentException(
                    column + " must be " + expectation + ", not '" + getText(column)
                            + "'; use the export as it was written, because a spreadsheet rounds ids and reformats times",
                    e);
        }
    }

    /** Prefixes {@code message} with this row's location. */
    String formatMessage(String message) {
        return CsvFile.formatError(file, lineNumber, message);
    }
}
