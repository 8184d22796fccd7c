package dev.mulberry.csv;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One data row. Each getter throws {@link IllegalArgumentException} naming the column and the invalid value. */
public final class CsvRow {
    /** Three zeros after the mark are excluded, because {@code 1.000} may mean one thousand. */
    private static final Pattern INTEGER = Pattern.compile("([+-]?\\d{1,18})([.,]0{1,2})?");

    private static final Pattern SCIENTIFIC_NOTATION = Pattern.compile("[+-]?\\d([.,]\\d+)?[eE]\\+?(0?\\d|1[0-7])");

    /** Programs shorten round numbers so. A spreadsheet's formats round to three digits, or from 1E+11 on to six. */
    private static final Pattern ROUND_NUMBER = Pattern.compile("[+-]?\\d([.,][1-9])?[eE]\\+?(0?\\d|10)");

    private static final Pattern DECIMAL_COMMA = Pattern.compile("[+-]?(\\d+|[\\d.]+\\.\\d{3}),\\d+([eE][+-]?\\d+)?");
    private static final Pattern THOUSANDS_COMMA = Pattern.compile("[+-]?[1-9]\\d{0,2},\\d{3}");

    private final CsvFile.Header header;
    private final long lineNumber;
    private final List<String> fields;
    private final boolean redactsValues;

    CsvRow(CsvFile.Header header, long lineNumber, List<String> fields) {
        this(header, lineNumber, fields, /* redactsValues= */ false);
    }

    private CsvRow(CsvFile.Header header, long lineNumber, List<String> fields, boolean redactsValues) {
        for (int index = header.columns().size(); index < fields.size(); index++) {
            if (!fields.get(index).isBlank()) {
                throw new IllegalArgumentException("the row has " + fields.size() + " fields but the header has "
                        + header.columns().size() + "; quote any value that contains '" + header.separator() + "'");
            }
        }
        this.header = header;
        this.lineNumber = lineNumber;
        this.fields = fields;
        this.redactsValues = redactsValues;
    }

    /**
     * Returns this row with getters whose errors omit the value. A missing field or separator moves a secret to another
     * column.
     */
    public CsvRow withRedactedErrors() {
        return new CsvRow(header, lineNumber, fields, /* redactsValues= */ true);
    }

    public long getLineNumber() {
        return lineNumber;
    }

    /** Returns the value without surrounding white space, or the empty string if the row or file lacks the column. */
    public String getText(String column) {
        int index =
                header.ignoredColumns().contains(column) ? -1 : header.columns().indexOf(column);
        return index < 0 || index >= fields.size() ? "" : stripField(fields.get(index));
    }

    public boolean hasValue(String column) {
        return !getText(column).isEmpty();
    }

    public String getRequiredText(String column) {
        String text = getText(column);
        if (text.isEmpty()) {
            throw new IllegalArgumentException(column + " is empty");
        }
        return text;
    }

    public long getLong(String column) {
        String text = getRequiredText(column);
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException _) {
            if (SCIENTIFIC_NOTATION.matcher(text).matches()) {
                return parseScientificInteger(column, text);
            }
            if (DigitGroups.isAmbiguous(text) && !(text.contains(",") && usesThousandsComma())) {
                throw new IllegalArgumentException(column + " '" + text + "' is ambiguous, because its mark may be a"
                        + " decimal separator; write the integer without it, such as "
                        + DigitGroups.removeSeparators(text));
            }
            Matcher matcher = INTEGER.matcher(DigitGroups.removeSeparators(text));
            if (matcher.matches()) {
                return Long.parseLong(matcher.group(1));
            }
            throw new IllegalArgumentException(
                    describeField(column) + " is not a 64-bit integer; write a whole number such as 5000000");
        }
    }

    public long getLong(String column, long defaultValue) {
        return hasValue(column) ? getLong(column) : defaultValue;
    }

    /** Accepts a decimal comma wherever it cannot be a thousands separator, and in any semicolon-separated file. */
    public BigDecimal getDecimal(String column) {
        return parseDecimal(column, getRequiredText(column));
    }

    /** Like {@link #getDecimal}, and accepts a percent sign after the number, which it leaves unscaled. */
    public BigDecimal getPercentage(String column) {
        return parseDecimal(column, getRequiredText(column).replaceFirst("\\h*%$", ""));
    }

    private BigDecimal parseDecimal(String column, String text) {
        if (header.separator() != ';' && THOUSANDS_COMMA.matcher(text).matches()) {
            throw new IllegalArgumentException(describeField(column) + " is ambiguous; write " + text.replace(',', '.')
                    + " or " + text.replace(",", ""));
        }
        try {
            String ungroupedText = DigitGroups.isAmbiguous(text) ? text : DigitGroups.removeSeparators(text);
            return new BigDecimal(ungroupedText.replace(',', '.'));
        } catch (NumberFormatException _) {
            throw new IllegalArgumentException(describeField(column) + " is not a decimal number such as 99.875");
        }
    }

    /** Returns the element of {@code choices} whose {@code toString()} equals the value, ignoring case. */
    public <T> T getChoice(String column, List<T> choices) {
        String text = getRequiredText(column);
        for (T choice : choices) {
            if (choice.toString().equalsIgnoreCase(text)) {
                return choice;
            }
        }
        throw new IllegalArgumentException(describeField(column) + " is not one of " + choices);
    }

    void requireNamedValues() {
        for (int index = 0; index < Math.min(fields.size(), header.columns().size()); index++) {
            if (header.columns().get(index).isEmpty()
                    && !stripField(fields.get(index)).isEmpty()) {
                throw new IllegalArgumentException("field " + (index + 1) + " has a value, but its column has no name");
            }
        }
    }

    /** An unquoted 500,000 is two fields, and moves the later values to other columns. */
    void requireUnsplitNumbers() {
        for (int index = 1; header.separator() == ',' && index < fields.size(); index++) {
            if (fields.size() > header.columns().size() || fields.get(index).startsWith("0")) {
                String number = stripField(fields.get(index - 1) + "," + fields.get(index));
                if (THOUSANDS_COMMA.matcher(number).matches()) {
                    throw new IllegalArgumentException(
                            "'" + number
                                    + "' may be one number or two fields; quote a number that has thousands separators, write none with leading zeros, and no more fields than the header has");
                }
            }
        }
    }

    static String stripField(String field) {
        return field.replace('\u00a0', ' ').strip();
    }

    private String describeField(String column) {
        return redactsValues ? column : column + " '" + getText(column) + "'";
    }

    /** Locales with a decimal comma separate fields otherwise, or show that comma in another field of the row. */
    private boolean usesThousandsComma() {
        return header.separator() == ','
                && fields.stream()
                        .map(CsvRow::stripField)
                        .noneMatch(field -> DECIMAL_COMMA.matcher(field).matches() && !DigitGroups.isAmbiguous(field));
    }

    /** A spreadsheet rounds 123456789012 to 1.23457E+11, so every digit must be present unless the number is round. */
    private static long parseScientificInteger(String column, String text) {
        BigDecimal value = new BigDecimal(text.replace(',', '.'));
        if ((value.scale() < 0 && !ROUND_NUMBER.matcher(text).matches())
                || value.stripTrailingZeros().scale() > 0) {
            throw new IllegalArgumentException(column + " '" + text
                    + "' is rounded or fractional; format the column as a number, so that all digits are saved");
        }
        return value.longValueExact();
    }
}
