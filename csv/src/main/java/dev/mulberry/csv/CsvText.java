package dev.mulberry.csv;

/** Keeps user text in a written CSV file from being evaluated by a spreadsheet. */
public final class CsvText {
    private static final String FORMULA_PREFIXES = "=+-@\t\r";

    private CsvText() {}

    /** Prefixes {@code text} with an apostrophe if a spreadsheet would treat it as a formula. */
    public static String escapeFormula(String text) {
        return !text.isEmpty() && FORMULA_PREFIXES.indexOf(text.charAt(0)) >= 0 ? "'" + text : text;
    }
}
