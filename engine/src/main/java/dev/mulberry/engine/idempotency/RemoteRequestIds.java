package dev.mulberry.engine.idempotency;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.CacheLineLoader;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * For each other site, a superset of the request ids that it must never run: those that it has logged, and the targets
 * of all tombstones. A replacement that starts from this site's snapshot takes them in place of its predecessor's log.
 */
public final class RemoteRequestIds {
    private static final int FIRST_RULES_VERSION = 6;

    /** An id is added one round trip after its client's clock was read, and that clock may be ahead. */
    private static final long MAX_CLOCK_LEAD_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** Values of {@link #coverage}. */
    private static final int UNDECIDED = 0;

    private static final int COMPLETE = 1;
    private static final int PARTIAL = 2;

    private final EvictedIds[] idsBySite = new EvictedIds[MAX_SITE_COUNT];
    private final OriginLogs logs;
    private final Controls controls;
    private final int localSite;
    private final int siteCount;
    private int coverage;

    /** Exceeds every account id that has a range. */
    private int accountCount;

    RemoteRequestIds(
            StateStore store, ShardClock clock, OriginLogs logs, Controls controls, int localSite, int siteCount) {
        this.logs = logs;
        this.controls = controls;
        this.localSite = localSite;
        this.siteCount = siteCount;
        Arrays.setAll(idsBySite, site -> {
            String name = "remoteRequestIds.site" + site;
            Table accounts = store.createTable(name + ".singleRanges", 2);
            return new EvictedIds(store, name, accounts, 0, clock, controls, MAX_CLOCK_LEAD_MICROS);
        });
        store.addScalar("remoteRequestIds.coverage", () -> coverage, value -> coverage = (int) value);
        store.addScalar("remoteRequestIds.accountCount", () -> accountCount, value -> accountCount = (int) value);
    }

    /** Returns false if the shard applied events under earlier rules, which did not record their ids. */
    public boolean isComplete() {
        return coverage == COMPLETE;
    }

    /** Records an id that the other site {@code site} has logged. */
    public void addId(int site, int accountId, long requestId) {
        if (isComplete() && requestId > 0) {
            includeAccount(accountId);
            idsBySite[site].addId(accountId, requestId);
        }
    }

    public void prefetchAccount(int site, int accountId, CacheLineLoader loader) {
        idsBySite[site].prefetchAccount(accountId, loader);
    }

    public void addTombstone(int accountId, long targetRequestId) {
        for (int site = 0; site < siteCount; site++) {
            if (site != localSite) {
                addId(site, accountId, targetRequestId);
            }
        }
    }

    void beginEntry() {
        if (coverage == UNDECIDED && controls.getRulesVersion() >= FIRST_RULES_VERSION) {
            boolean hasEvents = IntStream.range(0, siteCount).anyMatch(origin -> logs.getLastIndex(origin) > 0);
            coverage = hasEvents ? PARTIAL : COMPLETE;
        }
    }

    void includeAccount(int accountId) {
        accountCount = Math.max(accountCount, accountId + 1);
    }

    int getAccountCount() {
        return accountCount;
    }

    EvictedIds getIds(int site) {
        return idsBySite[site];
    }
}
