package dev.mulberry.audit.check;

import dev.mulberry.audit.check.Shortages.Shortage;
import dev.mulberry.audit.record.BookFields;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Side;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Rebuilds the books of one site from the history, in the order in which that site applied the events, and checks that
 * each of its fills took the first posting that it could, and that no order expired while the site could fill it.
 *
 * <p>Shares are lower bounds. A park counts at once and a release never, because the history does not show when either
 * is chosen. A posting with a minimum, or whose reduction needed other sites, may always be passed over.
 */
final class PriorityCheck implements SiteReplay.Listener {
    private static final Comparator<Posting> PRIORITY = Comparator.<Posting>comparingLong(
                    posting -> posting.book.side() == Side.SELL ? posting.price : -posting.price)
            .thenComparingLong(posting -> posting.priorityTimestamp);

    private record Book(int instrumentId, Side side) {}

    private static final class Posting {
        final Book book;
        final PostingId id;
        long price;
        long quantity;
        long priorityTimestamp;
        long minShare;
        boolean exempt;
        boolean suspended;

        /** Whether only a cancel explains why the site passed over it. */
        boolean presumedCancelled;

        Posting(Book book, PostingId id) {
            this.book = book;
            this.id = id;
        }

        void addShare(long change) {
            minShare = Math.max(0, minShare + change);
        }

        void setTerms(HistoryEvent event) {
            if (event.price() != price || event.quantity() > quantity) {
                priorityTimestamp = event.timestamp();
            }
            price = event.price();
            quantity = event.quantity();
        }

        @Override
        public String toString() {
            return "%s in %s (price=%d, priorityTimestamp=%d, minShare=%d)"
                    .formatted(id, book, price, priorityTimestamp, minShare);
        }
    }

    private final int site;
    private final CancelTimes cancelTimes;
    private final Shortages shortages;
    private final Findings findings;
    private final Map<PostingId, Posting> postingsById = new HashMap<>();
    private final Map<Book, NavigableSet<Posting>> fillablePostingsByBook = new HashMap<>();
    private int incarnation = -1;
    private boolean replaced;

    PriorityCheck(int site, CancelTimes cancelTimes, Shortages shortages, Findings findings) {
        this.site = site;
        this.cancelTimes = cancelTimes;
        this.shortages = shortages;
        this.findings = findings;
    }

    @Override
    public void onEvent(HistoryEvent event) {
        if (event.eventId().origin() == site) {
            if (replaced) {
                // A replacement's first event imports the old history, in which the shares are its predecessor's.
                postingsById.keySet().forEach(id -> updatePosting(id, posting -> posting.minShare = 0));
            }
            int eventIncarnation = LogPosition.getIncarnation(event.eventId().position());
            replaced = incarnation >= 0 && eventIncarnation != incarnation;
            incarnation = eventIncarnation;
        }
        applyEvent(event);
    }

    private void applyEvent(HistoryEvent event) {
        BookFields fields = event.book();
        switch (event.type()) {
            case "POSTED" -> addPosting(event);
            case "PRIORITY_INHERITED" ->
                updatePosting(
                        PostingId.ofRequest(event), posting -> posting.priorityTimestamp = fields.priorityTimestamp());
            case "REPRICED", "AMENDED" ->
                updatePosting(PostingId.ofTarget(event), posting -> {
                    posting.addShare(-fields.getQuantity(site));
                    posting.setTerms(event);
                });
            case "REDUCTION_STARTED" -> updatePosting(PostingId.ofTarget(event), posting -> posting.exempt = true);
            case String type when type.equals("TRANSFER") && fields.site() == site -> addItems(fields, /* sign= */ 1);
            case String _ when event.eventId().origin() == site -> applyLocalEvent(event);
            default -> {}
        }
    }

    private void applyLocalEvent(HistoryEvent event) {
        switch (event.type()) {
            case "FILL" -> updatePosting(PostingId.ofFill(event), posting -> checkFill(event, posting));
            case "ORDER_EXPIRED" -> checkExpiry(event);
            case "TRANSFER", "PARK" -> addItems(event.book(), /* sign= */ -1);
            case "SUSPENDED" -> updatePosting(PostingId.ofRequest(event), posting -> posting.suspended = true);
            case "RESUMED" -> updatePosting(PostingId.ofRequest(event), posting -> posting.suspended = false);
            default -> {}
        }
    }

