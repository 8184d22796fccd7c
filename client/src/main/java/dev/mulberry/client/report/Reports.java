package dev.mulberry.client.report;

import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.history.HistorySource;
import dev.mulberry.client.model.AccessLogPage;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.OpenRequestList;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.Query;
import dev.mulberry.client.session.RecordQueries;
import dev.mulberry.client.session.ReportQueries;
import dev.mulberry.client.session.ReportQueries.LogRange;
import dev.mulberry.client.session.ReportQueries.TradePage;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Reads trades and open requests from all shards of a session's site. An operator or viewer gets those of every
 * account, and a trader or dealer its own. Thread-safe. See docs/operating/reports.md.
 */
public final class Reports {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

    /** The {@code throughTimestamp} with which a digest ends at the shard's frontier. */
    private static final long FRONTIER = 0;

    private static final Comparator<HistoryPage.Event> HISTORY_ORDER = Comparator.comparingLong(
                    HistoryPage.Event::timestamp)
            .thenComparingInt(event -> event.eventId().origin());

    private final HistorySource source;
    private final int shardCount;

    /** Applications call {@code Session.getReports} instead. */
    public Reports(HistorySource source, int shardCount) {
        this.source = source;
        this.shardCount = shardCount;
    }

    /**
     * Lists the live postings and waiting orders of all sites. The list includes the effects of all reports that the
     * session has received.
     */
    public CompletableFuture<OpenRequestList> listOpenRequests(ReportFilter filter) {
        return queryShards(
                        filter,
                        shard -> source.sendQuery(ReportQueries.readOpenRequests(shard, filter, /* requestId= */ 0)))
                .thenApply(lists -> new OpenRequestList(
                        lists.stream().flatMap(list -> list.requests().stream()).toList(),
                        lists.stream()
                                .flatMap(list -> list.unreachableSites().stream())
                                .distinct()
                                .sorted()
                                .toList()));
    }

    /**
     * Opens every selected trade of every site up to the present. All are confirmed, and every site gives the same ones
     * for a period that has ended. That takes a round trip to each site, so this fails with {@code NOT_CAUGHT_UP} if
     * one stays unreachable for {@code timeout}.
     */
    public CompletableFuture<TradeReader> readCompleteTrades(TradeSelection selection, Duration timeout) {
        return probeShards(selection).thenCompose(probes -> {
            long timestamp = Math.min(
                    selection.maxTimestamp(),
                    probes.stream().mapToLong(TradePage::timestamp).max().orElseThrow());
            CompletableFuture<List<HistoryDigest>> digests = queryShards(selection.filter(), shard -> {
                CompletableFuture<HistoryDigest> digest = new CompletableFuture<>();
                AtomicBoolean isExpired = new AtomicBoolean();
                source.scheduleTask(timeout, () -> isExpired.set(true));
                pollDigest(shard, Math.max(1, timestamp), isExpired, digest);
                return digest;
            });
            return digests.thenApply(ends ->
                    createStableReader(selection, EventToken.ofBeginning(shardCount), ends, /* bustsAsRows= */ false));
        });
    }

    /**
     * Opens the selected trades that this site has now, without waiting for the others. Its own latest ones may be only
     * accepted.
     */
    public CompletableFuture<TradeReader> readLiveTrades(TradeSelection selection) {
        return probeShards(selection)
                .thenCompose(probes -> joinAll(probes.stream()
                                .map(probe -> findLiveEnd(selection, probe))
                                .toList())
                        .thenApply(ends -> {
                            List<Cursor> cursors = new ArrayList<>(
                                    EventToken.ofBeginning(shardCount).cursors());
                            int unreachableSiteMask = 0;
                            for (int index = 0; index < probes.size(); index++) {
                                TradePage probe = probes.get(index);
                                cursors.set(
                                        probe.remainder().shard(),
                                        ends.get(index)
                                                .map(HistoryDigest::cursor)
                                                .orElse(probe.end()));
                                unreachableSiteMask |= ends.get(index).isPresent() ? 0 : probe.unreachableSiteMask();
                            }
                            return new TradeReader(
                                    source,
                                    selection,
                                    EventToken.ofBeginning(shardCount),
                                    new EventToken(cursors),
                                    0,
                                    Protocol.listSites(unreachableSiteMask),
                                    /* bustsAsRows= */ false);
                        }));
    }

