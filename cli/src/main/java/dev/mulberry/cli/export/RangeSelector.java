package dev.mulberry.cli.export;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Finds the end of each shard's range, and waits until the stable history holds what an export must contain. */
public final class RangeSelector {
    /** The earliest time that a digest query can name, because 0 means the frontier. */
    public static final long FIRST_TIMESTAMP = 1;

    public static final long FRONTIER = 0;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** These carry no data, and the last acknowledgements of an idle shard never become stable. */
    private static final Set<String> UNAWAITED_TYPES = Set.of("IMPORTED", "FRONTIER_MARKER");

    /** {@code Session.getDigest}. */
    public interface DigestReader {
        CompletableFuture<HistoryDigest> getDigest(int shard, long throughTimestamp);
    }

    private final DigestReader digests;
    private final Function<HistoryQuery, CompletableFuture<HistoryPage>> history;
    private final int shardCount;
    private final Duration timeout;

    public RangeSelector(
            DigestReader digests,
            Function<HistoryQuery, CompletableFuture<HistoryPage>> history,
            int shardCount,
            Duration timeout) {
        this.digests = digests;
        this.history = history;
        this.shardCount = shardCount;
        this.timeout = timeout;
    }

    /** Returns whether retention has archived the first events of {@code shard}. */
    public static boolean hasArchivedEvents(DigestReader digests, int shard) {
        // Only stable events are archived, and a digest needs a frontier.
        return readDigestUnless(Reason.HISTORY_EXPIRED, digests.getDigest(shard, FRONTIER))
                .map(end -> end.throughTimestamp() >= FIRST_TIMESTAMP
                        && readDigestUnless(Reason.HISTORY_EXPIRED, digests.getDigest(shard, FIRST_TIMESTAMP))
                                .isEmpty())
                .orElse(true);
    }

    /**
     * Returns {@code history} with a check of each read from the beginning, which would skip archived events. Retention
     * can run at any time, and each replica at its own, so the check both precedes and follows the read.
     */
    public static Function<HistoryQuery, CompletableFuture<HistoryPage>> checkFirstPages(
            Function<HistoryQuery, CompletableFuture<HistoryPage>> history,
            DigestReader digests,
            List<ShardRange> ranges,
            Runnable archivedEventHandler) {
        return query -> {
            if (!query.after().equals(Cursor.START) || ranges.get(query.shard()).throughTimestamp() < FIRST_TIMESTAMP) {
                return history.apply(query);
            }
            boolean archivedBefore = hasArchivedEvents(digests, query.shard());
            HistoryPage page = history.apply(query).join();
            if (archivedBefore || hasArchivedEvents(digests, query.shard())) {
                archivedEventHandler.run();
            }
            return CompletableFuture.completedFuture(page);
        };
    }

    /** Ends each shard at {@code maxTimestamp} or at its frontier, whichever is earlier. */
    public List<HistoryDigest> findPartialEnds(long maxTimestamp) {
        return IntStream.range(0, shardCount)
                .mapToObj(this::readFrontier)
                .map(end -> end.throughTimestamp() <= maxTimestamp
                        ? end
                        : digests.getDigest(end.shard(), maxTimestamp).join())
                .toList();
    }

    /** Ends each shard at exactly {@code timestamp}. The query itself makes an idle shard advance its frontier. */
    public List<HistoryDigest> waitUntilStableThrough(long timestamp) throws InterruptedException {
        return waitForEnds(
                "every event through " + Instant.EPOCH.plusNanos(timestamp),
                shard -> readDigestUnless(Reason.NOT_CAUGHT_UP, digests.getDigest(shard, timestamp)));
    }

    /** Ends each shard at a frontier that follows every event that the site holds now. */
    public List<HistoryDigest> waitUntilCommittedEventsAreStable() throws InterruptedException {
        List<HistoryDigest> initialEnds = findPartialEnds(Long.MAX_VALUE);
        return waitForEnds(
                "every event that this site has committed",
                shard -> Optional.of(readFrontier(shard))
                        .filter(end ->
                                !hasUnstableEvent(end, initialEnds.get(shard).liveCursor())));
    }

    private List<HistoryDigest> waitForEnds(String expectation, IntFunction<Optional<HistoryDigest>> endFinder)
            throws InterruptedException {
        SortedMap<Integer, HistoryDigest> endsByShard = new TreeMap<>();
        List<Integer> pendingShards =
                new ArrayList<>(IntStream.range(0, shardCount).boxed().toList());
        long startNanos = System.nanoTime();
        while (true) {
            pendingShards.forEach(shard -> endFinder.apply(shard).ifPresent(end -> endsByShard.put(shard, end)));
            pendingShards.removeAll(endsByShard.keySet());
            if (pendingShards.isEmpty()) {
                return List.copyOf(endsByShard.values());
            }
            if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                throw new IllegalStateException(describeTimeout(expectation, pendingShards));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private String describeTimeout(String expectation, List<Integer> pendingShards) {
        HistoryDigest oldest = pendingShards.stream()
                .map(this::readFrontier)
                .min(Comparator.comparingLong(HistoryDigest::throughTimestamp))
                .orElseThrow();
        return "nothing was written: after " + timeout.toSeconds() + " s, the stable history of "
                + pendingShards.size() + " of " + shardCount
                + " shards is not known to hold " + expectation + ". The frontier of shard " + oldest.shard() + " is "
                + (oldest.throughTimestamp() == 0
                        ? "before its first event"
                        : Instant.EPOCH.plusNanos(oldest.throughTimestamp()))
                + ", and it advances only while every site is reachable: see `mulberry status`. Give a longer --wait, or --partial to stop at the frontier";
    }

    private boolean hasUnstableEvent(HistoryDigest end, Cursor committed) {
        HistoryQuery query = HistoryQuery.ofShard(end.shard(), HistoryView.LIVE).withAfter(end.cursor());
        while (!query.after().covers(committed)) {
            HistoryPage page = history.apply(query).join();
            boolean found = page.events().stream()
                    .anyMatch(event -> !UNAWAITED_TYPES.contains(event.type())
                            && event.eventId().position()
                                    <= committed.getPosition(event.eventId().origin()));
            if (found || page.endReached()) {
                return found;
            }
            query = query.withAfter(page.nextCursor());
        }
        return false;
    }

    private HistoryDigest readFrontier(int shard) {
        return digests.getDigest(shard, FRONTIER).join();
    }

    private static Optional<HistoryDigest> readDigestUnless(
            Reason expectedFailure, CompletableFuture<HistoryDigest> digest) {
        try {
            return Optional.of(digest.join());
        } catch (CompletionException e) {
            if (e.getCause() instanceof MulberryException failure && failure.getReason() == expectedFailure) {
                return Optional.empty();
            }
            throw e;
        }
    }
}
