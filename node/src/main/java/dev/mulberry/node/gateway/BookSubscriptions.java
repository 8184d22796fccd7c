package dev.mulberry.node.gateway;

import dev.mulberry.engine.state.WorkBudget;
import dev.mulberry.node.feed.BatchReader;
import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.feed.codec.MessageHeaderDecoder;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.runtime.FairScheduler;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.BookDecoder;
import dev.mulberry.protocol.BookEncoder;
import dev.mulberry.protocol.BookQueryDecoder;
import dev.mulberry.protocol.BookQueryEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.storage.RunningHash;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Conflated book updates. The gateway polls each subscribed book once for all its sessions of one firm, and passes it
 * on when it has changed. The leader keeps no state and does no work per order, and a slow reader simply gets the
 * latest book later.
 */
final class BookSubscriptions {
    /** Refreshes happen on this grid, so it is also the shortest update interval. */
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Bounds the load on the leaders. With more books due than this, accounts take turns. */
    private static final int MAX_REFRESHES_PER_TICK = 128;

    private static final int MAX_VISITS_PER_TICK = 4096;
    private static final int ROWS_PER_REFRESH = 256;

    /** Copying, encrypting and sending this much of a book costs one row of the work budget. */
    private static final int BYTES_PER_ROW = 64;

    /** The {@code firmId} of dealers, operators and viewers, which see every posting. */
    private static final int WHOLE_BOOK = -1;

    private record BookKey(Instrument instrument, int depth, int firmId) {}

    private final Map<BookKey, BookFeed> feedsByKey = new HashMap<>();
    private final ArrayDeque<BookFeed> visitOrder = new ArrayDeque<>();
    private final Map<Session, Map<Long, Subscriber>> subscribersBySession = new HashMap<>();
    private final GatewayContext context;
    private final List<ShardChannel> channels;
    private final QueryRouter router;
    private final FairScheduler dueRefreshes = new FairScheduler();
    private final MemoryLimit memory;
    private long nextTickNanos;

    BookSubscriptions(GatewayContext context, List<ShardChannel> channels, QueryRouter router) {
        this.context = context;
        this.channels = channels;
        this.router = router;
        memory = context.getMemoryLimit(ClientResource.BOOK_SUBSCRIPTIONS);
    }

    void addSubscription(Session session, Instrument instrument, BookQueryDecoder query) {
        removeSubscription(session, query.queryId());
        Map<Long, Subscriber> subscribers = subscribersBySession.computeIfAbsent(session, _ -> new HashMap<>());
        Rejection rejection = memory.acquireUnit(session.getUsage());
        if (rejection != null) {
            session.rejectQuery(query.queryId(), rejection);
            return;
        }
        BookFeed feed = findOrCreateFeed(new BookKey(instrument, query.depth(), getFirmId(session)));
        Subscriber subscriber = new Subscriber(session, feed, query, context.getNowNanos());
        subscribers.put(query.queryId(), subscriber);
        feed.subscribers.add(subscriber);
        feed.nextRefreshNanos = 0;
    }

    void removeSubscription(Session session, long queryId) {
        Map<Long, Subscriber> subscribers = subscribersBySession.get(session);
        Subscriber subscriber = subscribers == null ? null : subscribers.remove(queryId);
        if (subscriber != null) {
            releaseSubscriber(subscriber);
        }
    }

    void removeSession(Session session) {
        Map<Long, Subscriber> subscribers = subscribersBySession.remove(session);
        if (subscribers != null) {
            subscribers.values().forEach(this::releaseSubscriber);
        }
    }

    long poll(long nowNanos) {
        if (nowNanos >= nextTickNanos) {
            nextTickNanos = nowNanos + TICK_NANOS;
            refreshDueFeeds(nowNanos);
        }
        return visitOrder.isEmpty() ? Loop.NO_DEADLINE : nextTickNanos;
    }

    private BookFeed findOrCreateFeed(BookKey key) {
        return feedsByKey.computeIfAbsent(key, _ -> {
            visitOrder.addFirst(new BookFeed(key));
            return visitOrder.getFirst();
        });
    }