    /**
     * Opens the selected trades that are stable now and follow {@code start}. To follow the trades, repeat it with each
     * reader's end token, at any site: each trade is then delivered once, and those of an instrument in history order.
     * A bust delivers its trade once more, as {@code BUSTED} and with the time of the bust. This or the reader fails
     * with {@code HISTORY_LOST} if the venue was restored from a backup that precedes {@code start}.
     */
    public CompletableFuture<TradeReader> readStableTrades(TradeSelection selection, EventToken start) {
        if (start.cursors().size() != shardCount) {
            throw new IllegalArgumentException(
                    "the token has " + start.cursors().size() + " shards, but this venue has " + shardCount);
        }
        return queryShards(
                        selection.filter(),
                        shard -> findStableEnd(shard, selection.maxTimestamp())
                                .thenCompose(end -> verifyStart(start.cursors().get(shard), end, selection.filter())))
                .thenApply(ends -> createStableReader(selection, start, ends, /* bustsAsRows= */ true));
    }

    /**
     * Fails with {@code INVALID_ARGUMENT} or {@code NOT_PERMITTED} if a read with {@code filter} would, once it has a
     * trade to examine.
     */
    public CompletableFuture<Void> validateFilter(ReportFilter filter) {
        return probeFirstShard(filter).thenApply(probe -> null);
    }

    /** Returns the sites whose recent events this site may lack. It asks only a shard that {@code filter} selects. */
    public CompletableFuture<List<Integer>> findUnreachableSites(ReportFilter filter) {
        return probeFirstShard(filter).thenApply(probe -> Protocol.listSites(probe.unreachableSiteMask()));
    }

    /**
     * Returns the time zone of the venue's schedule, or UTC without one. It asks only a shard that {@code filter}
     * selects.
     */
    public CompletableFuture<ZoneId> readTimeZone(ReportFilter filter) {
        return probeFirstShard(filter).thenApply(probe -> ZoneId.of(probe.timeZoneId()));
    }

    /**
     * Cancels a posting or order of {@code account}, which gets reports with the request id 0. Only an operator may.
     */
    public OperatorCancel cancelForAccount(String account, Instrument instrument, long targetRequestId) {
        return OperatorCancel.start(source, account, instrument, targetRequestId);
    }

    /**
     * Annuls a trade, and tells both parties {@code reason}. It returns no quantity, and is safe to repeat at any site.
     * Only an operator may.
     */
    public OperatorBust bustFill(EventId fillId, String reason) {
        return OperatorBust.start(source, fillId, reason);
    }

    /**
     * Reads this site's retained events of one request, in history order: its answers, amends, cancels, fills and
     * busts.
     *
     * @param account the request's account, or empty for every account that the session may see
     */
    public CompletableFuture<List<HistoryPage.Event>> readRequestHistory(
            String account, Instrument instrument, long requestId) {
        CompletableFuture<List<HistoryPage.Event>> result = new CompletableFuture<>();
        readPages(
                after -> RecordQueries.readRequestHistory(account, instrument, requestId, after),
                Cursor.START,
                new ArrayList<>(),
                result);
        return result;
    }

    /**
     * Reads the access log of the node to which the session is connected. Each node has its own.
     *
     * @param account empty for every account that the session may see
     * @param requestId selects the refusals of one request; 0 selects all refusals and logons
     */
    public CompletableFuture<AccessLogPage> readAccessLog(String account, long requestId, long minTimestamp) {
        return source.sendQuery(RecordQueries.readAccessLog(account, requestId, minTimestamp));
    }

