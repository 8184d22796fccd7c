package dev.mulberry.client.session;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Reads the status of each resent amend whose repeated answer is only {@code AMEND_PENDING}, one at a time.
 *
 * <p>A session that resumed from another site's token may have passed the final report, which its stream then skips.
 * The status query waits until the site has reached that token, so either it or the stream has the outcome.
 */
final class AmendOutcomeReader {
    private final ArrayDeque<Amend> amends = new ArrayDeque<>();
    private final Consumer<Query<?>> querySender;
    private final Predicate<Amend> isOpen;
    private final Consumer<ExecutionReportDecoder> reportObserver;
    private boolean isReading;

    AmendOutcomeReader(
            Consumer<Query<?>> querySender, Predicate<Amend> isOpen, Consumer<ExecutionReportDecoder> reportObserver) {
        this.querySender = querySender;
        this.isOpen = isOpen;
        this.reportObserver = reportObserver;
    }

    void addAmend(Amend amend) {
        amends.add(amend);
        readNextStatus();
    }

    private void readNextStatus() {
        while (!isReading && !amends.isEmpty()) {
            Amend amend = amends.remove();
            if (isOpen.test(amend)) {
                readStatus(amend);
            }
        }
    }

    private void readStatus(Amend amend) {
        RequestStatusQuery query =
                new RequestStatusQuery(amend.instrument(), amend.requestId(), /* minTimestamp= */ 0, reportObserver);
        query.awaitStream();
        querySender.accept(query);
        // A session that is closed, or has too many queries, fails it at once.
        isReading = !query.getResult().isDone();
        if (isReading) {
            var unused = query.getResult().whenComplete((reports, failure) -> {
                isReading = false;
                if (failure instanceof MulberryException cause && Protocol.isTransient(cause.getReason())) {
                    amends.add(amend);
                }
                readNextStatus();
            });
        }
    }
}