    private static int getFirmId(Session session) {
        Account account = session.getAccount();
        return account.role() == AccountRole.TRADER ? account.firm().id() : WHOLE_BOOK;
    }

    private void releaseSubscriber(Subscriber subscriber) {
        subscriber.feed.subscribers.remove(subscriber);
        memory.addUnits(subscriber.session.getUsage(), -1);
    }

    private void refreshDueFeeds(long nowNanos) {
        for (int visitCount = Math.min(visitOrder.size(), MAX_VISITS_PER_TICK); visitCount > 0; visitCount--) {
            BookFeed feed = visitOrder.remove();
            if (feed.subscribers.isEmpty()) {
                feedsByKey.remove(feed.key);
                continue;
            }
            visitOrder.add(feed);
            if (!feed.refreshing && nowNanos >= feed.nextRefreshNanos) {
                feed.refreshing = true;
                int accountId = feed.selectChargedAccountId();
                dueRefreshes.addJob(accountId, () -> feed.startRefresh(accountId));
            }
        }
        dueRefreshes.getBudget().reset((long) MAX_REFRESHES_PER_TICK * (ROWS_PER_REFRESH + WorkBudget.ROWS_PER_STEP));
        dueRefreshes.runJobs();
    }

    private static final class Subscriber {
        final Session session;
        BookFeed feed;
        final long queryId;
        final Cursor requiredCursor;
        final long intervalNanos;
        long dueNanos;
        long sentVersion;
        boolean updateQueued;

        Subscriber(Session session, BookFeed feed, BookQueryDecoder query, long nowNanos) {
            this.session = session;
            this.feed = feed;
            queryId = query.queryId();
            requiredCursor = Cursor.of(query::cursor);
            intervalNanos = TimeUnit.MILLISECONDS.toNanos(query.updateIntervalMillis());
            dueNanos = nowNanos;
        }
    }

    private final class BookFeed implements PendingQuery.Receiver {
        private static final int BODY_OFFSET = Protocol.LENGTH_PREFIX_BYTES + MessageHeaderDecoder.ENCODED_LENGTH;

        /** The halt flag and the levels. The cursor before them changes with every other instrument of the shard. */
        private static final int CONTENT_OFFSET = BODY_OFFSET + BookDecoder.haltedEncodingOffset();

        final BookKey key;
        final Set<Subscriber> subscribers = new LinkedHashSet<>();

        /** Detects a change. Keeping the books themselves would take up to 58 KB per subscription. */
        long contentHash;

        long version;
        boolean refreshing;
        long nextRefreshNanos;

        BookFeed(BookKey key) {
            this.key = key;
        }

        /**
         * Returns the subscriber's account with the fewest subscriptions, so that no other account's queue delays it.
         */
        int selectChargedAccountId() {
            return Collections.min(
                            subscribers,
                            Comparator.comparingLong(subscriber -> memory.getUsedUnits(subscriber.session.getUsage())))
                    .session
                    .getAccount()
                    .id();
        }

        /** Moves the subscribers whose accounts have been given a firm, and returns whether there were any. */
        private boolean moveSubscribersWithNewFirm() {
            return key.firmId() == Firm.NONE.id()
                    && subscribers.removeIf(subscriber -> {
                        int firmId = getFirmId(subscriber.session);
                        if (firmId != key.firmId()) {
                            subscriber.feed = findOrCreateFeed(new BookKey(key.instrument(), key.depth(), firmId));
                            subscriber.feed.subscribers.add(subscriber);
                            subscriber.feed.nextRefreshNanos = 0;
                            subscriber.sentVersion = 0;
                        }
                        return firmId != key.firmId();
                    });
        }

        void startRefresh(int accountId) {
            if (moveSubscribersWithNewFirm() || subscribers.isEmpty()) {
                refreshing = false;
                return;
            }
            dueRefreshes.getBudget().spendRows(ROWS_PER_REFRESH);
            FrameWriter frame = new FrameWriter();
            frame.endFrame(frame.beginFrame(new BookQueryEncoder())
                    .instrumentId(key.instrument().id())
                    .depth(key.depth()));
            router.submitQuery(new PendingQuery(key.instrument().shard(), frame, accountId, new Cursor()), this);
        }

