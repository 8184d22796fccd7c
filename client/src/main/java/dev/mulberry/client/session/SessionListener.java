package dev.mulberry.client.session;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * Receives everything that happens to an account, in order, on the session's event loop. Methods must not block.
 *
 * <p>Each report arrives exactly once, across any number of reconnections.
 */
public interface SessionListener {
    /** Ignores everything, for callers that use only futures. */
    SessionListener NONE = new SessionListener() {};

    default void onReport(Report report) {}

    /** Override this instead of {@link #onReport} to allocate nothing. {@code report} is valid only during the call. */
    default void onEncodedReport(ExecutionReportDecoder report) {
        onReport(Report.copyOf(report));
    }

    /**
     * Repeats the earlier answer to a request id that was used before, such as by a previous run of the application.
     * The report is not new: do not book its fill again.
     */
    default void onRepeatedAnswer(Report report) {}

    /** Is to {@link #onRepeatedAnswer} what {@link #onEncodedReport} is to {@link #onReport}. */
    default void onEncodedRepeatedAnswer(ExecutionReportDecoder report) {
        onRepeatedAnswer(Report.copyOf(report));
    }

    /**
     * Reports that an operator has annulled a fill, which may precede the session. Two sites can each bust one fill in
     * a partition. A session reports that once, but one that resumes from a token may report it again, so book it by
     * {@code fillId}. A drop copy gets the trader's side.
     */
    default void onFillBusted(FillBust bust) {}

    /**
     * Reports that every fill received from this origin log, up to {@code position}, now survives the loss of a site.
     */
    default void onConfirmed(int shard, int origin, long position) {}

    /**
     * Reports that the session gave up on {@code request} without a report. With {@code OUTCOME_UNKNOWN} it may have
     * been executed, in which case its reports still arrive; with any other reason it changed nothing. That includes an
     * order whose reports were all lost with its site, for which the reason is {@code HISTORY_LOST}.
     */
    default void onRejected(Request request, Reason reason, String detail) {}

    default void onMassCancelAccepted(Request request) {}

    /**
     * Override this instead of {@link #onMassCancelAccepted(Request)} to learn whether the mass cancel was a repeat.
     *
     * @param repeated whether the site had applied a mass cancel with this id before, so that this copy ended nothing.
     *     If {@code request} was meant as a new mass cancel, send it again with a new id
     */
    default void onMassCancelAccepted(Request request, boolean repeated) {
        onMassCancelAccepted(request);
    }

    /**
     * Reports that {@code site} has accepted a copy of a cancel or mass cancel that the session's own site has not
     * answered. Its reports follow once the session's site works again, or after a move.
     */
    default void onCancelRelayed(Request cancel, int site) {}

    /**
     * Reports that the session closed while it repeated a cancel or mass cancel that a site had accepted. If that site
     * was lost before it shipped the cancel, the targets still trade, so repeat the cancel in the next session.
     */
    default void onCancelRepeatAbandoned(Request cancel) {}

    /**
     * Reports that a site was retired: its events in this shard and incarnation after {@code lastSurvivor} are void.
     */
    default void onHistoryLost(EventId lastSurvivor) {}

    /**
     * Tells a dealer that the session's site has lost contact with {@code site}, or has regained it and caught up. In
     * between, {@code site} may fill at prices that were amended since, and postings that were cancelled, until they
     * are suspended.
     */
    default void onSiteReachabilityChanged(int site, boolean reachable) {}

    /** Reports the first logon, and each move to another node. */
    default void onConnected(LogonDetails logon) {}

    /** Reports a lost connection. The session reconnects and resends its requests by itself. */
    default void onDisconnected(MulberryException cause) {}

    /** Reports the end of the session; {@code cause} is null if the application closed it. */
    default void onClosed(@Nullable MulberryException cause) {}
}
