package dev.mulberry.testbed.venue;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.testbed.record.Verification.SiteDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Waits until every available site holds the events that any of them holds, and reads their digests. A site that fails
 * a query, after the client library's own retries, is unavailable from then on. Used by one thread.
 */
public final class Convergence {
    private static final ProgressWait IMPORT_WAIT = new ProgressWait(Duration.ofMillis(50), Duration.ofSeconds(30));
    private static final long FRONTIER = 0;

    private final Operator operator;
    private final Map<Integer, String> failuresBySite = new TreeMap<>();

    /** The latest answer of each available site, by shard. */
    private Map<Integer, List<HistoryDigest>> digestsBySite = Map.of();

    private List<Cursor> targets = List.of();

    public Convergence(Operator operator) {
        this.operator = operator;
    }

    public void excludeSites(Set<Integer> lostSites) {
        lostSites.forEach(site -> failuresBySite.put(site, "lost"));
    }

    /** Returns the cause for each site that is excluded or unavailable. */
    public Map<Integer, String> getFailuresBySite() {
        return Map.copyOf(failuresBySite);
    }

    public List<Integer> getAvailableSites() {
        return IntStream.range(0, operator.getSiteCount())
                .filter(site -> !failuresBySite.containsKey(site))
                .boxed()
                .toList();
    }

    /** Returns whether the events committed before this call reached every available site. */
    public boolean waitUntilReplicated() throws InterruptedException {
        queryDigests(_ -> FRONTIER);
        targets = combineLiveCursors(Math::max);
        return IMPORT_WAIT.waitUntilZero(() -> {
            queryDigests(_ -> FRONTIER);
            return digestsBySite.values().stream()
                    .flatMap(List::stream)
                    .mapToLong(this::countMissingEvents)
                    .sum();
        });
    }

    /** Returns, for each shard, the end of the events that every available site held at the latest query. */
    public List<Cursor> getCommonCursors() {
        return combineLiveCursors(Math::min);
    }

    /**
     * Reads each site's digest through the earliest frontier of each shard. Call {@link #waitUntilReplicated} first.
     */
    public List<SiteDigest> readDigests() {
        long[] timestamps = IntStream.range(0, operator.getShardCount())
                .mapToLong(shard -> getDigests(shard)
                        .mapToLong(HistoryDigest::throughTimestamp)
                        .min()
                        .orElse(FRONTIER))
                .toArray();
        queryDigests(shard -> timestamps[shard]);
        List<SiteDigest> result = new ArrayList<>();
        digestsBySite.forEach((site, digests) -> digests.forEach(digest -> {
            boolean isCommonHistoryEmpty = timestamps[digest.shard()] == FRONTIER;
            result.add(new SiteDigest(
                    digest.shard(), site, isCommonHistoryEmpty ? 0 : digest.digest(), countMissingEvents(digest) == 0));
        }));
        return result;
    }

    private void queryDigests(IntToLongFunction timestampOfShard) {
        Map<Integer, List<CompletableFuture<HistoryDigest>>> queriesBySite = new TreeMap<>();
        for (int site : getAvailableSites()) {
            queriesBySite.put(
                    site,
                    IntStream.range(0, operator.getShardCount())
                            .mapToObj(shard ->
                                    operator.getSession(site).getDigest(shard, timestampOfShard.applyAsLong(shard)))
                            .toList());
        }
        digestsBySite = new TreeMap<>();
        queriesBySite.forEach((site, queries) -> {
            try {
                digestsBySite.put(
                        site, queries.stream().map(CompletableFuture::join).toList());
            } catch (CompletionException e) {
                failuresBySite.put(site, String.valueOf(e.getMessage()));
            }
        });
    }

    private Stream<HistoryDigest> getDigests(int shard) {
        return digestsBySite.values().stream().map(digests -> digests.get(shard));
    }

    private List<Cursor> combineLiveCursors(LongBinaryOperator combiner) {
        return IntStream.range(0, operator.getShardCount())
                .mapToObj(shard -> getDigests(shard)
                        .map(HistoryDigest::liveCursor)
                        .reduce((left, right) -> combineCursors(left, right, combiner))
                        .orElse(Cursor.START))
                .toList();
    }

    private long countMissingEvents(HistoryDigest digest) {
        Cursor missing = combineCursors(
                targets.get(digest.shard()), digest.liveCursor(), (target, held) -> Math.max(0, target - held));
        return missing.a() + missing.b() + missing.c();
    }

    private static Cursor combineCursors(Cursor left, Cursor right, LongBinaryOperator combiner) {
        return new Cursor(
                combiner.applyAsLong(left.a(), right.a()),
                combiner.applyAsLong(left.b(), right.b()),
                combiner.applyAsLong(left.c(), right.c()));
    }
}
