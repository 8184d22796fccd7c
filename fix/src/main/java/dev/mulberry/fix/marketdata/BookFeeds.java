package dev.mulberry.fix.marketdata;

import dev.mulberry.client.InstrumentDirectory;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Book;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Report;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.message.Route;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.field.MDReqID;
import quickfix.field.MDReqRejReason;
import quickfix.field.MsgType;
import quickfix.field.SubscriptionRequestType;
import quickfix.field.Text;

/**
 * Serves one connection's MarketDataRequests from the venue's book subscriptions. A feed holds only the latest unsent
 * book, so a slow client skips intermediate states instead of falling behind.
 */
public final class BookFeeds {
    private static final int MAX_FEED_COUNT = 4096;

    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(50);
    private static final String UNSUBSCRIBE = "2";
    private static final int LEVEL_HEAP_BYTES = 48;

    private final Session venue;
    private final InstrumentDirectory directory;
    private final StepQueue steps;
    private final MemoryBudget.Share memory;
    private final Consumer<OutboundMessage> output;
    private final Consumer<Book> sentBookHandler;
    private final Map<String, Set<Feed>> feedsByRequestId = new HashMap<>();
    private final Map<Integer, Set<Feed>> feedsByInstrumentId = new HashMap<>();
    private int feedCount;

    public BookFeeds(
            Session venue,
            InstrumentDirectory directory,
            StepQueue steps,
            MemoryBudget.Share memory,
            Consumer<OutboundMessage> output,
            Consumer<Book> sentBookHandler) {
        this.venue = venue;
        this.directory = directory;
        this.steps = steps;
        this.memory = memory;
        this.output = output;
        this.sentBookHandler = sentBookHandler;
    }

    public void onRequest(InboundMessage message) {
        String requestId = message.getText(MDReqID.FIELD);
        try {
            if (!message.getText(SubscriptionRequestType.FIELD).equals(UNSUBSCRIBE)) {
                message.requireAnsweredLookup();
                startFeeds(BookRequest.parseRequest(message, directory));
            } else if (!stopFeeds(requestId)) {
                throw new RequestRefusal(Reason.UNKNOWN_TARGET, "no subscription has this MDReqID");
            }
        } catch (RequestRefusal refusal) {
            rejectRequest(requestId, Route.reverse(message), refusal);
        }
    }

    /** Sends each subscribed book whole again, because a gap fill may have replaced its snapshot or an increment. */
    public void repeatSnapshots() {
        feedsByRequestId.values().forEach(feeds -> feeds.forEach(Feed::scheduleSnapshot));
    }

    /**
     * Keeps the books that are older than {@code report} from following it. The venue sends no such book after the
     * report.
     */
    public void onReport(Report report) {
        feedsByInstrumentId
                .getOrDefault(report.instrumentId(), Set.of())
                .forEach(feed -> feed.markIfOutdated(report.eventId()));
    }

    private void startFeeds(BookRequest request) throws RequestRefusal {
        if (feedsByRequestId.containsKey(request.id())) {
            throw new RequestRefusal(MDReqRejReason.DUPLICATE_MDREQID, Reason.REQUEST_ID_REUSED, "MDReqID is in use");
        }
        if (feedCount + request.instruments().size() > MAX_FEED_COUNT) {
            throw new RequestRefusal(
                    Reason.OVERLOADED, "a session can request at most " + MAX_FEED_COUNT + " books at a time");
        }
        Set<Feed> feeds = new HashSet<>();
        request.instruments().forEach(instrument -> feeds.add(new Feed(request, instrument)));
        feedsByRequestId.put(request.id(), feeds);
        for (Feed feed : feeds) {
            feedsByInstrumentId
                    .computeIfAbsent(feed.instrument.id(), _ -> new HashSet<>())
                    .add(feed);
        }
        feedCount += feeds.size();
    }

    private static <K> void removeFeed(Map<K, Set<Feed>> feedsByKey, K key, Feed feed) {
        Set<Feed> feeds = Objects.requireNonNull(feedsByKey.get(key));
        feeds.remove(feed);
        if (feeds.isEmpty()) {
            feedsByKey.remove(key);
        }
    }

    /** Returns whether {@code requestId} had any. */
    private boolean stopFeeds(String requestId) {
        List<Feed> feeds = List.copyOf(feedsByRequestId.getOrDefault(requestId, Set.of()));
        feeds.forEach(Feed::stopFeed);
        return !feeds.isEmpty();
    }