        @Override
        public boolean isReady() {
            return true;
        }

        @Override
        public boolean isShared() {
            return true;
        }

        @Override
        public boolean isClosed() {
            return subscribers.isEmpty();
        }

        @Override
        public void onFailure(Rejection rejection) {
            refreshing = false;
        }

        @Override
        public void onResult(DirectBuffer frames, boolean last) {
            refreshing = false;
            MessageBounds.checkField(
                    "the length of a book", frames.capacity(), CONTENT_OFFSET, Protocol.MAX_MESSAGE_BYTES);
            long previousHash = contentHash;
            contentHash =
                    RunningHash.extend(RunningHash.INITIAL, frames, CONTENT_OFFSET, frames.capacity() - CONTENT_OFFSET);
            if (contentHash != previousHash || version == 0) {
                version++;
            }
            UnsafeBuffer bookFrame = new UnsafeBuffer(BatchReader.copyBytes(frames, 0, frames.capacity()));
            BookDecoder book =
                    new BookDecoder().wrap(frames, BODY_OFFSET, BookDecoder.BLOCK_LENGTH, BookDecoder.SCHEMA_VERSION);
            Cursor bookCursor = Cursor.of(book::cursor);
            long nowNanos = context.getNowNanos();
            nextRefreshNanos = Loop.NO_DEADLINE;
            for (Subscriber subscriber : List.copyOf(subscribers)) {
                if (nowNanos >= subscriber.dueNanos) {
                    updateSubscriber(subscriber, bookFrame, bookCursor, nowNanos);
                }
                nextRefreshNanos = Math.min(nextRefreshNanos, subscriber.dueNanos);
            }
        }

        private void updateSubscriber(Subscriber subscriber, UnsafeBuffer bookFrame, Cursor bookCursor, long nowNanos) {
            ShardProgress progress = channels.get(key.instrument().shard()).getProgress();
            Rejection failure = progress.checkWait(subscriber.requiredCursor, nowNanos - subscriber.dueNanos);
            if (failure != null) {
                progress.sendPassedCutoffs(subscriber.session, subscriber.requiredCursor);
                subscriber.session.rejectQuery(subscriber.queryId, failure);
                removeSubscription(subscriber.session, subscriber.queryId);
            } else if (bookCursor.covers(subscriber.requiredCursor)) {
                subscriber.dueNanos = nowNanos + subscriber.intervalNanos;
                if (subscriber.sentVersion != version && !subscriber.updateQueued) {
                    subscriber.updateQueued = true;
                    long frameVersion = version;
                    context.getScheduler()
                            .addJob(
                                    subscriber.session.getAccount().id(),
                                    () -> sendUpdate(subscriber, bookFrame, bookCursor, frameVersion));
                }
            }
        }

        /** A session that has moved may have had reports that this site lacks, which no book here covers. */
        private boolean coversReports(Cursor bookCursor, Session session) {
            int shardId = key.instrument().shard();
            Cursor known = channels.get(shardId).getProgress().getCursor();
            return !session.isSubscribed()
                    || bookCursor.covers(Cursor.of(
                            origin -> Math.min(known.get(origin), session.getDeliveredPosition(shardId, origin))));
        }

        /** A book that a report has overtaken is skipped, and the next refresh replaces it. */
        private void sendUpdate(Subscriber subscriber, UnsafeBuffer bookFrame, Cursor bookCursor, long frameVersion) {
            subscriber.updateQueued = false;
            if (!coversReports(bookCursor, subscriber.session)) {
                subscriber.dueNanos = context.getNowNanos();
                nextRefreshNanos = 0;
            } else if (subscribers.contains(subscriber) && subscriber.session.isWritable()) {
                subscriber.sentVersion = frameVersion;
                new BookEncoder().wrap(bookFrame, BODY_OFFSET).queryId(subscriber.queryId);
                subscriber.session.getOutput().appendFrames(bookFrame, 0, bookFrame.capacity());
                context.spendRows(bookFrame.capacity() / BYTES_PER_ROW);
            }
        }
    }
}
