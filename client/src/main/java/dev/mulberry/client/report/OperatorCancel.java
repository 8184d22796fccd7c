package dev.mulberry.client.report;

import dev.mulberry.client.history.HistorySource;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.OpenRequest;
import dev.mulberry.client.model.OpenRequestList;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.session.Query;
import dev.mulberry.client.session.ReportQueries;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * An operator's cancel of one posting or order of any account. The venue ignores a copy whose target is already
 * cancelled, so this repeats it until the target's state shows its effect.
 */
public final class OperatorCancel {
    private static final Duration ACCEPTANCE_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration COMPLETION_POLL_INTERVAL = Duration.ofMillis(50);

    private final CompletableFuture<List<OpenRequest>> acceptance = new CompletableFuture<>();
    private final CompletableFuture<List<OpenRequest>> completion = new CompletableFuture<>();
    private final HistorySource source;
    private final String account;
    private final Instrument instrument;
    private final long targetRequestId;

    private OperatorCancel(HistorySource source, String account, Instrument instrument, long targetRequestId) {
        this.source = source;
        this.account = account;
        this.instrument = instrument;
        this.targetRequestId = targetRequestId;
    }

    static OperatorCancel start(HistorySource source, String account, Instrument instrument, long targetRequestId) {
        if (account.isEmpty() || targetRequestId <= 0) {
            throw new IllegalArgumentException(
                    "account must not be empty, and targetRequestId must be positive: account='" + account
                            + "' targetRequestId=" + targetRequestId);
        }
        OperatorCancel cancel = new OperatorCancel(source, account, instrument, targetRequestId);
        // A lookup comes first, because a repeated cancel cannot tell a wrong id from the effect of its own first copy.
        cancel.sendQuery(
                ReportQueries.readOpenRequests(
                        instrument.shard(), new ReportFilter(account, "", instrument), targetRequestId),
                cancel::onLookup);
        return cancel;
    }

    /**
     * Returns a future that completes once this site has committed the cancel, with the target as it was before. It
     * fails with {@code UNKNOWN_TARGET} if this site knows no such open request.
     */
    public CompletableFuture<List<OpenRequest>> getAcceptance() {
        return acceptance;
    }

    /**
     * Returns a future that completes once no site can fill the target, which waits for the sites that are unreachable.
     * Cancel it to stop waiting; an accepted cancel stays in force.
     */
    public CompletableFuture<List<OpenRequest>> getCompletion() {
        return completion;
    }

    private void onLookup(List<OpenRequest> targets) {
        if (targets.isEmpty()) {
            fail(new MulberryException(
                    Reason.UNKNOWN_TARGET,
                    "nothing was cancelled: this site knows no open request " + targetRequestId + " of " + account
                            + " in " + instrument.symbol()));
        } else {
            sendCopy(targets);
        }
    }

    private void sendCopy(List<OpenRequest> targets) {
        sendQuery(ReportQueries.cancelForAccount(account, instrument, targetRequestId), remaining -> {
            if (remaining.stream().allMatch(request -> request.state() == PostingState.CANCEL_PENDING)) {
                acceptance.complete(targets);
            }
            if (remaining.isEmpty()) {
                completion.complete(targets);
            } else if (!completion.isDone()) {
                source.scheduleTask(
                        acceptance.isDone() ? COMPLETION_POLL_INTERVAL : ACCEPTANCE_POLL_INTERVAL,
                        () -> sendCopy(targets));
            }
        });
    }

    private void sendQuery(Query<OpenRequestList> query, Consumer<List<OpenRequest>> handler) {
        var unused = source.sendQuery(query).whenComplete((list, failure) -> {
            if (failure == null) {
                handler.accept(list.requests());
            } else {
                fail(failure);
            }
        });
    }

    private void fail(Throwable failure) {
        acceptance.completeExceptionally(failure);
        completion.completeExceptionally(failure);
    }
}
