package dev.mulberry.audit.check;

import dev.mulberry.audit.check.Shortages.Shortage;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * Follows the unfilled quantity of each posting at all sites together, as one site knows it. It omits postings with a
 * minimum, those that were ever frozen or suspended, and all after a retirement, because an unknown part of them is
 * then in doubt.
 */
final class SoldOutCheck implements SiteReplay.Listener {
    private static final Comparator<Posting> BEST_PRICE_FIRST = Comparator.<Posting>comparingLong(
                    posting -> posting.book().isOffer() ? posting.price() : -posting.price())
            .thenComparing(Posting::id, PostingId.ID_ORDER);

    private record Book(int instrumentId, boolean isOffer) {}

    private record Posting(PostingId id, Book book, long price, long quantity, long filledQuantity) {
        Posting withTerms(HistoryEvent event) {
            return new Posting(id, book, event.price(), event.quantity(), filledQuantity);
        }

        Posting withFill(HistoryEvent fill) {
            return new Posting(id, book, price, quantity, filledQuantity + fill.quantity());
        }

        boolean isSoldOut() {
            return filledQuantity >= quantity;
        }
    }

    private final int site;
    private final CancelTimes cancelTimes;
    private final Shortages shortages;
    private final Findings findings;
    private final Map<PostingId, Posting> postingsById = new HashMap<>();
    private final Map<Book, NavigableSet<Posting>> unsoldPostingsByBook = new HashMap<>();
    private boolean hasRetirement;

    SoldOutCheck(int site, CancelTimes cancelTimes, Shortages shortages, Findings findings) {
        this.site = site;
        this.cancelTimes = cancelTimes;
        this.shortages = shortages;
        this.findings = findings;
    }

    @Override
    public void onEvent(HistoryEvent event) {
        if (event.eventId().origin() == site && !hasRetirement) {
            checkLocalEvent(event);
        }
        switch (event.type()) {
            case "POSTED" -> addPosting(event);
            case "FILL" -> updatePosting(PostingId.ofFill(event), posting -> posting.withFill(event));
            case "REPRICED", "AMENDED" -> updatePosting(PostingId.ofTarget(event), posting -> posting.withTerms(event));
            case "REDUCTION_STARTED" -> removePosting(PostingId.ofTarget(event));
            case "SUSPENDED" -> removePosting(PostingId.ofRequest(event));
            case "SITE_RETIRED" -> hasRetirement = true;
            default -> {}
        }
    }

    private void checkLocalEvent(HistoryEvent event) {
        Posting amended = event.type().equals("AMENDED") ? postingsById.get(PostingId.ofTarget(event)) : null;
        if (amended != null && event.quantity() > amended.quantity()) {
            findings.verifyRule(
                    Rule.SOLD_OUT_POSTING_STAYS_CLOSED, !amended.isSoldOut(), () -> event + " increases " + amended);
        }
        Shortage shortage = shortages.findShortage(event);
        if (shortage != null && shortage.reason() == Reason.SOLD_OUT) {
            NavigableSet<Posting> postings = getUnsoldPostings(
                    new Book(event.book().instrumentId(), shortage.order().side() == Side.BUY));
            while (!postings.isEmpty()
                    && cancelTimes.mayBeCancelled(postings.first().id(), event)) {
                removePosting(postings.first().id());
            }
            PermissionFilter filter = new PermissionFilter(shortages.controls(), event.accountId());
            Optional<Posting> ignored = postings.stream()
                    .takeWhile(posting -> shortage.acceptsPrice(posting.price()))
                    .filter(posting -> !cancelTimes.mayBeCancelled(posting.id(), event)
                            && filter.isAllowed(posting.id().accountId()))
                    .findFirst();
            filter.verifyRule(
                    findings,
                    Rule.SOLD_OUT_IS_TRUE,
                    ignored.isEmpty(),
                    () -> event + " of " + shortage + " ignores " + ignored);
        }
    }

    private void addPosting(HistoryEvent posted) {
        if (posted.book().minQuantity() <= 1) {
            Book book = new Book(posted.book().instrumentId(), posted.book().side() == Side.SELL);
            putPosting(new Posting(PostingId.ofRequest(posted), book, posted.price(), posted.quantity(), 0));
        }
    }

    private void updatePosting(PostingId id, UnaryOperator<Posting> update) {
        Posting posting = postingsById.get(id);
        if (posting != null) {
            removePosting(id);
            putPosting(update.apply(posting));
        }
    }

    private void putPosting(Posting posting) {
        postingsById.put(posting.id(), posting);
        if (!posting.isSoldOut()) {
            getUnsoldPostings(posting.book()).add(posting);
        }
    }

    private void removePosting(PostingId id) {
        Posting posting = postingsById.remove(id);
        if (posting != null) {
            getUnsoldPostings(posting.book()).remove(posting);
        }
    }

    private NavigableSet<Posting> getUnsoldPostings(Book book) {
        return unsoldPostingsByBook.computeIfAbsent(book, _ -> new TreeSet<>(BEST_PRICE_FIRST));
    }
}
