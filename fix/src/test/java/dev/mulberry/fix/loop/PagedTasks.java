package dev.mulberry.fix.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

public final class PagedTasks {
    private PagedTasks() {}

    public static void runAllPages(PagedTask task) {
        while (task.runPage()) {}
    }

    /** Returns the rows that a scan visits, and asserts that no page visits too many. */
    public static <T> List<T> collectRows(Function<Consumer<T>, PagedTask> scan) {
        List<T> rows = new ArrayList<>();
        PagedTask task = scan.apply(rows::add);
        for (boolean more = true; more; ) {
            int previousCount = rows.size();
            more = task.runPage();
            assertThat(rows.size() - previousCount).isLessThanOrEqualTo(PagedTask.PAGE_ROW_COUNT);
        }
        return rows;
    }
}
