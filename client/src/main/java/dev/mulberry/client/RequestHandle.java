package dev.mulberry.client;

import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Outcome;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The three stages of one submitted request. The futures complete on the session's event loop, in the order below.
 *
 * <p>A rejection is a normal {@link Outcome}. A future fails, with a {@link MulberryException}, only when the result is
 * not known: treating that case as a rejection could trade twice.
 */
public final class RequestHandle {
    private final Request request;
    private final List<Report> reports = Collections.synchronizedList(new ArrayList<>());
    private final CompletableFuture<Outcome> firstAnswer = new CompletableFuture<>();
    private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    private final CompletableFuture<Outcome> confirmation = new CompletableFuture<>();
    // The application can complete the futures, as by orTimeout, so the state is kept beside them.
    private @Nullable Outcome firstResult;
    private @Nullable Outcome finalOutcome;
    private @Nullable MulberryException outcomeFailure;
    private @Nullable MulberryException confirmationFailure;

    /** The next handle of the same request, which gets the results of this one. */
    private @Nullable RequestHandle nextCopy;

    private @Nullable Report completingReport;
    private long filledQuantity;
    private int unconfirmedFillCount;

    RequestHandle(Request request) {
        this.request = request;
    }

    public Request getRequest() {
        return request;
    }

    /** Returns the reports that have arrived so far, up to the outcome. */
    public List<Report> getReports() {
        return List.copyOf(reports);
    }

    /**
     * Completes with the site's first answer, such as {@code QUEUED} or {@code CANCEL_PENDING}. Needs no other site. If
     * another site accepts a relayed cancel first, the outcome is {@code CANCEL_PENDING} without a report.
     */
    public CompletableFuture<Outcome> getFirstAnswer() {
        return firstAnswer;
    }

    /**
     * Completes once a posting is live, an order has ended or rests, an amend or cancel is final, or the request is
     * rejected. Later fills of a posting or a resting order go to the session's listener.
     */
    public CompletableFuture<Outcome> getOutcome() {
        return outcome;
    }

    /**
     * Completes once a second site holds every fill of the outcome. Fails with {@code HISTORY_LOST} if one was lost
     * with its site, and with {@code UNAVAILABLE} if the cluster has no second site.
     */
    public CompletableFuture<Outcome> getConfirmation() {
        return confirmation;
    }

    boolean hasReport(Report report) {
        int index = findInsertionIndex(report);
        return index > 0 && reports.get(index - 1).equals(report);
    }

    /**
     * Records {@code report} and returns whether it completed the outcome. A resent order's reports can arrive in any
     * order.
     */
    boolean onReport(Report report) {
        boolean isOrder = request instanceof Order;
        reports.add(isOrder ? findInsertionIndex(report) : reports.size(), report);
        if (report.isFill()) {
            unconfirmedFillCount++;
            filledQuantity += report.quantity();
        }
        if (report.terminal() || (report.type() == ReportType.RESTING && completingReport == null)) {
            completingReport = report;
        }
        boolean hasAllFills =
                !isOrder || filledQuantity >= reports.get(reports.size() - 1).filledQuantity();
        if (completingReport != null && hasAllFills) {
            completeOutcome(completingReport.type(), completingReport.reason(), "");
        } else if (firstResult == null) {
            completeFirstAnswer(new Outcome(request, report.type(), report.reason(), "", List.copyOf(reports)));
        }
        return finalOutcome != null;
    }

    void completeOutcome(ReportType type, Reason reason, String detail) {
        Outcome result = new Outcome(request, type, reason, detail, List.copyOf(reports));
        finalOutcome = result;
        completeFirstAnswer(result);
    }

    /** Keeps an earlier first answer. */
    void completeFirstAnswer(Outcome result) {
        firstResult = firstResult != null ? firstResult : result;
        publishResults();
    }

    void addCopy(RequestHandle copy) {
        copy.nextCopy = nextCopy;
        nextCopy = copy;
        publishResults();
    }

    void completeRefusal(Reason reason, String detail) {
        if (reason == Reason.OUTCOME_UNKNOWN) {
            failOutcome(new MulberryException(reason, detail));
        } else {
            completeOutcome(ReportType.REJECTED, reason, detail);
        }
    }

    /** Takes the reports of a request that ran, and whose cancel is final. Every site then has its fills. */
    void completeFromHistory(List<Report> history) {
        history.stream().filter(report -> report.type() != ReportType.REJECTED).forEach(reports::add);
        Report last = reports.get(reports.size() - 1);
        if (request instanceof Post || (!last.terminal() && last.type() != ReportType.AMEND_PENDING)) {
            completeOutcome(ReportType.CANCELLED, Reason.NONE, "");
        } else {
            completeOutcome(last.type(), last.reason(), "");
        }
    }

    void onFillConfirmed() {
        unconfirmedFillCount--;
        publishResults();
    }

    void failOutcome(MulberryException cause) {
        outcomeFailure = outcomeFailure != null ? outcomeFailure : cause;
        failConfirmation(cause);
    }

    void failConfirmation(MulberryException cause) {
        confirmationFailure = confirmationFailure != null ? confirmationFailure : cause;
        publishResults();
    }

    private int findInsertionIndex(Report report) {
        int index = reports.size();
        while (index > 0 && reports.get(index - 1).timestamp() > report.timestamp()) {
            index--;
        }
        return index;
    }

    private void publishResults() {
        for (RequestHandle handle = this; handle != null; handle = handle.nextCopy) {
            completeFuture(handle.firstAnswer, firstResult, outcomeFailure);
            completeFuture(handle.outcome, finalOutcome, outcomeFailure);
            completeFuture(handle.confirmation, unconfirmedFillCount == 0 ? finalOutcome : null, confirmationFailure);
        }
    }

    private static void completeFuture(
            CompletableFuture<Outcome> future, @Nullable Outcome result, @Nullable MulberryException failure) {
        if (future.isDone()) {
            return;
        }
        if (result != null) {
            future.complete(result);
        } else if (failure != null) {
            future.completeExceptionally(failure);
        }
    }
}
