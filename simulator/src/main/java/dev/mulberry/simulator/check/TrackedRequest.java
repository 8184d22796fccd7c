package dev.mulberry.simulator.check;

import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A request that a client sent, and what the client has received for it so far. */
public final class TrackedRequest<R extends Request> {
    private final List<Report> reports = new ArrayList<>();
    private final R request;
    private final int accountId;
    private final int site;
    private final IntPredicate isSiteLost;
    private Reason reason = Reason.NONE;
    private boolean isFinal;

    TrackedRequest(R request, int accountId, int site, IntPredicate isSiteLost) {
        this.isSiteLost = isSiteLost;
        this.request = request;
        this.accountId = accountId;
        this.site = site;
    }

    public R getRequest() {
        return request;
    }

    public int getAccountId() {
        return accountId;
    }

    /** Returns the site that the request was first sent to. */
    public int getSite() {
        return site;
    }

    /** Returns the reports with this request's id. For a posting they include its fills. */
    public List<Report> getReports() {
        return List.copyOf(reports);
    }

    public boolean hasReport(ReportType type) {
        return reports.stream().anyMatch(report -> report.type() == type);
    }

    public long getFilledQuantity() {
        return reports.stream()
                .filter(Report::isFill)
                .mapToLong(Report::quantity)
                .sum();
    }

    public boolean isAnswered() {
        return isFinal || !reports.isEmpty();
    }

    public boolean isFinal() {
        return isFinal;
    }

    /** Returns whether the request has its final outcome, or is an order that rests. */
    public boolean isSettled() {
        return isFinal || hasReport(ReportType.RESTING);
    }

    /** Returns the reason that came with the final outcome, whether that was a report or an unlogged rejection. */
    public Reason getReason() {
        return reason;
    }

    @Override
    public String toString() {
        return "account " + accountId + " at site " + NodeId.formatSiteName(site) + " " + request + " with reports "
                + reports.stream().map(Report::type).toList();
    }

    /** A cancel follows its session from site to site, so any site may have been the one that accepted it. */
    public boolean mayHaveReachedLostSite() {
        return request.isCancel()
                ? IntStream.range(0, NodeId.MAX_SITE_COUNT).anyMatch(isSiteLost)
                : isSiteLost.test(site);
    }

    IntPredicate getLossTest() {
        return isSiteLost;
    }

    void addReport(Report report) {
        reports.add(report);
        if (report.terminal()) {
            markFinal(report.reason());
        }
    }

    void markFinal(Reason finalReason) {
        isFinal = true;
        reason = finalReason;
    }
}
