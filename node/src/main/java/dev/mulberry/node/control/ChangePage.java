package dev.mulberry.node.control;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * One result of the {@code changes.list} command, in the order of the answering site's log. An empty page is the last.
 */
public record ChangePage(List<ChangeRow> rows) {
    /**
     * Selects rows.
     *
     * @param subject the only subject, or empty for any
     */
    public record Filter(String subject, long minWallNanos) {
        public static final Filter ALL = new Filter("", 0);

        boolean matches(ChangeRow row) {
            return row.wallNanos() >= minWallNanos && (subject.isEmpty() || subject.equals(row.subject()));
        }
    }

    /**
     * Returns every matching row in {@link ChangeRow#VENUE_ORDER}. {@code command} maps the command's arguments to its
     * JSON result.
     */
    public static List<ChangeRow> readAllRows(Filter filter, Function<List<String>, String> command) {
        List<ChangeRow> rows = new ArrayList<>();
        ChangePage page;
        do {
            List<String> arguments =
                    List.of(Integer.toString(rows.size()), filter.subject(), Long.toString(filter.minWallNanos()));
            page = ControlJson.decodeValue(command.apply(arguments), ChangePage.class);
        } while (rows.addAll(page.rows()));
        // A site of release 0.6.0 ignores the filter.
        return rows.stream()
                .filter(filter::matches)
                .sorted(ChangeRow.VENUE_ORDER)
                .toList();
    }
}