    private void readPages(
            Function<Cursor, Query<HistoryPage>> queryFactory,
            Cursor after,
            List<HistoryPage.Event> events,
            CompletableFuture<List<HistoryPage.Event>> result) {
        var unused = source.sendQuery(queryFactory.apply(after)).whenComplete((page, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
                return;
            }
            events.addAll(page.events());
            if (page.endReached()) {
                // An event that the site imported between two pages can precede events of the first.
                events.sort(HISTORY_ORDER);
                result.complete(events);
            } else {
                readPages(queryFactory, page.nextCursor(), events, result);
            }
        });
    }

    private CompletableFuture<List<TradePage>> probeShards(TradeSelection selection) {
        return queryShards(selection.filter(), shard -> probeShard(shard, selection.filter()));
    }

    private CompletableFuture<TradePage> probeFirstShard(ReportFilter filter) {
        return probeShard(filter.listShards(shardCount).get(0), filter);
    }

    private CompletableFuture<TradePage> probeShard(int shard, ReportFilter filter) {
        return source.sendQuery(
                ReportQueries.readTrades(new LogRange(shard, 0, LogPosition.START, LogPosition.START), 0, filter));
    }

    /** Returns the end of the selection's period if that is stable, so that the read stops there. */
    private CompletableFuture<Optional<HistoryDigest>> findLiveEnd(TradeSelection selection, TradePage probe) {
        return selection.maxTimestamp() < probe.timestamp()
                ? findDigest(probe.remainder().shard(), selection.maxTimestamp())
                : CompletableFuture.completedFuture(Optional.empty());
    }

    /** Ends at the frontier or at {@code maxTimestamp}. The second query also makes an idle shard pass that time. */
    private CompletableFuture<HistoryDigest> findStableEnd(int shard, long maxTimestamp) {
        return source.sendQuery(Queries.readDigest(shard, FRONTIER))
                .thenCompose(frontier -> maxTimestamp == Long.MAX_VALUE
                        ? CompletableFuture.completedFuture(frontier)
                        : findDigest(shard, maxTimestamp).thenApply(end -> end.orElse(frontier)));
    }

    /**
     * Returns {@code end}, or fails with {@code HISTORY_LOST} if a restore has voided a position of {@code start} that
     * follows it. The reads of the other logs check their own starts.
     */
    private CompletableFuture<HistoryDigest> verifyStart(Cursor start, HistoryDigest end, ReportFilter filter) {
        return joinAll(IntStream.range(0, Protocol.MAX_SITE_COUNT)
                        .filter(origin ->
                                start.getPosition(origin) > end.cursor().getPosition(origin))
                        .mapToObj(origin ->
                                new LogRange(end.shard(), origin, start.getPosition(origin), start.getPosition(origin)))
                        .map(range -> queryIfCaughtUp(ReportQueries.readTrades(range, 0, filter)))
                        .toList())
                .thenApply(pages -> end);
    }

    private CompletableFuture<Optional<HistoryDigest>> findDigest(int shard, long timestamp) {
        return queryIfCaughtUp(Queries.readDigest(shard, timestamp));
    }

    private <T> CompletableFuture<Optional<T>> queryIfCaughtUp(Query<T> query) {
        return source.sendQuery(query)
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> failure.getCause() instanceof MulberryException refusal
                                && refusal.getReason() == Reason.NOT_CAUGHT_UP
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    private void pollDigest(
            int shard, long timestamp, AtomicBoolean isExpired, CompletableFuture<HistoryDigest> result) {
        var unused = findDigest(shard, timestamp).whenComplete((digest, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            } else if (digest.isPresent()) {
                result.complete(digest.get());
            } else if (isExpired.get()) {
                result.completeExceptionally(new MulberryException(
                        Reason.NOT_CAUGHT_UP,
                        "shard " + shard + " may lack trades of another site through "
                                + Instant.EPOCH.plusNanos(timestamp)));
            } else {
                source.scheduleTask(POLL_INTERVAL, () -> pollDigest(shard, timestamp, isExpired, result));
            }
        });
    }

    /** A site can be behind the one that issued {@code start}, so the end never precedes it. */
    private TradeReader createStableReader(
            TradeSelection selection, EventToken start, List<HistoryDigest> ends, boolean bustsAsRows) {
        List<Cursor> cursors = new ArrayList<>(start.cursors());
        for (HistoryDigest end : ends) {
            Cursor after = cursors.get(end.shard());
            cursors.set(
                    end.shard(),
                    new Cursor(
                            Math.max(after.a(), end.cursor().a()),
                            Math.max(after.b(), end.cursor().b()),
                            Math.max(after.c(), end.cursor().c())));
        }
        long completeThroughTimestamp =
                ends.stream().mapToLong(HistoryDigest::throughTimestamp).min().orElseThrow();
        return new TradeReader(
                source, selection, start, new EventToken(cursors), completeThroughTimestamp, List.of(), bustsAsRows);
    }

    private <T> CompletableFuture<List<T>> queryShards(
            ReportFilter filter, Function<Integer, CompletableFuture<T>> query) {
        return joinAll(filter.listShards(shardCount).stream().map(query).toList());
    }

    private static <T> CompletableFuture<List<T>> joinAll(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
    }
}
