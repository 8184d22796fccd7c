package dev.mulberry.csv;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the unambiguous numbers of one file show about its points and commas, which decides one such as 1.480. */
final class DecimalMarks {
    /** What a mark is in an ambiguous number. */
    enum Role {
        DECIMAL,
        THOUSANDS
    }

    private static final Pattern FRACTION = Pattern.compile("[+-]?\\d+([.,])\\d+([eE][+-]?\\d+)?");

    private record Usage(int columnIndex, char mark, Role role) {}

    private final char fieldSeparator;
    private final Set<Usage> usages = new HashSet<>();

    DecimalMarks(char fieldSeparator) {
        this.fieldSeparator = fieldSeparator;
    }

    void addField(int columnIndex, String field) {
        String text = CsvRow.removePercentSign(field);
        if (DigitGroups.isAmbiguous(text)) {
            return;
        }
        String ungroupedText = DigitGroups.removeSeparators(text);
        Matcher fraction = FRACTION.matcher(ungroupedText);
        if (fraction.matches()) {
            usages.add(new Usage(columnIndex, fraction.group(1).charAt(0), Role.DECIMAL));
        }
        for (char mark : new char[] {'.', ','}) {
            if (text.indexOf(mark) >= 0 && ungroupedText.indexOf(mark) < 0) {
                usages.add(new Usage(columnIndex, mark, Role.THOUSANDS));
            }
        }
    }

    /**
     * Returns the role of {@code mark} in a column, or nothing if the file leaves it in doubt. Only the column itself
     * can show a thousands separator, because a mistake there multiplies a value by 1,000.
     */
    Optional<Role> findRole(int columnIndex, char mark) {
        char otherMark = mark == '.' ? ',' : '.';
        boolean isGrouping = usages.contains(new Usage(columnIndex, mark, Role.THOUSANDS));
        if (usages.contains(new Usage(columnIndex, mark, Role.DECIMAL))) {
            boolean isContradicted = isGrouping || usages.contains(new Usage(columnIndex, otherMark, Role.DECIMAL));
            return isContradicted ? Optional.empty() : Optional.of(Role.DECIMAL);
        }
        if (suggestsDecimalMark(otherMark)) {
            return isGrouping && !suggestsDecimalMark(mark) ? Optional.of(Role.THOUSANDS) : Optional.empty();
        }
        // Spreadsheets separate fields with semicolons where the decimal separator is the comma.
        boolean isDecimal = suggestsDecimalMark(mark) || mark == (fieldSeparator == ';' ? ',' : '.');
        return isDecimal ? Optional.of(Role.DECIMAL) : Optional.empty();
    }

    /** Returns whether a number has {@code mark} as its decimal separator, or the other mark between its thousands. */
    boolean suggestsDecimalMark(char mark) {
        return usages.stream().anyMatch(usage -> (usage.mark() == mark) == (usage.role() == Role.DECIMAL));
    }
}
