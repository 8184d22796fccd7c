package dev.mulberry.fix.marketdata;

import dev.mulberry.client.InstrumentDirectory;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Book;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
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
 * Serves one connection's MarketDataRequests from the venue's book subscriptions. A feed holds only the latest unsent book, so
 * a slow client skips intermediate states instead of falling behind.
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
            rejectRequest(requestId, refusal);
        }
    }

    /** Sends each subscribed book whole again, because a gap fill may have replaced its snapshot or an increment. */
    public void repeatSnapshots() {
        feedsByRequestId.values().forEach(feeds -> feeds.forEach(Feed::scheduleSnapshot));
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
        feedCount += feeds.size();
    }

    /** Returns whether {@code requestId} had any. */
    private boolean stopFeeds(String requestId) {
        List<Feed> feeds = List.copyOf(feedsByRequestId.getOrDefault(requestId, Set.of()));
        feeds.forEach(Feed::stopFeed);
        return !feeds.isEmpty();
    }

    private void rejectRequest(String requestId, RequestRefusal refusal) {
        int code = switch (refusal.getReason()) {
            case UNKNOWN_INSTRUMENT -> MDReqRejReason.UNKNOWN_SYMBOL;
            case OVERLOADED, RATE_LIMIT -> MDReqRejReason.INSUFFICIENT_BANDWIDTH;
            case NOT_PERMITTED, ACCOUNT_DISABLED -> MDReqRejReason.INSUFFICIENT_PERMISSIONS;
            default -> refusal.getCode();
        };
        output.accept(OutboundMessage.ofType(MsgType.MARKET_DATA_REQUEST_REJECT)
                .set(MDReqID.FIELD, requestId)
                .set(MDReqRejReason.FIELD, code == RequestRefusal.OTHER ? "" : Character.toString(code))
                .set(Text.FIELD, refusal.getText())
                .excludeFromResends());
    }

    /** One instrument of one request. */
    private final class Feed {
        private final BookRequest request;
        private final AtomicReference<@Nullable Book> unsentBook = new AtomicReference<>();
        private final CompletableFuture<?> query;
        private @Nullable Book sentBook;
        private boolean stopped;
        private boolean snapshotScheduled;

        Feed(BookRequest request, Instrument instrument) {
            this.request = request;
            this.query = request.subscription()
                    ? venue.subscribeToBook(instrument, request.depth(), UPDATE_INTERVAL, this::onBook)
                    : venue.getBook(instrument, request.depth()).thenAccept(this::onBook);
            var _ = query.whenComplete((_, failure) -> {
                if (failure != null) {
                    steps.addStep(() -> endRequest(failure));
                }
            });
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
            if (!stopped) {
                output.accept(BookMessages.describeBook(request, Objects.requireNonNull(sentBook)));
            }
        }

        private void endRequest(Throwable failure) {
            if (!stopped && stopFeeds(request.id())) {
                rejectRequest(request.id(), RequestRefusal.fromFailure(failure));
            }
        }

        private void stopFeed() {
            stopped = true;
            query.cancel(false);
            memory.releaseBytes(estimateHeapBytes(sentBook));
            feedCount--;
            Set<Feed> feeds = Objects.requireNonNull(feedsByRequestId.get(request.id()));
            feeds.remove(this);
            if (feeds.isEmpty()) {
                feedsByRequestId.remove(request.id());
            }
        }

        private static int estimateHeapBytes(@Nullable Book book) {
            return book == null
                    ? 0
                    : LEVEL_HEAP_BYTES * (book.bids().size() + book.offers().size());
        }
    }
}
