package dev.mulberry.node.reference;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Matches the spellings of firms' names. Keyboards, operating systems and autocorrection give one name several
 * encodings that print alike. Release 0.7.0 stored those as different firms, so an exact match always comes first.
 */
public final class FirmNames {
    private static final Pattern APOSTROPHE = Pattern.compile("[\u2018-\u201B\u02B9\u02BB\u02BC\u2032\u00B4`]");
    private static final Pattern QUOTATION_MARK = Pattern.compile("[\u201C-\u201F\u00AB\u00BB\u2033]");
    private static final Pattern DASH = Pattern.compile("[\\p{Pd}\u2212]");
    private static final Pattern SPACES = Pattern.compile("\\p{Zs}+");

    /** Format characters, such as a soft hyphen, the combining grapheme joiner, and variation selectors. */
    private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cf}\u034F\uFE00-\uFE0F\\x{E0100}-\\x{E01EF}]");

    private final Map<String, List<String>> namesByKey = new HashMap<>();

    public void addName(String name) {
        List<String> names = namesByKey.computeIfAbsent(computeKey(name), _ -> new ArrayList<>(1));
        if (!names.contains(name)) {
            names.add(name);
        }
    }

    /** Returns the only name of which {@code spelling} is a form, in any letter case. */
    public @Nullable String findName(String spelling) {
        List<String> names = listCandidates(spelling);
        return names.size() == 1 ? names.getFirst() : null;
    }

    /**
     * Returns the name of the firm that {@code spelling} gives to an account. It is new unless {@link #findName} finds
     * it.
     *
     * @param currentName the account's firm, or empty
     * @throws IllegalArgumentException if it is invalid, ambiguous, or differs from a name only in letter case
     */
    public String resolveName(String spelling, String currentName) {
        String form = normalizeForm(spelling);
        if (!currentName.isEmpty() && form.equals(normalizeForm(currentName))) {
            return currentName;
        }
        List<String> names = listCandidates(spelling);
        if (names.isEmpty()) {
            return Firm.requireValidName(Normalizer.normalize(removeInvisible(spelling), Normalizer.Form.NFC));
        }
        if (names.size() > 1) {
            throw new IllegalArgumentException("firm '" + spelling + "' could be any of " + names.size()
                    + " firms whose names print alike; copy the name from mulberry accounts list");
        }
        if (!form.equals(normalizeForm(names.getFirst()))) {
            throw new IllegalArgumentException(
                    "firm '" + spelling + "' differs from '" + names.getFirst() + "' only in letter case");
        }
        return names.getFirst();
    }

    private List<String> listCandidates(String spelling) {
        List<String> names = namesByKey.getOrDefault(computeKey(spelling), List.of());
        return names.contains(spelling) ? List.of(spelling) : names;
    }

    private static String computeKey(String name) {
        // The round trip through upper case also folds the sharp s, and Turkish has a dotted capital I.
        return normalizeForm(name)
                .replace('\u0130', 'I')
                .toUpperCase(Locale.ROOT)
                .toLowerCase(Locale.ROOT);
    }

    private static String normalizeForm(String name) {
        String form = APOSTROPHE.matcher(removeInvisible(name)).replaceAll("'");
        form = QUOTATION_MARK.matcher(form).replaceAll("\"");
        return Normalizer.normalize(DASH.matcher(form).replaceAll("-"), Normalizer.Form.NFKC);
    }

    private static String removeInvisible(String name) {
        return SPACES.matcher(INVISIBLE.matcher(name).replaceAll(""))
                .replaceAll(" ")
                .strip();
    }
}
