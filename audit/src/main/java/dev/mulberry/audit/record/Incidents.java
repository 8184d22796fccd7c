package dev.mulberry.audit.record;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The faults and operator commands that change what a rule demands. Any thread may add to them during the run.
 *
 * @param closeIds the id of each close, however many sites were given it
 * @param expiryWallNanosById the end of the request timeout of each posting that was sent with an age
 */
public record Incidents(
        List<Retirement> retirements,
        List<Isolation> isolations,
        List<Halt> halts,
        List<Limit> limits,
        List<SiteUpgrade> siteUpgrades,
        List<String> closeIds,
        List<Integer> delistedInstrumentIds,
        Map<Long, Long> expiryWallNanosById,
        Controls controls) {
    /** The end of one {@code incarnation} of {@code site}. */
    public record Retirement(int site, int incarnation) {}

    /** A period throughout which both links of {@code site} were cut. */
    public record Isolation(int site, long startWallNanos, long endWallNanos) {}

    /** The period from the answer that every node enforces a halt to the sending of the resume. */
    public record Halt(int instrumentId, long startWallNanos, long endWallNanos) {}

    /** The limits that an account had throughout the run. Such an account trades in one shard. */
    public record Limit(int accountId, long maxQuantity, long maxRequestsPerSecond) {}

    /** At {@code stopWallNanos}, the last node of the previous release stopped at {@code site}. */
    public record SiteUpgrade(int site, long stopWallNanos) {}

    public Incidents() {
        this(
                new CopyOnWriteArrayList<>(),
                new CopyOnWriteArrayList<>(),
                new CopyOnWriteArrayList<>(),
                new CopyOnWriteArrayList<>(),
                new CopyOnWriteArrayList<>(),
                new CopyOnWriteArrayList<>(),
                new CopyOnWriteArrayList<>(),
                new ConcurrentHashMap<>(),
                new Controls());
    }
}
