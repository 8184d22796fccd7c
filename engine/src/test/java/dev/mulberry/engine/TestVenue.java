package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Three engines joined by links with delay, in virtual time. Every site relays every log. */
final class TestVenue {
    static final int ONE_WAY_MILLIS = 35;
    static final int ROUND_TRIP_MILLIS = 2 * ONE_WAY_MILLIS;
    static final int TICK_MILLIS = 5;

    /** Stands for a message that carries all three logs up to {@code lastIndexes}. */
    private record Shipment(long arrivalMillis, List<Long> lastIndexes) {}

    private static final class Link {
        final Deque<Shipment> shipments = new ArrayDeque<>();
        int delayMillis = ONE_WAY_MILLIS;
        boolean cut;
    }

    private final TestSite[] sites = new TestSite[MAX_SITE_COUNT];
    private final int[] incarnations = new int[MAX_SITE_COUNT];
    private final Link[][] links = new Link[MAX_SITE_COUNT][MAX_SITE_COUNT];
    private long nowMillis;

    /** Creates a venue with equal splits, gathering and no parking, so that a test knows where all quota is. */
    TestVenue() {
        this(EntryWriter.MAX_RULES_VERSION);
    }

    /** Likewise, with all sites under {@code rulesVersion}. */
    TestVenue(int rulesVersion) {
        this(site -> EngineSettings.createDefault(site, MAX_SITE_COUNT));
        withRulesVersion(rulesVersion);
        getSites().forEach(site -> site.setPolicy(PolicyKind.NAIVE, 0, 1));
    }

    TestVenue(Function<Integer, EngineSettings> settingsBySite) {
        Arrays.setAll(sites, site -> new TestSite(settingsBySite.apply(site)));
        for (Link[] outgoing : links) {
            Arrays.setAll(outgoing, _ -> new Link());
        }
    }

    TestVenue withRulesVersion(int rulesVersion) {
        getSites().forEach(site -> site.rulesVersion = rulesVersion);
        return this;
    }

    TestSite getSite(int site) {
        return sites[site];
    }

    List<TestSite> getSites() {
        return List.of(sites);
    }

    void setDelay(int source, int destination, int delayMillis) {
        links[source][destination].delayMillis = delayMillis;
    }

    /** Sets the delay of both directions, and tells both sites the round trip. */
    void setLinkDelay(TestSite first, TestSite second, int delayMillis) {
        long roundTripNanos = 2L * delayMillis * ShardClock.NANOS_PER_MILLI;
        setDelay(first.site, second.site, delayMillis);
        setDelay(second.site, first.site, delayMillis);
        first.commit(first.commands.writeSiteContact(second.site, true, roundTripNanos, 0));
        second.commit(second.commands.writeSiteContact(first.site, true, roundTripNanos, 0));
    }

    TestSite drawSite(RandomGenerator random) {
        return getSite(random.nextInt(MAX_SITE_COUNT));
    }

    /** Cuts or heals one direction. A cut loses what is on the way. */
    void setCut(int source, int destination, boolean cut) {
        links[source][destination].cut = cut;
        links[source][destination].shipments.clear();
    }

    /** Cuts a site off or heals it, and tells the engines. */
    void setIsolated(int site, boolean isolated) {
        for (int peer : List.of(Sites.getFirstPeer(site), Sites.getSecondPeer(site))) {
            setCut(site, peer, isolated);
            setCut(peer, site, isolated);
            sites[site].setReachable(peer, !isolated);
            sites[peer].setReachable(site, !isolated);
        }
    }

    /** Replaces a site by an empty engine of the next incarnation. The survivors still have to admit it. */
    TestSite replaceSite(int site) {
        TestSite replacement = new TestSite(sites[site].engine.getSettings());
        replacement.nowNanos = sites[site].nowNanos;
        replacement.commit(replacement.commands.writeJoinSite(site, ++incarnations[site]));
        sites[site] = replacement;
        setIsolated(site, false);
        return replacement;
    }

    void advance(int millis) {
        for (int elapsed = 0; elapsed < millis; elapsed += TICK_MILLIS) {
            forEachLink(this::sendShipment);
            nowMillis += TICK_MILLIS;
            for (TestSite site : sites) {
                site.nowNanos = nowMillis * ShardClock.NANOS_PER_MILLI;
            }
            forEachLink(this::deliverShipments);
            getSites().forEach(TestSite::runDueWork);
        }
    }

    /** Advances far enough for any exchange, and any default quota wait, to end. */
    void advancePastTimeouts() {
        advance(8 * ROUND_TRIP_MILLIS);
    }

    private void forEachLink(BiConsumer<TestSite, TestSite> action) {
        for (TestSite source : sites) {
            for (TestSite destination : sites) {
                if (source.site != destination.site && !links[source.site][destination.site].cut) {
                    action.accept(source, destination);
                }
            }
        }
    }

    private void sendShipment(TestSite source, TestSite destination) {
        Link link = links[source.site][destination.site];
        ShardEngine engine = source.engine;
        link.shipments.add(new Shipment(
                nowMillis + link.delayMillis,
                List.of(engine.getLastIndex(0), engine.getLastIndex(1), engine.getLastIndex(2))));
    }

    private void deliverShipments(TestSite source, TestSite destination) {
        Deque<Shipment> shipments = links[source.site][destination.site].shipments;
        while (!shipments.isEmpty() && shipments.getFirst().arrivalMillis() <= nowMillis) {
            List<Long> lastIndexes = shipments.removeFirst().lastIndexes();
            int eventCount;
            do {
                eventCount = destination.appliedEvents.size();
                for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
                    long firstIndex = destination.engine.getLastIndex(origin) + 1;
                    if (firstIndex <= lastIndexes.get(origin)) {
                        destination.importFrom(
                                source, incarnations[source.site], origin, firstIndex, lastIndexes.get(origin));
                    }
                }
            } while (destination.appliedEvents.size() > eventCount);
        }
    }

    /** Imports, ahead of the link's delay, a batch that starts {@code replayCount} events before the cursor. */
    void importPartialBatch(int source, int destination, int origin, int replayCount, int newCount) {
        long cursor = sites[destination].engine.getLastIndex(origin);
        long firstIndex = Math.max(1, cursor + 1 - replayCount);
        long lastIndex = Math.min(cursor + newCount, sites[source].engine.getLastIndex(origin));
        if (firstIndex <= lastIndex && !links[source][destination].cut) {
            sites[destination].importFrom(sites[source], incarnations[source], origin, firstIndex, lastIndex);
        }
    }
}
