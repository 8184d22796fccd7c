package dev.mulberry.csv;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Recognizes cells that are valid as a name, but that a spreadsheet or a report wrote in place of one. */
public final class SpreadsheetArtifacts {
    private record Artifact(Pattern pattern, String description) {
        Artifact(String regex, String description) {
            this(Pattern.compile(regex, Pattern.CASE_INSENSITIVE), description);
        }
    }

    private static final String PLACEHOLDER = "a placeholder for a missing value";
    private static final String MONTH = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)";

    /** Cells that are no name of any kind. */
    private static final List<Artifact> VALUES = List.of(
            new Artifact("#.*|//.*|err:\\d+", "a spreadsheet's error value or a comment"),
            new Artifact("\\d([.,]\\d+e[+-]?|e[+-])\\d+", "a number in scientific notation, which has lost digits"),
            new Artifact("\\d+[.,]0+|\\d{1,3}([,.' ]\\d{3})+([.,]\\d+)?", "a reformatted number"),
            new Artifact(
                    "\\d{1,4}[-/.]\\d{1,2}[-/.]\\d{1,4}|\\d{1,2}-" + MONTH + "(-\\d+)?|" + MONTH + "-\\d\\d", "a date"),
            new Artifact("n/a|null|nan|none|<na>|\\\\n|\\(blank\\)|true|false|\\p{Punct}+", PLACEHOLDER));

    private static final List<Artifact> REPORT_TEXTS = List.of(
            new Artifact("[=+@'\"].*", "a formula or quoted text"),
            new Artifact(
                    "((grand |sub-?)?totals?|sum|count|rows|page|end of|generated|exported|source|note)([ :].*)?|\\(?\\d+ (row|record|item|line|symbol|instrument).*",
                    "a report's footer"),
            new Artifact(".*[,;:]|\\w{3,}\\.|\\*.*", "a name with stray punctuation"));

    /** What people and programs write into an optional column. Several of these are also ticker symbols. */
    private static final List<Artifact> MISSING_VALUES = List.of(new Artifact(
            "[(<\\[]?(n ?[./\\\\_-]? ?[ad]|k\\. ?a|s[./]o|n\\.v\\.t|null|nan|nat|nil|none|no|0+|\\p{P}+|tb[acd]|t\\.b\\.[acd]"
                    + "|unknown|undefined|unassigned|unspecified|unset|missing|blank|empty|nothing|pending"
                    + "|no (firm|company|value|data)|not (applicable|available|assigned|known|set|specified)"
                    + "|to be (announced|confirmed|determined))\\.?[)>\\]]?",
            PLACEHOLDER));

    private SpreadsheetArtifacts() {}

    /** Returns what {@code text} appears to be, as a noun phrase, unless it appears to be a symbol. */
    public static Optional<String> describeArtifact(String text) {
        return findDescription(text, VALUES, REPORT_TEXTS);
    }

    /** Like {@link #describeArtifact}, for an optional name in words, which may well be "Total SA" or "Acme Inc.". */
    public static Optional<String> describeOptionalNameArtifact(String text) {
        return findDescription(text, MISSING_VALUES, VALUES);
    }

    private static Optional<String> findDescription(String text, List<Artifact> first, List<Artifact> second) {
        return Stream.concat(first.stream(), second.stream())
                .filter(artifact -> artifact.pattern().matcher(text).matches())
                .map(Artifact::description)
                .findFirst();
    }
}
