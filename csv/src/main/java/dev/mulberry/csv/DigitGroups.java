package dev.mulberry.csv;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes the thousands separators of all common locales. */
final class DigitGroups {
    private static final Pattern GROUPED_NUMBER =
            Pattern.compile("(?<integer>[+-]?[1-9]\\d{0,2}(?<mark>[,.' \u2019])(\\d{3}(\\k<mark>\\d{3})*"
                    // India groups the higher digits in pairs.
                    + "|(?<=^[+-]?\\d{1,2},)(\\d\\d,)+\\d{3}))"
                    + "(?<fraction>(?!\\k<mark>)[.,]\\d+)?");
    private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");

    private DigitGroups() {}

    /** Returns whether the only mark in {@code text} can be a thousands separator or a decimal separator. */
    static boolean isAmbiguous(String text) {
        return AMBIGUOUS_NUMBER.matcher(text).matches();
    }

    /** Returns {@code text} without thousands separators, or unchanged unless all of its groups are well formed. */
    static String removeSeparators(String text) {
        Matcher matcher = GROUPED_NUMBER.matcher(text);
        return matcher.matches()
                ? matcher.group("integer").replace(matcher.group("mark"), "") + text.substring(matcher.end("integer"))
                : text;
    }
}
