package dev.mulberry.testbed.rebalancing;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.storage.RunningHash;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.market.Terms;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Runs one shard's requests through its three engines in virtual time, with the shipping delays of a real cluster. */
final class ShardReplay {
    private static final long MILLISECOND = ShardClock.NANOS_PER_MILLI;
    private static final long START_WALL_NANOS = 1_800_000_000_000_000_000L;

    /** The link's 35 ms, and the commit of the import. */
    private static final int ONE_WAY_MILLIS = 37;

    private static final int SHIPPING_INTERVAL_MILLIS = 4;
    private static final int SET_UP_MILLIS = 5000;
    private static final int CUT_SITE = 2;
    private static final int UNREACHABLE_AFTER_MILLIS = 500;
    private static final int FENCE_AFTER_MILLIS = 2000;
    private static final Set<EventType> URGENT_TYPES = EnumSet.of(
            EventType.CANCEL_PENDING,
            EventType.QUOTA_REQUESTED,
            EventType.FIRM_QUOTA_REQUESTED,
            EventType.FILLS_CLAIMED,
            EventType.EARLIER_FILLS_CLAIMED,
            EventType.TRANSFER,
            EventType.RELEASE);

    private record Shipment(long arrivalMillis, DirectBuffer importCommand) {}

    private final CommandWriter commands = new CommandWriter();
    private final List<Site> sites =
            IntStream.range(0, MAX_SITE_COUNT).mapToObj(Site::new).toList();
    private final ReplayTotals totals;
    private final ObjLongConsumer<EntryWriter> entryObserver;
    private int rulesVersion = EntryWriter.MAX_RULES_VERSION;
    private PolicySettings policy = PolicySettings.DEFAULT;
    private int priceProtectionBps = Protocol.DEFAULT_PRICE_PROTECTION_BPS;
    private boolean hasClientOrderIds;
    private long cutMillis = Long.MAX_VALUE;
    private long nowMillis = -SET_UP_MILLIS;

    /** Creates a replay that passes each entry of site a, with its time in milliseconds, to {@code entryObserver}. */
    ShardReplay(ReplayTotals totals, ObjLongConsumer<EntryWriter> entryObserver) {
        this.entryObserver = entryObserver;
        this.totals = totals;
    }

    void setRulesVersion(int rulesVersion) {
        this.rulesVersion = rulesVersion;
    }

    void setPolicy(PolicySettings policy) {
        this.policy = policy;
    }

    void setPriceProtectionBps(int priceProtectionBps) {
        this.priceProtectionBps = priceProtectionBps;
    }

    void enableControls(ControlledVenue venue, int shard) {
        sites.forEach(site -> venue.appendControls(site.entry, shard));
        hasClientOrderIds = true;
    }

    /** Cuts site c off from {@code cutMillis} to the end of the run. */
    void setCutMillis(long cutMillis) {
        this.cutMillis = cutMillis;
    }

    /** Returns the sum of the three origin logs' running hashes. */
    long computeDigest() {
        return sites.stream()
                .mapToLong(site -> site.engine.getRunningHash(site.site))
                .sum();
    }

    void run(List<Request> requests, long durationMillis) {
        sites.forEach(site -> site.appendCommand(commands.writePolicy(
                0, policy.policy(), policy.disabledFeatures(), policy.parkPercent(), policy.parkIdleMillis())));
        int next = 0;
        for (; nowMillis < durationMillis + 2 * Protocol.DEFAULT_QUOTA_WAIT_MILLIS; nowMillis++) {
            for (; next < requests.size() && isDue(requests.get(next)); next++) {
                sites.get(requests.get(next).site()).appendCommand(writeCommand(requests.get(next)));
            }
            if (nowMillis >= cutMillis) {
                reportCut(nowMillis - cutMillis);
            }
            sites.forEach(Site::runMillisecond);
            if (nowMillis == Math.min(cutMillis, durationMillis)) {
                totals.addHoldings(sites.get(CUT_SITE).engine);
            }
        }
        if (cutMillis < durationMillis) {
            ShardEngine peer = sites.getFirst().engine;
            totals.addStrandedQuantity(peer.getShipping().getTotalShare(CUT_SITE)
                    + peer.getShipping().getTotalReserve(CUT_SITE));
        }
        sites.forEach(site -> site.engine.releaseMemory());
    }

    /** Gives the engines the commands that their leaders propose after {@code silenceMillis}. */
    private void reportCut(long silenceMillis) {
        for (Site peer : sites.subList(0, CUT_SITE)) {
            if (silenceMillis == UNREACHABLE_AFTER_MILLIS) {
                peer.appendCommand(commands.writeSiteContact(CUT_SITE, false, 0, silenceMillis * MILLISECOND));
                sites.get(CUT_SITE)
                        .appendCommand(commands.writeSiteContact(peer.site, false, 0, silenceMillis * MILLISECOND));
            } else if (silenceMillis == FENCE_AFTER_MILLIS) {
                peer.appendCommand(commands.writeFenceVote(CUT_SITE));
            }
        }
    }

