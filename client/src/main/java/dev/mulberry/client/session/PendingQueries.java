package dev.mulberry.client.session;

import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.UnsubscribeDecoder;
import dev.mulberry.protocol.UnsubscribeEncoder;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The queries that await an answer, and the open subscriptions. */
final class PendingQueries {
    private static final int MAX_QUERY_COUNT = 65_536;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** Every answer starts with its queryId, which is all that this decoder reads. */
    private final UnsubscribeDecoder queryIdDecoder = new UnsubscribeDecoder();

    private final Map<Long, Query<?>> queriesById = new LinkedHashMap<>();

    /** Holds the queries that can time out. Insertion order is expiry order. */
    private final Map<Long, Long> expiryNanosById = new LinkedHashMap<>();

    /** Holds the refused queries that are sent again. Insertion order is due order. */
    private final Map<Long, Long> retryNanosById = new LinkedHashMap<>();

    private final Cursors cursors;
    private final Duration timeout;

    /** Query ids are random, so that an operator command can use its own as an id that is unique in the venue. */
    private final RandomGenerator random;

    private int nodeSchemaVersion;

    PendingQueries(Cursors cursors, Duration timeout, RandomGenerator random) {
        this.random = random;
        this.cursors = cursors;
        this.timeout = timeout;
    }

    boolean isEmpty() {
        return queriesById.isEmpty();
    }

    boolean isAnswerExpected() {
        return !expiryNanosById.isEmpty();
    }

    void addQuery(Query<?> query, @Nullable FrameWriter writer, long nowNanos) {
        if (queriesById.size() >= MAX_QUERY_COUNT) {
            query.getResult()
                    .completeExceptionally(new MulberryException(
                            Reason.OVERLOADED, "the session has " + MAX_QUERY_COUNT + " open queries"));
            return;
        }
        long queryId = random.nextLong(Long.MAX_VALUE);
        query.queryId = queryId;
        queriesById.put(queryId, query);
        expiryNanosById.put(queryId, nowNanos + timeout.toNanos());
        if (writer != null && !failIfUnsupported(query)) {
            query.encodeQuery(queryId, cursors, writer);
        }
    }

    void resendQueries(FrameWriter writer, int schemaVersion) {
        nodeSchemaVersion = schemaVersion;
        retryNanosById.clear();
        for (Query<?> query : List.copyOf(queriesById.values())) {
            if (query.getResult().isDone()) {
                removeQuery(query.queryId);
            } else if (!failIfUnsupported(query)) {
                query.encodeQuery(query.queryId, cursors, writer);
            }
        }
    }

    private boolean failIfUnsupported(Query<?> query) {
        boolean isUnsupported = nodeSchemaVersion < query.getMinSchemaVersion();
        if (isUnsupported) {
            failQuery(
                    query.queryId,
                    new MulberryException(
                            Reason.UNSUPPORTED_VERSION,
                            "the query needs schema version " + query.getMinSchemaVersion() + ", and the node has "
                                    + nodeSchemaVersion + "; upgrade the sites first"));
        }
        return isUnsupported;
    }

    void onAnswer(Frame frame, FrameWriter writer, long nowNanos) {
        long queryId = frame.decode(queryIdDecoder).queryId();
        Query<?> query = queriesById.get(queryId);
        if (query == null) {
            return;
        }
        if (!query.getResult().isDone()) {
            query.onAnswer(frame, cursors);
        }
        if (query.getResult().isDone()) {
            endQuery(query, writer);
        } else if (query.isSubscription()) {
            expiryNanosById.remove(queryId);
            query.lastRejection = null;
        } else {
            // The timeout applies to each part, because a search of a long history has any number of them.
            expiryNanosById.remove(queryId);
            expiryNanosById.put(queryId, nowNanos + timeout.toNanos());
        }
    }

    /** Forgets a query whose future is done, and releases a subscription at the node. */
    void endQuery(Query<?> query, @Nullable FrameWriter writer) {
        if (removeQuery(query.queryId) != null && query.isSubscription() && writer != null) {
            writer.endFrame(writer.beginFrame(new UnsubscribeEncoder()).queryId(query.queryId));
        }
    }

    void onRejected(long queryId, MulberryException cause, long nowNanos) {
        Query<?> query = queriesById.get(queryId);
        if (query != null && query.isRetryable(cause.getReason())) {
            query.lastRejection = cause;
            retryNanosById.put(queryId, nowNanos + RETRY_DELAY.toNanos());
        } else {
            failQuery(queryId, cause);
        }
    }

    private void failQuery(long queryId, MulberryException cause) {
        Query<?> query = removeQuery(queryId);
        if (query != null) {
            query.getResult().completeExceptionally(cause);
        }
    }

    void failAllQueries(MulberryException cause) {
        List.copyOf(queriesById.keySet()).forEach(queryId -> failQuery(queryId, cause));
    }

    /** Fails the queries that have timed out, repeats the refused ones, and returns the next deadline. */
    long poll(@Nullable FrameWriter writer, long nowNanos) {
        return Math.min(writer == null ? Long.MAX_VALUE : retryQueries(writer, nowNanos), expireQueries(nowNanos));
    }

    private long retryQueries(FrameWriter writer, long nowNanos) {
        while (!retryNanosById.isEmpty()) {
            Map.Entry<Long, Long> oldest = retryNanosById.entrySet().iterator().next();
            if (nowNanos < oldest.getValue()) {
                return oldest.getValue();
            }
            long queryId = oldest.getKey();
            retryNanosById.remove(queryId);
            Objects.requireNonNull(queriesById.get(queryId)).encodeQuery(queryId, cursors, writer);
        }
        return Long.MAX_VALUE;
    }

    private long expireQueries(long nowNanos) {
        while (!expiryNanosById.isEmpty()) {
            Map.Entry<Long, Long> oldest = expiryNanosById.entrySet().iterator().next();
            if (nowNanos < oldest.getValue()) {
                return oldest.getValue();
            }
            Query<?> query = Objects.requireNonNull(queriesById.get(oldest.getKey()));
            MulberryException lastRejection = query.lastRejection;
            failQuery(
                    oldest.getKey(),
                    lastRejection != null
                            ? lastRejection
                            : new MulberryException(
                                    query.getTimeoutReason(), "no answer within " + timeout.toMillis() + " ms"));
        }
        return Long.MAX_VALUE;
    }

    private @Nullable Query<?> removeQuery(long queryId) {
        expiryNanosById.remove(queryId);
        retryNanosById.remove(queryId);
        return queriesById.remove(queryId);
    }
}
