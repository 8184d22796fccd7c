package dev.mulberry.client.session;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.protocol.ConfirmationDecoder;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.FillBustedDecoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.LogClosedDecoder;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.StreamPositionsDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Turns the gateway's at-least-once reports and confirmations into exactly-once listener calls. */
final class ReportStream {
    private final ExecutionReportDecoder report;
    private final ConfirmationDecoder confirmation;
    private final StreamPositionsDecoder positions = new StreamPositionsDecoder();

    /** The event of the bust of each fill that this session has reported. */
    private final Map<EventId, EventId> reportedBustIdsByFillId = new HashMap<>();

    private final Cursors cursors;
    private final PendingRequests requests;
    private final SessionListener listener;
    private final AmendOutcomeReader amendOutcomes;

    ReportStream(
            SessionCodecs codecs,
            Cursors cursors,
            PendingRequests requests,
            SessionListener listener,
            Consumer<Query<?>> querySender) {
        this.report = codecs.report;
        this.confirmation = codecs.confirmation;
        this.cursors = cursors;
        this.requests = requests;
        this.listener = listener;
        amendOutcomes = new AmendOutcomeReader(
                querySender, amend -> amend.equals(requests.findOpenAmend(amend.requestId())), this::onStatusReport);
    }

    void onReport(Frame frame, LogonDetails logon) {
        frame.decode(report);
        int shard = report.shard();
        int origin = report.origin();
        long position = report.position();
        boolean repeated = report.flags().duplicate();
        if (!acceptReport(repeated)) {
            return;
        }
        cursors.advanceSeen(shard, origin, position);
        boolean fill = report.reportType() == ReportType.FILL;
        boolean remote = origin != logon.getSite();
        // Also for a remote fill: a token that the listener takes must not cover the confirmation that follows.
        if (fill && logon.siteCount() > 1) {
            cursors.addUnconfirmed(shard, origin, position);
        }
        if (repeated) {
            Amend openAmend = requests.findOpenAmend(report.requestId());
            listener.onEncodedRepeatedAnswer(report);
            if (openAmend != null) {
                amendOutcomes.addAmend(openAmend);
            }
        } else {
            listener.onEncodedReport(report);
        }
        if (fill && remote) {
            confirmThrough(shard, origin, position);
        }
    }

    /** Repeats a report from history if it ends an open cancel or amend and the stream will not deliver it. */
    void onStatusReport(ExecutionReportDecoder statusReport) {
        if (cursors.isDelivered(statusReport.shard(), statusReport.origin(), statusReport.position())
                && requests.endAcceptedRequest(statusReport)) {
            listener.onEncodedRepeatedAnswer(statusReport);
        }
    }

    void onFillBusted(Frame frame) {
        FillBust bust = FillBust.copyOf(frame.decode(new FillBustedDecoder()));
        EventId id = bust.eventId();
        if (!cursors.isDelivered(id.shard(), id.origin(), id.position())) {
            cursors.completeEvent(id.shard(), id.origin(), id.position());
            cursors.advanceSeen(id.shard(), id.origin(), id.position());
            reportBust(bust);
        }
    }

    void onConfirmation(Frame frame) {
        frame.decode(confirmation);
        confirmThrough(confirmation.shard(), confirmation.origin(), confirmation.position());
    }

    void onStreamPositions(Frame frame) {
        for (StreamPositionsDecoder.CursorsDecoder cursor :
                frame.decode(positions).cursors()) {
            for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
                cursors.advanceDelivered(cursor.shard(), origin, cursor.cursor(origin));
            }
        }
    }

    void onLogClosed(Frame frame) {
        LogClosedDecoder closed = frame.decode(new LogClosedDecoder());
        confirmThrough(closed.shard(), closed.origin(), closed.lastPosition());
        // Only now: a token from the confirmation must keep the void positions, for which the venue repeats the loss.
        EventId lastSurvivor = new EventId(closed.shard(), closed.origin(), closed.lastPosition());
        cursors.truncateLog(lastSurvivor);
        listener.onHistoryLost(lastSurvivor);
        reportedBustIdsByFillId.values().removeIf(bustId -> Cursors.isLost(bustId, lastSurvivor));
        reportDueBusts();
        requests.getRecovery().onLogClosed(lastSurvivor);
    }

    /** Reports the withheld busts that replace lost ones. A token can hold such a bust. */
    void reportDueBusts() {
        for (FillBust bust = cursors.takeDueBust(); bust != null; bust = cursors.takeDueBust()) {
            reportBust(bust);
        }
    }

    private void reportBust(FillBust bust) {
        EventId reportedId = reportedBustIdsByFillId.putIfAbsent(bust.fillId(), bust.eventId());
        if (reportedId == null) {
            listener.onFillBusted(bust);
        } else if (!reportedId.equals(bust.eventId())) {
            cursors.withholdBust(new WithheldBust(reportedId, bust));
        }
    }

    /** Records the current report and returns whether the listener has yet to see it. */
    private boolean acceptReport(boolean repeated) {
        long position = report.position();
        if (position == LogPosition.START) {
            // A cancel accepted without a timestamp has no position, so only its pending request deduplicates it.
            return requests.onEarlyAcceptance(report);
        }
        boolean delivered = cursors.isDelivered(report.shard(), report.origin(), position);
        if (repeated) {
            // The stream will bring an answer that it has not passed yet.
            return delivered && requests.onRepeatedAnswer(report);
        }
        if (delivered) {
            return false;
        }
        if (report.flags().continued()) {
            // The cursor passes an event only with its last report, so a reconnection in between repeats the first.
            return cursors.beginEvent(new EventId(report.shard(), report.origin(), position));
        }
        // It can call onRejected, whose token must not cover this report.
        if (isAnswerToRequest()) {
            requests.onReport(report);
        }
        cursors.completeEvent(report.shard(), report.origin(), position);
        return true;
    }

    /** Returns false for what later happens to a posting, which is reported under the id of its post. */
    private boolean isAnswerToRequest() {
        return switch (report.reportType()) {
            case SUSPENDED, RESUMED, IN_DOUBT, QUOTE_PROTECTION_TRIGGERED -> false;
            default -> !report.flags().maker();
        };
    }

    private void confirmThrough(int shard, int origin, long position) {
        cursors.confirmThrough(shard, origin, position);
        listener.onConfirmed(shard, origin, position);
    }
}
