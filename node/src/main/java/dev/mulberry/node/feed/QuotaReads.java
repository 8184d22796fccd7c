package dev.mulberry.node.feed;

import dev.mulberry.engine.PostingQuota;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.QuotaEncoder;
import dev.mulberry.protocol.QuotaQueryDecoder;
import dev.mulberry.protocol.Reason;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Answers quota queries. All pages of an answer come from one copy of the instrument's postings, because trading between
 * two pages of the live book would omit or repeat some. A query whose copy is gone, as after a leader change, is refused.
 */
final class QuotaReads {
    private static final int PAGE_SIZE = 512;
    private static final int MAX_UNFINISHED_COUNT = 32;

    /** Oldest first, by the id of the query's first step. */
    private final LinkedHashMap<Long, List<PostingQuota>> unfinishedAnswers = new LinkedHashMap<>();

    private final MergedHistory history;

    QuotaReads(MergedHistory history) {
        this.history = history;
    }

    /** The continuation holds the number of postings sent and the answer's id. */
    void sendPage(QueryStep step, QuotaQueryDecoder query) {
        int sentCount = (int) step.continuation().get(0);
        long answerId = sentCount == 0 ? step.stepId() : step.continuation().get(1);
        List<PostingQuota> answer = unfinishedAnswers.remove(answerId);
        if (answer == null && sentCount > 0) {
            step.sendRejection(query.queryId(), Reason.UNAVAILABLE, "the answer was interrupted; repeat the query");
            return;
        }
        if (answer == null) {
            answer = step.shard().getEngine().getPostingQuotas(query.instrumentId(), 0, Integer.MAX_VALUE).stream()
                    .filter(quota -> step.maySeeAccount(quota.accountId()))
                    .toList();
        }
        int endIndex = Math.min(answer.size(), sentCount + PAGE_SIZE);
        boolean last = endIndex == answer.size();
        if (!last) {
            unfinishedAnswers.put(answerId, answer);
        }
        if (unfinishedAnswers.size() > MAX_UNFINISHED_COUNT) {
            unfinishedAnswers.pollFirstEntry();
        }
        step.sendPart(
                encodePage(query, answer.subList(sentCount, endIndex), last),
                last,
                new Cursor().setAll(endIndex, answerId, 0));
    }

    private FrameWriter encodePage(QuotaQueryDecoder query, List<PostingQuota> page, boolean last) {
        FrameWriter frames = new FrameWriter();
        QuotaEncoder encoder = frames.beginFrame(new QuotaEncoder())
                .queryId(query.queryId())
                .instrumentId(query.instrumentId())
                .last(Protocol.encodeBoolean(last));
        history.getEnd().writeTo(encoder::putCursor);
        QuotaEncoder.PostingsEncoder postings = encoder.postingsCount(page.size());
        page.forEach(quota -> writeQuota(postings.next(), quota));
        frames.endFrame(encoder);
        return frames;
    }

    private static void writeQuota(QuotaEncoder.PostingsEncoder encoder, PostingQuota quota) {
        encoder.accountId(quota.accountId())
                .requestId(quota.requestId())
                .homeSite((short) quota.homeSite())
                .side(quota.side())
                .state(quota.state())
                .price(quota.price())
                .issued(quota.issued())
                .filled(quota.filled())
                .retired(quota.retired())
                .inFlight(quota.inFlight())
                .inDoubt(quota.inDoubt())
                .stranded(quota.stranded());
        for (int site = 0; site < Protocol.MAX_SITE_COUNT; site++) {
            encoder.shares(site, quota.shares().get(site))
                    .reserves(site, quota.reserves().get(site));
        }
    }
}
