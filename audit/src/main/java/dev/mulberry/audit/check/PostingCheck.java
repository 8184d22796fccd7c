package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Replays the reports of one posting in timestamp order, which extends causal order. */
final class PostingCheck {
    private final ShardRecord shard;
    private final Findings findings;
    private final RequestTrace posting;
    private final BitSet cancellingSites = new BitSet();

    private long finalQuantity;
    private long filledQuantity;
    private long inDoubtQuantity;
    private boolean cancelled;

    /** Fills that traders were told of, and that were then lost with their site. */
    private long voidFilledQuantity;

    /** By request id, the totals of the amends that a lost home may have executed, until a survivor executes them. */
    private final Map<Long, Long> voidAmendQuantities = new HashMap<>();

    /** The lowest total that any request named, and so a lower bound of the total before each amend. */
    private long minRequestedQuantity;

    private PostingCheck(ShardRecord shard, Findings findings, RequestTrace posting, long postedQuantity) {
        minRequestedQuantity = postedQuantity;
        this.shard = shard;
        this.findings = findings;
        this.posting = posting;
    }

    static void checkPostings(ShardRecord shard, Findings findings, Map<Long, RequestTrace> tracesById) {
        Map<Long, PostingCheck> checksById = new HashMap<>();
        tracesById.forEach((requestId, trace) -> {
            if (trace.getRequest() instanceof Post post) {
                checksById.put(requestId, new PostingCheck(shard, findings, trace, post.quantity()));
            }
        });
        for (RequestTrace trace : tracesById.values()) {
            if (trace.getRequest() instanceof Amend amend && amend.quantity() != Protocol.UNCHANGED) {
                PostingCheck check = Objects.requireNonNull(checksById.get(amend.targetRequestId()));
                check.minRequestedQuantity = Math.min(check.minRequestedQuantity, amend.quantity());
                if (check.mayBeLostWithHome(trace)) {
                    check.voidAmendQuantities.put(amend.requestId(), amend.quantity());
                }
            }
        }
        checksById.values().forEach(check -> check.checkPosting(tracesById));
    }

    /** A lost home may have executed a request, and sold from it, without the dealer receiving the answer. */
    private boolean mayBeLostWithHome(RequestTrace request) {
        int home = posting.getFirstCopy().site();
        if (!shard.wasRetired(home)) {
            return false;
        }
        List<Report> answers =
                request.getAnswers().stream().map(Received::report).toList();
        List<Report> homeAnswers = answers.stream()
                .filter(answer -> answer.eventId().origin() == home)
                .toList();
        if (homeAnswers.isEmpty()) {
            return request.getFirstCopy().site() == home
                    || answers.stream().anyMatch(answer -> answer.type() == ReportType.AMEND_PENDING);
        }
        return homeAnswers.stream()
                .anyMatch(answer -> shard.isVoid(answer.eventId()) && answer.type() != ReportType.REJECTED);
    }

    /**
     * Returns the most that the posts and amends which were lost with their site can have added. Only void fills can
     * have used it.
     */
    private long computeVoidIssuedQuantity() {
        long increase = voidAmendQuantities.values().stream()
                .mapToLong(quantity -> quantity - minRequestedQuantity)
                .max()
                .orElse(0);
        return increase + (mayBeLostWithHome(posting) ? ((Post) posting.getRequest()).quantity() : 0);
    }

    private void checkPosting(Map<Long, RequestTrace> tracesById) {
        long voidIssuedQuantity = computeVoidIssuedQuantity();
        for (Received received : posting.reports()) {
            Report report = received.report();
            if (shard.isVoid(report.eventId())) {
                voidFilledQuantity += report.isFill() ? report.quantity() : 0;
            } else {
                applyReport(report, tracesById);
                if (report.type() == ReportType.AMENDED && voidAmendQuantities.remove(report.requestId()) != null) {
                    voidIssuedQuantity = computeVoidIssuedQuantity();
                }
            }
            long unavailableQuantity = Math.max(inDoubtQuantity, voidFilledQuantity - voidIssuedQuantity);
            verifyRule(Rule.NO_OVERSELL, filledQuantity + unavailableQuantity <= finalQuantity, report);
        }
        if (!cancelled) {
            findings.verifyRule(
                    Rule.NO_LOST_INVENTORY,
                    filledQuantity + inDoubtQuantity >= finalQuantity,
                    () -> "sold " + filledQuantity + " of " + finalQuantity + " in " + posting);
        }
    }

    private void applyReport(Report report, Map<Long, RequestTrace> tracesById) {
        switch (report.type()) {
            case POSTED, AMENDED -> {
                long requestedQuantity = switch (RequestTrace.getTrace(tracesById, report.requestId())
                        .getRequest()) {
                    case Post post -> post.quantity();
                    case Amend amend when amend.quantity() != Protocol.UNCHANGED -> amend.quantity();
                    default -> finalQuantity;
                };
                finalQuantity = Math.max(requestedQuantity, Math.min(finalQuantity, filledQuantity + inDoubtQuantity));
                verifyRule(Rule.QUANTITY_AS_REQUESTED, report.quantity() == finalQuantity, report);
            }
            case FILL -> {
                filledQuantity += report.quantity();
                verifyRule(
                        Rule.CANCEL_STOPS_LOCAL_FILLS,
                        !cancellingSites.get(report.eventId().origin()),
                        report);
                if (cancelled) {
                    verifyRule(Rule.FINAL_CANCEL_IS_EXACT, false, report);
                }
            }
            case IN_DOUBT -> inDoubtQuantity = report.quantity();
            case CANCEL_PENDING -> cancellingSites.set(report.eventId().origin());
            case CANCELLED -> {
                cancelled = true;
                // The total of a posting that closed long ago is no longer known.
                boolean totalStated = report.filledQuantity() != Protocol.UNKNOWN_QUANTITY;
                verifyRule(
                        Rule.FINAL_CANCEL_IS_EXACT,
                        totalStated ? report.filledQuantity() == filledQuantity : report.reason() != Reason.NONE,
                        report);
            }
            default -> {}
        }
    }

    private void verifyRule(Rule rule, boolean satisfied, Report report) {
        findings.verifyRule(
                rule,
                satisfied,
                () -> "at " + report.eventId() + ", with " + filledQuantity + " filled, in " + posting);
    }
}
