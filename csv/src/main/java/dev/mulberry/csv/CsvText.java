package dev.mulberry.csv;

import java.util.regex.Pattern;

/** Keeps user text in a written CSV file from being evaluated by a spreadsheet. */
public final class CsvText {
    /** The apostrophe is here to keep escaping reversible. The last four are the full-width forms of the first. */
    private static final String ESCAPED_CHARACTERS = "=+\\-@\\t\\r'\uFF1D\uFF0B\uFF0D\uFF20";

    /**
     * A spreadsheet that splits at another separator ignores the quotes of this file. It starts a cell after that
     * separator, and takes a quote there for its own.
     */
    private static final Pattern FORMULA_START = Pattern.compile("^(?=\\p{Zs}*+[" + ESCAPED_CHARACTERS + "])"
            + "|(?<=[;|\\t\\r\\n])(?=\\p{Zs}*+[\"" + ESCAPED_CHARACTERS + "])");

    private CsvText() {}

    /** Inserts an apostrophe wherever a spreadsheet could start a formula in {@code text}. */
    public static String escapeFormula(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            // Ids and times are most of an export, and need no search.
            if (index == 0 ? !Character.isLetterOrDigit(character) : isSeparator(character)) {
                return FORMULA_START.matcher(text).replaceAll("'");
            }
        }
        return text;
    }

    private static boolean isSeparator(char character) {
        return character == ';' || character == '|' || character < ' ';
    }
}