    private void rejectRequest(String requestId, @Nullable Route route, RequestRefusal refusal) {
        int code = switch (refusal.getReason()) {
            case UNKNOWN_INSTRUMENT -> MDReqRejReason.UNKNOWN_SYMBOL;
            case OVERLOADED, RATE_LIMIT -> MDReqRejReason.INSUFFICIENT_BANDWIDTH;
            case NOT_PERMITTED, ACCOUNT_DISABLED -> MDReqRejReason.INSUFFICIENT_PERMISSIONS;
            default -> refusal.getCode();
        };
        output.accept(OutboundMessage.ofType(MsgType.MARKET_DATA_REQUEST_REJECT)
                .setRoute(route)
                .set(MDReqID.FIELD, requestId)
                .set(MDReqRejReason.FIELD, code == RequestRefusal.OTHER ? "" : Character.toString(code))
                .set(Text.FIELD, refusal.getText())
                .excludeFromResends());
    }

    /** One instrument of one request. */
    private final class Feed {
        private final BookRequest request;
        private final Instrument instrument;
        private final AtomicReference<@Nullable Book> unsentBook = new AtomicReference<>();
        private CompletableFuture<?> query;
        private @Nullable Book sentBook;

        /** The cursor of the latest book that a report has overtaken. */
        private @Nullable Cursor outdatedCursor;

        private boolean stopped;
        private boolean snapshotScheduled;

        Feed(BookRequest request, Instrument instrument) {
            this.request = request;
            this.instrument = instrument;
            this.query = startQuery();
        }

        private CompletableFuture<?> startQuery() {
            CompletableFuture<?> started = request.subscription()
                    ? venue.subscribeToBook(instrument, request.depth(), UPDATE_INTERVAL, this::onBook)
                    : venue.getBook(instrument, request.depth()).thenAccept(this::onBook);
            var _ = started.whenComplete((_, failure) -> {
                if (failure != null && !started.isCancelled()) {
                    steps.addStep(() -> endRequest(failure));
                }
            });
            return started;
        }

        /** A running subscription would send no further book if the report has left the levels unchanged. */
        private void restartQuery() {
            query.cancel(false);
            query = startQuery();
        }

        private void markIfOutdated(EventId eventId) {
            Book unsent = unsentBook.get();
            Book latestBook = unsent != null ? unsent : sentBook;
            if (latestBook != null && latestBook.cursor().getPosition(eventId.origin()) < eventId.position()) {
                outdatedCursor = latestBook.cursor();
            }
        }

        private boolean isOutdated(Book book) {
            return book.cursor().equals(outdatedCursor);
        }

        /** Called on the client library's thread. */
        private void onBook(Book book) {
            Book skippedBook = unsentBook.getAndSet(book);
            memory.chargeBytes(estimateHeapBytes(book) - (long) estimateHeapBytes(skippedBook));
            if (skippedBook == null) {
                // The payload stands for the message, and makes a turn of the queue take few deep books.
                steps.addTask(estimateHeapBytes(book), PagedTask.of(this::sendBook));
            }
        }

        private void sendBook() {
            Book book = Objects.requireNonNull(unsentBook.getAndSet(null));
            if (stopped) {
                memory.releaseBytes(estimateHeapBytes(book));
                return;
            }
            if (isOutdated(book)) {
                memory.releaseBytes(estimateHeapBytes(book));
                outdatedCursor = sentBook == null ? null : sentBook.cursor();
                restartQuery();
                return;
            }
            if (sentBook == null) {
                output.accept(BookMessages.describeBook(request, book));
            } else {
                BookMessages.describeChanges(request, sentBook, book)
                        .map(changes -> request.incremental() ? changes : BookMessages.describeBook(request, book))
                        .ifPresent(output);
            }
            memory.releaseBytes(estimateHeapBytes(sentBook));
            sentBook = book;
            sentBookHandler.accept(book);
            if (!request.subscription()) {
                stopFeed();
            }
        }

        private void scheduleSnapshot() {
            if (sentBook != null && !snapshotScheduled) {
                snapshotScheduled = true;
                steps.addTask(estimateHeapBytes(sentBook), PagedTask.of(this::repeatSnapshot));
            }
        }

        private void repeatSnapshot() {
            snapshotScheduled = false;
            if (stopped) {
                return;
            }
            if (unsentBook.get() == null) {
                if (!isOutdated(Objects.requireNonNull(sentBook))) {
                    output.accept(BookMessages.describeBook(request, sentBook));
                    return;
                }
                restartQuery();
            }
            // The next book is then sent whole.
            memory.releaseBytes(estimateHeapBytes(sentBook));
            sentBook = null;
        }

        private void endRequest(Throwable failure) {
            if (!stopped && stopFeeds(request.id())) {
                rejectRequest(request.id(), request.route(), RequestRefusal.fromFailure(failure));
            }
        }

        private void stopFeed() {
            stopped = true;
            query.cancel(false);
            memory.releaseBytes(estimateHeapBytes(sentBook));
            feedCount--;
            removeFeed(feedsByRequestId, request.id(), this);
            removeFeed(feedsByInstrumentId, instrument.id(), this);
        }

        private static int estimateHeapBytes(@Nullable Book book) {
            return book == null
                    ? 0
                    : LEVEL_HEAP_BYTES * (book.bids().size() + book.offers().size());
        }
    }
}
