package dev.mulberry.node.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The legal party for which traders and dealers act. The writer site assigns dense ids from 1, so an id is equal at all
 * sites, never changes, and can index a table. See journal/decisions/trade-reports.md.
 */
public record Firm(int id, String name) {
    /** The firm of an account without one. Such accounts are unrelated to each other. */
    public static final Firm NONE = new Firm(0, "");

    private static final int MAX_NAME_BYTES = 64;
    private static final int MAX_NAMED_FIRM_COUNT = 10;

    /** A spreadsheet whose separator is the semicolon would start a cell after one, and evaluate it. */
    private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}]( ?[\\p{L}\\p{M}\\p{N}\\p{P}+&&[^;]])*");

    /** Returns {@code name}, or throws {@link IllegalArgumentException} if no firm may have it. */
    public static String requireValidName(String name) {
        if (name.getBytes(UTF_8).length > MAX_NAME_BYTES || !NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "a firm's name starts with a letter or digit, continues with letters, digits,"
                            + " single spaces and punctuation other than ';', and has at most " + MAX_NAME_BYTES
                            + " bytes in UTF-8");
        }
        return name;
    }

    /** Returns the notice for the limited firms in {@code firmNames}, each of which has a dealer account. */
    public static String describeUncountedPostings(Collection<String> firmNames) {
        int omittedCount = firmNames.size() - MAX_NAMED_FIRM_COUNT;
        return "the daily value limit does not count or limit the postings of the dealer accounts of "
                + firmNames.stream().limit(MAX_NAMED_FIRM_COUNT).collect(Collectors.joining(", "))
                + (omittedCount > 0 ? " and " + omittedCount + " more firms" : "")
                + "; a dealer sets its own quote protection";
    }

    public boolean isNone() {
        return id == NONE.id;
    }
}
