package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.runtime.Recorder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks the session of a restarted application, which resends requests that ran or may have run. None is refused as
 * having changed nothing, and each gets its outcome with all fills. {@code OUTCOME_UNKNOWN} needs a cause: the resend
 * was refused before it ran, the history with its answer is damaged or archived, or the shard may have evicted the
 * request.
 */
public final class ResendChecker implements SessionListener {
    private final Map<Request, List<Report>> reportsByOpenRequest = new LinkedHashMap<>();
    private final Recorder recorder;
    private final Predicate<Request> isRemembered;

    ResendChecker(Recorder recorder, List<Request> requests, Predicate<Request> isRemembered) {
        this.isRemembered = isRemembered;
        this.recorder = recorder;
        requests.forEach(request -> reportsByOpenRequest.put(request, new ArrayList<>()));
    }

    public Optional<String> findMissingOutcome() {
        return reportsByOpenRequest.entrySet().stream()
                .findFirst()
                .map(entry -> "no complete outcome of the resend of " + entry);
    }

    @Override
    public void onReport(Report report) {
        reportsByOpenRequest.forEach((request, reports) -> {
            boolean endsOrder =
                    request instanceof Order && report.type() == ReportType.CANCELLED && report.reason() == Reason.NONE;
            if (request.requestId() == (endsOrder ? report.targetRequestId() : report.requestId())
                    && !reports.contains(report)) {
                reports.add(report);
            }
        });
        if (reportsByOpenRequest.entrySet().removeIf(entry -> isOutcome(entry.getKey(), entry.getValue()))) {
            recorder.recordOccurrence("resend.outcomes", report);
        }
    }

    @Override
    public void onRepeatedAnswer(Report report) {
        recorder.recordOccurrence("resend.repeated_answers", report);
        onReport(report);
    }

    @Override
    public void onRejected(Request request, Reason reason, String detail) {
        recorder.recordOccurrence("resend." + reason, request, detail);
        List<Report> reports = reportsByOpenRequest.remove(request);
        boolean isVoidOrder = reason == Reason.HISTORY_LOST && (reports == null || !reports.isEmpty());
        require(reason == Reason.OUTCOME_UNKNOWN || isVoidOrder, "resend was refused as %s: %s", reason, request);
        require(
                reason != Reason.OUTCOME_UNKNOWN || hasOtherCause(detail) || !isRemembered.test(request),
                "resend of a request that the shard must remember has an unknown outcome (%s): %s",
                detail,
                request);
    }

    @Override
    public void onConnected(LogonDetails logon) {
        recorder.recordOccurrence(
                "resend.connections",
                logon,
                reportsByOpenRequest.keySet().stream().map(Request::requestId).toList());
    }

    @Override
    public void onDisconnected(MulberryException cause) {
        recorder.recordOccurrence(
                "resend.disconnections",
                cause,
                reportsByOpenRequest.keySet().stream().map(Request::requestId).toList());
    }

    @Override
    public void onClosed(@Nullable MulberryException cause) {
        reportsByOpenRequest.clear();
    }

    /** Returns whether {@code detail} gives a cause that does not depend on what the shard remembers. */
    private static boolean hasOtherCause(String detail) {
        return detail.startsWith("the request may have been executed (")
                || detail.contains("its answer could not be read")
                || detail.contains("the session is closed");
    }

    private static boolean isOutcome(Request request, List<Report> reports) {
        long filledQuantity = reports.stream()
                .filter(Report::isFill)
                .mapToLong(Report::quantity)
                .sum();
        return reports.stream()
                .anyMatch(report -> (report.terminal() || report.type() == ReportType.RESTING)
                        && (!(request instanceof Order) || filledQuantity >= report.filledQuantity()));
    }
}
