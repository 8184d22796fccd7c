package dev.mulberry.client.history;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.client.session.Queries;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Protocol;
import java.util.concurrent.CompletableFuture;

/** Reads pages of the stable history that skip no event, and whose cursors every site accepts for good. */
record StablePageReader(HistorySource source) {
    private static final long FIRST_TIMESTAMP = 1;

    CompletableFuture<HistoryPage> readPage(int shard, Cursor after) {
        HistoryQuery query =
                new HistoryQuery(shard, Protocol.ALL_INSTRUMENTS, HistoryView.STABLE, after, Integer.MAX_VALUE);
        return source.sendQuery(Queries.readHistory(query))
                .thenCompose(page -> requireFirstEvents(query, page))
                .thenCompose(page -> limitToFrontier(query, page));
    }

    /**
     * A read from the beginning skips archived events, whereas the digest of the beginning fails with
     * {@code HISTORY_EXPIRED}.
     */
    private CompletableFuture<HistoryPage> requireFirstEvents(HistoryQuery query, HistoryPage page) {
        return query.after().equals(Cursor.START) && page.frontier() >= FIRST_TIMESTAMP
                ? source.sendQuery(Queries.readDigest(query.shard(), FIRST_TIMESTAMP))
                        .thenApply(digest -> page)
                : CompletableFuture.completedFuture(page);
    }

    /**
     * The cursor of an account's page also passes other accounts' unstable events, which can be lost with their site.
     * Only the page's own frontier limits it: a later one can lie in the log of that site's replacement, beyond every
     * void position.
     */
    private CompletableFuture<HistoryPage> limitToFrontier(HistoryQuery query, HistoryPage page) {
        if (source.isOperator() || page.nextCursor().equals(query.after())) {
            return CompletableFuture.completedFuture(page);
        }
        if (page.frontier() < FIRST_TIMESTAMP) {
            return CompletableFuture.completedFuture(
                    new HistoryPage(page.events(), query.after(), page.frontier(), page.endReached()));
        }
        return source.sendQuery(Queries.readDigest(query.shard(), page.frontier()))
                .thenApply(digest -> {
                    Cursor next = query.after();
                    for (int site = 0; site < Protocol.MAX_SITE_COUNT; site++) {
                        long stablePosition = Math.min(
                                page.nextCursor().getPosition(site),
                                digest.cursor().getPosition(site));
                        next = next.withPosition(site, Math.max(next.getPosition(site), stablePosition));
                    }
                    return new HistoryPage(page.events(), next, page.frontier(), page.endReached());
                });
    }
}