    private void checkFill(HistoryEvent fill, Posting posting) {
        PermissionFilter filter = new PermissionFilter(shortages.controls(), fill.accountId());
        Optional<Posting> skipped =
                findUncancelledPosting(posting.book, fill, filter, other -> PRIORITY.compare(other, posting) < 0);
        filter.verifyRule(
                findings,
                Rule.FILL_FOLLOWS_PRIORITY,
                skipped.isEmpty() && !posting.presumedCancelled,
                () -> fill + " took " + posting
                        + skipped.map(other -> " before " + other).orElse(", which it had passed over"));
        findings.verifyRule(
                Rule.FILL_IS_AT_POSTED_PRICE, fill.price() == posting.price, () -> fill + " took " + posting);
        posting.addShare(-fill.quantity());
    }

    private void checkExpiry(HistoryEvent expiry) {
        Shortage shortage = shortages.findShortage(expiry);
        if (shortage != null) {
            Book book =
                    new Book(expiry.book().instrumentId(), shortage.order().side() == Side.BUY ? Side.SELL : Side.BUY);
            PermissionFilter filter = new PermissionFilter(shortages.controls(), expiry.accountId());
            Optional<Posting> skipped =
                    findUncancelledPosting(book, expiry, filter, posting -> shortage.acceptsPrice(posting.price));
            filter.verifyRule(
                    findings,
                    Rule.ORDER_TAKES_LOCAL_SHARE,
                    skipped.isEmpty(),
                    () -> expiry + " of " + shortage + " left " + skipped);
        }
    }

    /**
     * Returns the first posting of {@code book} that {@code event} should have taken, unless a cancel explains why it
     * did not.
     */
    private Optional<Posting> findUncancelledPosting(
            Book book, HistoryEvent event, PermissionFilter filter, Predicate<Posting> isEligible) {
        for (Iterator<Posting> postings = getFillablePostings(book).iterator(); postings.hasNext(); ) {
            Posting posting = postings.next();
            if (!isEligible.test(posting)) {
                break;
            }
            if (filter.isAllowed(posting.id.accountId())) {
                if (!cancelTimes.mayBeCancelled(posting.id, event)) {
                    return Optional.of(posting);
                }
                postings.remove();
                posting.presumedCancelled = true;
            }
        }
        return Optional.empty();
    }

    private void addPosting(HistoryEvent event) {
        BookFields fields = event.book();
        Book book = new Book(fields.instrumentId(), Objects.requireNonNull(fields.side()));
        PostingId id = PostingId.ofRequest(event);
        postingsById.put(id, new Posting(book, id));
        updatePosting(id, posting -> {
            posting.setTerms(event);
            posting.minShare = fields.getQuantity(site);
            posting.exempt = fields.minQuantity() > 1;
        });
    }

    private void addItems(BookFields fields, int sign) {
        for (BookFields.Item item : fields.listItems()) {
            updatePosting(
                    new PostingId(item.postingAccountId(), item.postingRequestId()),
                    posting -> posting.addShare(sign * item.quantity()));
        }
    }

    /** Applies {@code update} while the posting is outside its book. Ignores the id of an order. */
    private void updatePosting(PostingId id, Consumer<Posting> update) {
        Posting posting = postingsById.get(id);
        if (posting != null) {
            NavigableSet<Posting> fillablePostings = getFillablePostings(posting.book);
            fillablePostings.remove(posting);
            update.accept(posting);
            if (posting.minShare > 0 && !posting.suspended && !posting.exempt) {
                fillablePostings.add(posting);
            }
        }
    }

    private NavigableSet<Posting> getFillablePostings(Book book) {
        return fillablePostingsByBook.computeIfAbsent(
                book,
                _ -> new TreeSet<>(PRIORITY.thenComparingLong(posting -> posting.id.requestId())
                        .thenComparingInt(posting -> posting.id.accountId())));
    }
}
