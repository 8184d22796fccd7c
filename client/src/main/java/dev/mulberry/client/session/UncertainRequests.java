package dev.mulberry.client.session;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.RequestIdOrder;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The postings and orders of which a copy was lost with a connection and may yet arrive. The next mass cancel names
 * them, because only this session can tell them from later requests of the account. Ids rise within a session.
 */
final class UncertainRequests {
    /** As many as a node keeps for a connection. Each delays the mass cancel, and an overload can refuse any number. */
    private static final int MAX_REFUSED_COUNT = 256;

    /**
     * @param site where the first copy was sent
     * @param overtaken whether a mass cancel that covers it may precede it at that site
     */
    private record Target(Request request, int site, boolean mayBeAtAnotherSite, boolean overtaken) {
        int getInstrumentId() {
            return Objects.requireNonNull(request.instrument()).id();
        }

        Target markOvertaken() {
            return overtaken ? this : new Target(request, site, mayBeAtAnotherSite, /* overtaken= */ true);
        }

        boolean isSettledBy(ExecutionReportDecoder report) {
            boolean ended = report.flags().terminal() && report.reportType() != ReportType.POSTED;
            return (ended || !overtaken) && ReportMatcher.answersRequest(report, request, site);
        }
    }

    private final TreeMap<Long, Target> targetsById = new TreeMap<>();

    /**
     * The targets of which only another process can have a copy in flight. They do not count towards {@link #maxCount}.
     */
    private final TreeSet<Long> refusedIds = new TreeSet<>();

    private final int maxCount;
    private final Runnable onTargetAdded;
    private int site;

    UncertainRequests(int maxCount, Runnable onTargetAdded) {
        this.maxCount = maxCount;
        this.onTargetAdded = onTargetAdded;
    }

    int getCount() {
        return targetsById.size();
    }

    void addRequest(Request request) {
        refusedIds.remove(request.requestId());
        if (addTarget(request) && targetsById.size() - refusedIds.size() > maxCount) {
            targetsById.pollFirstEntry();
        }
    }

    /**
     * Adds a request that was reported as {@code OUTCOME_UNKNOWN}, although this session's copies may all have been
     * refused.
     */
    void addRefusedRequest(Request request) {
        if (addTarget(request)) {
            refusedIds.add(request.requestId());
            if (refusedIds.size() > MAX_REFUSED_COUNT) {
                targetsById.remove(refusedIds.pollFirst());
            }
        }
    }

    /**
     * Adds a request that may start after a mass cancel that covers it, and so must be named for as long as it is live.
     * Returns whether it is a posting or order that was not known as such.
     */
    boolean addOvertakenRequest(Request request) {
        addRequest(request);
        Target target = targetsById.get(request.requestId());
        if (target == null || target.overtaken()) {
            return false;
        }
        targetsById.put(request.requestId(), target.markOvertaken());
        return true;
    }

    /** Returns whether {@code request} is a posting or order that was absent. */
    private boolean addTarget(Request request) {
        onTargetAdded.run();
        return (request instanceof Post || request instanceof Order)
                && targetsById.putIfAbsent(
                                request.requestId(),
                                new Target(request, site, /* mayBeAtAnotherSite= */ false, /* overtaken= */ false))
                        == null;
    }

    void onConnected(int newSite) {
        site = newSite;
    }

    /**
     * A report of the same id on another instrument, or from another site, does not keep the lost copy from running.
     */
    void onReport(ExecutionReportDecoder report) {
        if (targetsById.isEmpty()) {
            return;
        }
        boolean cancelled = report.reportType() == ReportType.CANCELLED;
        Target target = targetsById.get(cancelled ? report.targetRequestId() : report.requestId());
        if (target != null
                && (cancelled ? target.getInstrumentId() == report.instrumentId() : target.isSettledBy(report))) {
            targetsById.remove(target.request().requestId());
        }
    }

    /**
     * Returns the targets whose ids show that they precede {@code massCancel}, which may be from another process's id
     * sequence.
     */
    UncertainRequests selectEarlierRequests(Request massCancel) {
        UncertainRequests selected = new UncertainRequests(maxCount, onTargetAdded);
        targetsById.headMap(massCancel.requestId()).forEach((requestId, target) -> {
            if (RequestIdOrder.isEarlier(requestId, massCancel.requestId())) {
                selected.targetsById.put(requestId, target);
            }
        });
        return selected;
    }

    void addAll(UncertainRequests source) {
        onTargetAdded.run();
        targetsById.putAll(source.targetsById);
    }

    void onSiteChanged() {
        targetsById.replaceAll((requestId, target) ->
                new Target(target.request(), target.site(), /* mayBeAtAnotherSite= */ true, target.overtaken()));
    }

    /**
     * Writes the frames that precede a copy of {@code massCancel}. That copy can reach another site ahead of these
     * names, so only the end of a named request settles it.
     */
    void writeWithdrawals(PendingRequest pending, SentNames names, SentNames.Batch batch, FrameWriter writer) {
        Request massCancel = pending.request;
        targetsById.headMap(massCancel.requestId()).replaceAll((requestId, target) -> {
            if (!isCovered(target, pending)) {
                return target;
            }
            names.writeName(
                    batch, massCancel, requestId, target.getInstrumentId(), target.mayBeAtAnotherSite(), writer);
            return target.markOvertaken();
        });
    }

    /**
     * A request of another site stays until its cancel is final, because a repeat of the mass cancel may reach that
     * site first.
     */
    void onMassCancelAccepted(PendingRequest massCancel) {
        targetsById
                .headMap(massCancel.getId())
                .values()
                .removeIf(target -> !target.mayBeAtAnotherSite() && isCovered(target, massCancel));
    }

    /** A lower id than that of another process's mass cancel can be a later one, of another sequence. */
    private static boolean isCovered(Target target, PendingRequest massCancel) {
        return massCancel.request.coversInstrument(target.getInstrumentId())
                && (!MassCancelSender.getCopies(massCancel).isForeign
                        || RequestIdOrder.isEarlier(target.request().requestId(), massCancel.getId()));
    }
}
