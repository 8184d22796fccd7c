package dev.mulberry.client.report;

import dev.mulberry.client.history.HistorySource;
import dev.mulberry.client.model.BustStatus;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.session.RecordQueries;
import dev.mulberry.protocol.ClientReference;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * An operator's bust of one fill. The venue ignores a copy whose fill is busted, so this repeats it until the bust is
 * confirmed.
 */
public final class OperatorBust {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final CompletableFuture<BustStatus> acceptance = new CompletableFuture<>();
    private final CompletableFuture<BustStatus> confirmation = new CompletableFuture<>();
    private final HistorySource source;
    private final EventId fillId;
    private final String reason;

    private OperatorBust(HistorySource source, EventId fillId, String reason) {
        this.source = source;
        this.fillId = fillId;
        this.reason = reason;
    }

    static OperatorBust start(HistorySource source, EventId fillId, String reason) {
        ClientReference.checkText("reason", reason);
        OperatorBust bust = new OperatorBust(source, fillId, reason);
        bust.sendCopy();
        return bust;
    }

    /**
     * Returns a future that completes once this site has committed a bust of the fill, which may be an earlier one. It
     * fails with {@code UNKNOWN_TARGET} if this site has no such fill.
     */
    public CompletableFuture<BustStatus> getAcceptance() {
        return acceptance;
    }

    /**
     * Returns a future that completes once a second site has the bust. Until then it is lost with this site, and must
     * be repeated at another. Cancel the future to stop waiting; an accepted bust stays in force.
     */
    public CompletableFuture<BustStatus> getConfirmation() {
        return confirmation;
    }

    private void sendCopy() {
        var unused = source.sendQuery(RecordQueries.bustFill(fillId, reason)).whenComplete((status, failure) -> {
            if (failure != null) {
                acceptance.completeExceptionally(failure);
                confirmation.completeExceptionally(failure);
                return;
            }
            if (status.bustId() != null) {
                acceptance.complete(status);
            }
            if (status.confirmed()) {
                confirmation.complete(status);
            } else if (!confirmation.isDone()) {
                source.scheduleTask(POLL_INTERVAL, this::sendCopy);
            }
        });
    }
}
