package dev.mulberry.fix.loop;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Work of any size, divided into pages of bounded size. Other sessions run between two pages, and the gateway may
 * commit or crash there, so each page must leave a consistent state.
 */
public interface PagedTask {
    /** The number of rows or messages in a page, which then takes about 0.3 ms. */
    int PAGE_ROW_COUNT = 32;

    /** Runs the next page, and returns whether another one follows. */
    boolean runPage();

    static PagedTask of(Runnable action) {
        return () -> {
            action.run();
            return false;
        };
    }

    /** Returns a task that runs this one and then {@code next}. */
    default PagedTask andThen(PagedTask next) {
        Queue<PagedTask> remainingTasks = new ArrayDeque<>(List.of(this, next));
        return () -> {
            if (!remainingTasks.element().runPage()) {
                remainingTasks.remove();
            }
            return !remainingTasks.isEmpty();
        };
    }

    /** Returns a task that {@code factory} creates only when its first page is due. */
    static PagedTask createLazily(Supplier<PagedTask> factory) {
        return new PagedTask() {
            private @Nullable PagedTask task;

            @Override
            public boolean runPage() {
                if (task == null) {
                    task = factory.get();
                }
                return task.runPage();
            }
        };
    }
}