    private boolean isDue(Request request) {
        return request.timeNanos() < Math.max(0, nowMillis * MILLISECOND);
    }

    private int writeCommand(Request request) {
        int length = writeTerms(request);
        Action action = request.terms().action();
        return hasClientOrderIds && (action == Action.POST || action == Action.ORDER)
                ? ControlledVenue.appendClientOrderId(commands, length, request.requestId())
                : length;
    }

    private int writeTerms(Request request) {
        Terms terms = request.terms();
        return switch (terms.action()) {
            case POST ->
                commands.writePost(
                        request.account(),
                        request.requestId(),
                        request.instrument(),
                        terms.side(),
                        terms.price(),
                        terms.quantity(),
                        terms.minQuantity(),
                        0);
            case AMEND ->
                commands.writeAmend(
                        request.account(),
                        request.requestId(),
                        request.instrument(),
                        terms.targetId(),
                        terms.price(),
                        terms.quantity());
            case ORDER ->
                commands.writeOrder(
                        request.account(),
                        request.requestId(),
                        request.instrument(),
                        terms.side(),
                        terms.timeInForce(),
                        terms.price(),
                        terms.quantity(),
                        terms.minQuantity(),
                        Protocol.DEFAULT_QUOTA_WAIT_MILLIS,
                        priceProtectionBps);
            case CANCEL ->
                commands.writeCancel(request.account(), request.requestId(), request.instrument(), terms.targetId());
        };
    }

    private final class Site implements EngineListener {
        private final int site;
        private final ShardEngine engine;
        private final EntryWriter entry = new EntryWriter();
        private final Deque<Shipment> arrivals = new ArrayDeque<>();
        private final MutableDirectBuffer unshipped = new ExpandableArrayBuffer();
        private int unshippedBytes;
        private boolean urgent;
        private long shippedIndex;
        private long shippedHash = RunningHash.INITIAL;

        Site(int site) {
            this.site = site;
            engine = new ShardEngine(EngineSettings.createDefault(site, MAX_SITE_COUNT), this);
        }

        @Override
        public void onEvent(int origin, long index, long runningHash, Event event) {
            if (origin == site) {
                unshipped.putBytes(unshippedBytes, event.getBuffer(), event.getOffset(), event.getLength());
                unshippedBytes += event.getLength();
                urgent |= URGENT_TYPES.contains(event.getType());
                if (nowMillis >= 0) {
                    totals.addEvent(origin, event, nowMillis);
                }
            }
        }

        void appendCommand(int length) {
            entry.appendCommand(commands.getBuffer(), 0, length);
        }

        void runMillisecond() {
            while (!arrivals.isEmpty() && arrivals.getFirst().arrivalMillis() <= nowMillis) {
                DirectBuffer command = arrivals.removeFirst().importCommand();
                entry.appendCommand(command, 0, command.capacity());
            }
            long shardTimeNanos = (SET_UP_MILLIS + nowMillis) * MILLISECOND;
            if (entry.hasCommands() || engine.getNextDeadlineNanos() <= shardTimeNanos) {
                entry.writeHeader(
                        START_WALL_NANOS + shardTimeNanos + (site - 1) * 300L * MILLISECOND, shardTimeNanos, true);
                entry.setRulesVersion(rulesVersion);
                engine.apply(entry.getBuffer(), 0, entry.getLength());
                if (site == 0) {
                    entryObserver.accept(entry, nowMillis);
                }
                entry.reset();
            }
            if (unshippedBytes > 0 && (urgent || nowMillis % SHIPPING_INTERVAL_MILLIS == 0)) {
                shipEvents();
            }
        }

        private void shipEvents() {
            byte[] command = new byte
                    [commands.writeImport(
                            site,
                            site,
                            0,
                            shippedIndex + 1,
                            shippedHash,
                            engine.getRunningHash(site),
                            unshipped,
                            0,
                            unshippedBytes)];
            commands.getBuffer().getBytes(0, command);
            Shipment shipment = new Shipment(nowMillis + ONE_WAY_MILLIS, new UnsafeBuffer(command));
            for (int peer : new int[] {Sites.getFirstPeer(site), Sites.getSecondPeer(site)}) {
                if (nowMillis < cutMillis || (site != CUT_SITE && peer != CUT_SITE)) {
                    sites.get(peer).arrivals.add(shipment);
                }
            }
            shippedIndex = engine.getLastIndex(site);
            shippedHash = engine.getRunningHash(site);
            unshippedBytes = 0;
            urgent = false;
        }
    }
}
