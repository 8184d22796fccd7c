package dev.mulberry.csv;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One data row. Each getter throws {@link IllegalArgumentException} naming the column and the invalid value. */
public final class CsvRow {
    /** Three zeros after the mark are excluded, because {@code 1.000} may mean one thousand. */
    private static final Pattern INTEGER = Pattern.compile("([+-]?\\d{1,18})([.,](0{1,2}|0{4,}))?");

    private static final Pattern SCIENTIFIC_NOTATION = Pattern.compile("[+-]?\\d([.,]\\d+)?[eE]\\+?(0?\\d|1[0-7])");

    /**
     * Programs shorten round numbers so, and Java prints a double with an unsigned exponent and all its digits. A
     * spreadsheet's formats round to three digits, or from 1E+11 on to six.
     */
    private static final Pattern EXACT_NOTATION =
            Pattern.compile("[+-]?\\d(([.,]\\d)?[eE]\\+(0?\\d|10)|([.,]\\d+)?[eE][1-9]\\d?)");

    private static final Pattern THOUSANDS_COMMA = Pattern.compile("[+-]?[1-9]\\d{0,2},\\d{3}");
    private static final Pattern LONG_FRACTION = Pattern.compile("[+-]?\\d+[.,]\\d{5,}");
    private static final Pattern SPACE = Pattern.compile("\\p{Zs}");

    /** Text that is copied from a page or a document often has zero-width characters at its ends. */
    private static final Pattern PADDING = Pattern.compile("^[\\s\\p{Cf}]+|(?<![\\s\\p{Cf}])[\\s\\p{Cf}]+$");

    /** A double is printed with 15 to 17 digits, of which the last few can be the error of binary arithmetic. */
    private static final int MIN_DOUBLE_DIGITS = 15;

    private static final MathContext RELIABLE_DOUBLE_DIGITS = new MathContext(13);
    private static final int MAX_INTENDED_DIGITS = 11;

    private final CsvFile.Header header;
    private final Supplier<DecimalMarks> marks;
    private final long lineNumber;
    private final List<String> fields;
    private final boolean redactsValues;

    /** {@code marks} is called only for an ambiguous number. */
    CsvRow(CsvFile.Header header, Supplier<DecimalMarks> marks, long lineNumber, List<String> fields) {
        this(header, marks, lineNumber, fields, /* redactsValues= */ false);
    }

    private CsvRow(
            CsvFile.Header header,
            Supplier<DecimalMarks> marks,
            long lineNumber,
            List<String> fields,
            boolean redactsValues) {
        for (int index = header.columns().size(); index < fields.size(); index++) {
            if (!fields.get(index).isBlank()) {
                throw new IllegalArgumentException("the row has " + fields.size() + " fields but the header has "
                        + header.columns().size() + "; quote any value that contains '" + header.separator() + "'");
            }
        }
        this.header = header;
        this.marks = marks;
        this.lineNumber = lineNumber;
        this.fields = fields;
        this.redactsValues = redactsValues;
    }

    /**
     * Returns this row with getters whose errors omit the value. A missing field or separator moves a secret to another
     * column.
     */
    public CsvRow withRedactedErrors() {
        return new CsvRow(header, marks, lineNumber, fields, /* redactsValues= */ true);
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
            Matcher matcher = INTEGER.matcher(removeRoundingError(DigitGroups.removeSeparators(text)));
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

    /** Accepts a decimal point or comma. Where that could be a thousands separator, the rest of the file decides. */
    public BigDecimal getDecimal(String column) {
        return parseDecimal(column, getRequiredText(column));
    }

    /** Like {@link #getDecimal}, and accepts a percent sign after the number, which it leaves unscaled. */
    public BigDecimal getPercentage(String column) {
        return parseDecimal(column, removePercentSign(getRequiredText(column)));
    }

    private BigDecimal parseDecimal(String column, String text) {
        boolean keepsMark = DigitGroups.isAmbiguous(text) && resolveMark(column, text) == DecimalMarks.Role.DECIMAL;
        try {
            String ungroupedText = keepsMark ? text : DigitGroups.removeSeparators(text);
            return new BigDecimal(removeRoundingError(ungroupedText).replace(',', '.'));
        } catch (NumberFormatException _) {
            throw new IllegalArgumentException(describeField(column) + " is not a decimal number such as 99.875");
        }
    }

    private DecimalMarks.Role resolveMark(String column, String text) {
        char mark = text.contains(",") ? ',' : '.';
        return marks.get()
                .findRole(header.columns().indexOf(column), mark)
                .orElseThrow(
                        () -> new IllegalArgumentException(describeField(column) + " is ambiguous, because '" + mark
                                + "' may be a decimal or a thousands separator in this file; write " + text + "0 or "
                                + DigitGroups.removeSeparators(text)));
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

    /** The reader replaces bytes that are not UTF-8. An ignored column may have them. */
    void requireValidEncoding() {
        for (String column : header.columns()) {
            if (getText(column).indexOf('\uFFFD') >= 0) {
                throw new IllegalArgumentException(column + " has a character that is not valid UTF-8, as in a file"
                        + " with the encoding Windows-1252; save the file as UTF-8, which Excel calls CSV UTF-8");
            }
        }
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
        for (int index = 0; index < field.length(); index++) {
            if (field.charAt(index) > Byte.MAX_VALUE) {
                return PADDING.matcher(SPACE.matcher(field).replaceAll(" ").strip())
                        .replaceAll("");
            }
        }
        return field.strip();
    }

    static String removePercentSign(String text) {
        return text.endsWith("%") ? text.substring(0, text.length() - 1).strip() : text;
    }

    /** Returns 98.2 for 98.19999999999999, and any text that is not such a number unchanged. */
    private static String removeRoundingError(String text) {
        if (!LONG_FRACTION.matcher(text).matches()) {
            return text;
        }
        BigDecimal value = new BigDecimal(text.replace(',', '.')).stripTrailingZeros();
        BigDecimal rounded = value.round(RELIABLE_DOUBLE_DIGITS).stripTrailingZeros();
        return value.precision() >= MIN_DOUBLE_DIGITS && rounded.precision() <= MAX_INTENDED_DIGITS
                ? rounded.toPlainString()
                : text;
    }

    private String describeField(String column) {
        return redactsValues ? column : column + " '" + getText(column) + "'";
    }

    /** Locales with a decimal comma separate fields otherwise, or show that comma in another field. */
    private boolean usesThousandsComma() {
        return header.separator() == ',' && !marks.get().suggestsDecimalMark(',');
    }

    /** A spreadsheet rounds 123456789012 to 1.23457E+11, so every digit must be present unless the number is round. */
    private static long parseScientificInteger(String column, String text) {
        BigDecimal value = new BigDecimal(text.replace(',', '.'));
        if ((value.scale() < 0 && !EXACT_NOTATION.matcher(text).matches())
                || value.stripTrailingZeros().scale() > 0) {
            throw new IllegalArgumentException(column + " '" + text
                    + "' is rounded or fractional; format the column as a number, so that all digits are saved");
        }
        return value.longValueExact();
    }
}
