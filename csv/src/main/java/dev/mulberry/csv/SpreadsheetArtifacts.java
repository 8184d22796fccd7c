package dev.mulberry.csv;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Recognizes cells that are valid as a name, but that a spreadsheet or a report wrote in place of one. */
public final class SpreadsheetArtifacts {
    private record Artifact(Pattern pattern, String description) {
        Artifact(String regex, String description) {
            this(Pattern.compile(regex, Pattern.CASE_INSENSITIVE), description);
        }
    }

    private static final String MONTH = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)";

    private static final List<Artifact> ARTIFACTS = List.of(
            new Artifact("#.*|//.*|err:\\d+", "a spreadsheet's error value or a comment"),
            new Artifact("[=+@'\"].*", "a formula or quoted text"),
            new Artifact("\\d([.,]\\d+e[+-]?|e[+-])\\d+", "a number in scientific notation, which has lost digits"),
            new Artifact("\\d+[.,]0+|\\d{1,3}([,.' ]\\d{3})+([.,]\\d+)?", "a reformatted number"),
            new Artifact(
                    "\\d{1,4}[-/.]\\d{1,2}[-/.]\\d{1,4}|\\d{1,2}-" + MONTH + "(-\\d+)?|" + MONTH + "-\\d\\d", "a date"),
            new Artifact(
                    "n/a|null|nan|none|<na>|\\\\n|\\(blank\\)|true|false|\\p{Punct}+",
                    "a placeholder for a missing value"),
            new Artifact(
                    "((grand |sub-?)?totals?|sum|count|rows|page|end of|generated|exported|source|note)([ :].*)?|\\(?\\d+ (row|record|item|line|symbol|instrument).*",
                    "a report's footer"),
            new Artifact(".*[,;:]|\\w{3,}\\.|\\*.*", "a name with stray punctuation"));

    private SpreadsheetArtifacts() {}

    /** Returns what {@code text} appears to be, as a noun phrase, unless it appears to be a name. */
    public static Optional<String> describeArtifact(String text) {
        return ARTIFACTS.stream()
                .filter(artifact -> artifact.pattern().matcher(text).matches())
                .map(Artifact::description)
                .findFirst();
    }
}
