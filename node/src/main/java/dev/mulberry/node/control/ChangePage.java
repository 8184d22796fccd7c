package dev.mulberry.node.control;

import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.protocol.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * One result of the {@code changes.list} command, in the order of the answering site's log. An empty page is the last.
 */
public record ChangePage(List<ChangeRow> rows) {
    /** At the longest names and values, this keeps a page within the limit of a command's result. */
    private static final int MAX_ROW_COUNT = 2000;

    /** Returns every row in {@link ChangeRow#VENUE_ORDER}. {@code command} maps the command's argument to its JSON result. */
    public static List<ChangeRow> readAllRows(UnaryOperator<String> command) {
        List<ChangeRow> rows = new ArrayList<>();
        ChangePage page;
        do {
            page = ControlJson.decodeValue(command.apply(Integer.toString(rows.size())), ChangePage.class);
        } while (rows.addAll(page.rows()));
        rows.sort(ChangeRow.VENUE_ORDER);
        return rows;
    }

    /** Lists the changes that {@code data} includes, from row {@code firstIndex}. It replays the log, so it runs off the loop. */
    static CompletableFuture<ChangePage> readPage(
            LoopContext loop, ChangeLog log, ReferenceData data, long firstIndex) {
        if (!data.isLoaded()) {
            throw new CommandException(Reason.UNAVAILABLE, "this node has not caught up with its site's changes");
        }
        List<Change> changes = List.copyOf(log.getChanges().subList(0, (int) data.getVersion()));
        ChangeDescriber describer = new ChangeDescriber(data);
        CompletableFuture<ChangePage> page = new CompletableFuture<>();
        loop.getSnapshotExecutor()
                .submit(
                        () -> changes.stream()
                                .flatMap(change -> describer.describeChange(change).stream())
                                .skip(firstIndex)
                                .limit(MAX_ROW_COUNT)
                                .toList(),
                        rows -> {
                            page.complete(new ChangePage(rows));
                            loop.wake();
                        });
        return page;
    }
}
