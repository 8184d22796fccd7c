package dev.mulberry.engine;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.PendingRequests;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.SumTrees;
import dev.mulberry.protocol.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Answers reads. A read runs on one replica only, so it must not change the state, not even to apply a transition. */
final class ShardQueries {
    /** As many as an order's search examines. */
    private static final int MAX_SCREENED_POSTINGS = SearchLimit.LONG_WALK_ROWS;

    private final ShardState state;
    private final Postings postings;
    private final SumTrees trees;
    private final Escrow escrow;

    ShardQueries(ShardState state) {
        this.state = state;
        postings = state.postings();
        trees = postings.getTrees();
        escrow = state.escrow();
    }

    List<BookLevel> getBookLevels(int instrumentId, Side side, int maxLevelCount) {
        List<BookLevel> levels = new ArrayList<>();
        int book = state.books().findBook(instrumentId, side);
        long postingCount = 0;
        int posting = trees.findFirstWeighted(book, Postings.WEIGHT_OFFERED);
        while (posting != NO_ROW && levels.size() < maxLevelCount) {
            long rank = postings.getRank(posting);
            long venueQuantity = IntStream.range(0, MAX_SITE_COUNT)
                    .mapToLong(site -> sumAtRank(book, site, rank))
                    .sum();
            int levelCount = (int) sumAtRank(book, Postings.WEIGHT_OFFERED, rank);
            levels.add(new BookLevel(
                    postings.getPrice(posting),
                    sumAtRank(book, Postings.WEIGHT_TRADABLE, rank),
                    venueQuantity,
                    levelCount));
            postingCount += levelCount;
            posting = trees.findByPrefixSum(book, Postings.WEIGHT_OFFERED, postingCount);
        }
        return levels;
    }

    /** Sums the postings one by one. If {@link #MAX_SCREENED_POSTINGS} do not reach the end of a level, it is the last and incomplete. */
    List<BookLevel> getPermittedBookLevels(
            int instrumentId, Side side, int maxLevelCount, int clientFirmId, LongConsumer rowCountConsumer) {
        if (!state.mayBlockFirm(clientFirmId)) {
            return getBookLevels(instrumentId, side, maxLevelCount);
        }
        List<BookLevel> levels = new ArrayList<>();
        int posting = trees.findFirstWeighted(state.books().findBook(instrumentId, side), Postings.WEIGHT_OFFERED);
        int count = 0;
        for (; posting != NO_ROW && count < MAX_SCREENED_POSTINGS; count++) {
            if (!state.isBlocked(clientFirmId, posting)) {
                long price = postings.getPrice(posting);
                boolean startsLevel = levels.isEmpty() || levels.getLast().price() != price;
                if (startsLevel && levels.size() == maxLevelCount) {
                    break;
                }
                levels.add(addPosting(startsLevel ? new BookLevel(price, 0, 0, 0) : levels.removeLast(), posting));
            }
            posting = trees.findNextWeighted(posting, Postings.WEIGHT_OFFERED);
        }
        rowCountConsumer.accept(count);
        return levels;
    }

    List<PostingQuota> getPostingQuotas(int instrumentId, int skipCount, int maxCount) {
        List<PostingQuota> quotas = new ArrayList<>();
        Map<Integer, long[]> inFlight = state.recentTransfers().sumInFlight();
        int position = 0;
        for (Side side : List.of(Side.BUY, Side.SELL)) {
            int posting = trees.findFirst(state.books().findBook(instrumentId, side));
            for (; posting != NO_ROW && quotas.size() < maxCount; posting = trees.findNext(posting)) {
                if (position++ >= skipCount) {
                    quotas.add(describePosting(posting, inFlight.getOrDefault(posting, new long[MAX_SITE_COUNT])));
                }
            }
        }
        return quotas;
    }

    int scanPostingQuotas(int instrumentId, int cursor, int maxRowCount, List<PostingQuota> quotas) {
        Map<Integer, long[]> inFlight = state.recentTransfers().sumInFlight();
        int lastRow = (int) Math.min(postings.getLastRow(), (long) cursor + maxRowCount);
        IntStream.rangeClosed(cursor + 1, lastRow)
                .filter(row -> postings.isLive(row) && postings.getInstrumentId(row) == instrumentId)
                .forEach(row -> quotas.add(describePosting(row, inFlight.getOrDefault(row, new long[MAX_SITE_COUNT]))));
        return lastRow == postings.getLastRow() ? 0 : lastRow;
    }

    boolean isPostingCancelPending(Event cancelPending) {
        // A copy of the cancel at another site may be final already, but that would have closed the posting.
        int posting = state.postings()
                .findAtSite(
                        cancelPending.getAccountId(),
                        cancelPending.getTargetRequestId(),
                        cancelPending.getInstrumentId(),
                        cancelPending.getInt(EventField.POSTING_SITE));
        return posting != NO_ROW && state.pending().containsRequest(cancelPending);
    }

    int scanPendingCancels(int site, int cursor, int maxRowCount, List<PendingCancel> cancels) {
        PendingRequests pending = state.pending();
        int lastRow = (int) Math.min(pending.getLastRow(), (long) cursor + maxRowCount);
        for (int row = cursor + 1; row <= lastRow; row++) {
            if (pending.isLive(row)
                    && pending.getKind(row) == PendingRequests.KIND_CANCEL
                    && !Sites.contains(pending.getAcknowledgingSites(row), site)) {
                cancels.add(new PendingCancel(
                        pending.getAccountId(row),
                        pending.getRequestId(row),
                        pending.getInstrumentId(row),
                        pending.getTargetRequestId(row)));
            }
        }
        return lastRow == pending.getLastRow() ? 0 : lastRow;
    }

    private BookLevel addPosting(BookLevel level, int posting) {
        long venueQuantity = level.venueQuantity();
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            venueQuantity += trees.getWeight(posting, site);
        }
        return new BookLevel(
                level.price(),
                level.localQuantity() + trees.getWeight(posting, Postings.WEIGHT_TRADABLE),
                venueQuantity,
                level.postingCount() + 1);
    }

    private long sumAtRank(int book, int weight, long rank) {
        return trees.sumThrough(book, weight, rank) - trees.sumThrough(book, weight, rank - 1);
    }

    private PostingQuota describePosting(int posting, long[] inFlightByRecipient) {
        List<Long> shares = new ArrayList<>();
        List<Long> reserves = new ArrayList<>();
        long inFlight = 0;
        long stranded = 0;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            long arriving = Math.min(inFlightByRecipient[site], escrow.getShare(posting, site));
            inFlight += arriving;
            shares.add(escrow.getShare(posting, site) - arriving);
            reserves.add(escrow.getReserve(posting, site));
            stranded += state.contacts().isReachable(site) ? 0 : escrow.getHolding(posting, site);
        }
        return new PostingQuota(
                postings.getAccountId(posting),
                postings.getRequestId(posting),
                postings.getHome(posting),
                postings.getSide(posting),
                state.getPostingState(posting),
                postings.getPrice(posting),
                escrow.getIssued(posting),
                escrow.getFilled(posting),
                escrow.getRetired(posting),
                List.copyOf(shares),
                List.copyOf(reserves),
                inFlight,
                escrow.getInDoubt(posting),
                stranded);
    }
}
