package dev.mulberry.server.warmup;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.RiskCommandWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.allowance.DailyLimit;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.protocol.Values;
import dev.mulberry.storage.RunningHash;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Runs one shard's engines, at their full size, in virtual time. That takes the branches for which a
 * {@link WarmUpCluster} is too small and too short-lived: requests expire, rings wrap, pages are reused, and a book is
 * deep enough to fill a batch of parks. The warm-up itself allocates nothing once its buffers have grown.
 */
final class EngineWarmUp {

    private static final int POSTING_COUNT = 6000;
    private static final int INSTRUMENT_COUNT = 500;
    private static final int HOT_INSTRUMENT_ID = 0;
    private static final int DEALER_COUNT = 400;
    private static final int ACCOUNT_COUNT = 10_000;
    private static final int CLIENT_FIRM_COUNT = 200;
    private static final int FIRMS_PER_BLOCK = 20;
    private static final int PROTECTION_INTERVAL_MILLIS = 1000;
    private static final int PRICE_LEVEL_COUNT = 5;
    private static final int MAX_POSTING_QUANTITY = 1000;
    private static final int MAX_ORDER_QUANTITY = 300;
    private static final int REQUESTS_PER_STEP = 30;
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long HOT_SITE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final long TRADING_NANOS = TimeUnit.SECONDS.toNanos(14);

    private final SplittableRandom random = new SplittableRandom(1);
    private final CommandWriter commands = new CommandWriter();
    private final UnsafeBuffer entryView = new UnsafeBuffer();

    /** The request id of each slot's posting. A slot determines its posting's home, dealer, instrument and side. */
    private final long[] postingIds = new long[POSTING_COUNT];

    private final Site[] sites;
    private long requestId;
    private long nowNanos;

    EngineWarmUp(int siteCount) {
        sites = IntStream.range(0, siteCount)
                .mapToObj(site -> new Site(site, siteCount))
                .toArray(Site[]::new);
        // Site c has no venue controls, so that the compiler sees a venue without them too.
        Arrays.stream(sites).limit(2).forEach(this::addControls);
        IntStream.range(0, POSTING_COUNT).forEach(this::addPost);
    }

    /** Trades for {@code seconds} of virtual time. */
    void runFor(int seconds) {
        long endNanos = nowNanos + TimeUnit.SECONDS.toNanos(seconds);
        while (nowNanos < endNanos) {
            nowNanos += STEP_NANOS;
            addRequests();
            for (Site site : sites) {
                site.applyEntry();
            }
            for (Site site : sites) {
                site.shipEvents();
            }
        }
    }

    /** Each account of a dealer is a firm, and blocks a twentieth of the client firms. No limit is ever reached. */
    private void addControls(Site site) {
        int[] firmIds = IntStream.range(0, ACCOUNT_COUNT)
                .map(account -> 1 + (account < DEALER_COUNT ? account : DEALER_COUNT + account % CLIENT_FIRM_COUNT))
                .toArray();
        site.addCommand(commands.writeAccountFirms(0, ACCOUNT_COUNT, 0, firmIds));
        for (int dealer = 0; dealer < DEALER_COUNT; dealer++) {
            BitSet blockedFirmIds = new BitSet();
            for (int client = dealer % FIRMS_PER_BLOCK; client < CLIENT_FIRM_COUNT; client += FIRMS_PER_BLOCK) {
                blockedFirmIds.set(1 + DEALER_COUNT + client);
            }
            site.addCommand(commands.writeDealerRule(0, firmIds[dealer], /* blocksByDefault= */ false, blockedFirmIds));
            site.addCommand(commands.writeQuoteProtection(0, dealer, Values.MAX_LIMIT, PROTECTION_INTERVAL_MILLIS));
        }
        RiskCommandWriter risk = new RiskCommandWriter();
        DailyLimit limit = DailyLimit.NONE.withMaxValue(Values.MAX_LIMIT);
        for (int firmId = 1 + DEALER_COUNT; firmId <= DEALER_COUNT + CLIENT_FIRM_COUNT; firmId++) {
            site.entry.appendCommand(risk.getBuffer(), 0, risk.writeDailyLimit(0, firmId, limit, 0, 1));
        }
        for (int id = 0; id < INSTRUMENT_COUNT; id++) {
            site.entry.appendCommand(
                    risk.getBuffer(), 0, risk.writeValueRules(0, id, Values.MAX_LIMIT, PriceType.PERCENT));
        }
    }

    /** Each period has steady trading, then none while idle books are parked, and then an order for a whole book. */
    private void addRequests() {
        if (nowNanos % PERIOD_NANOS == 0) {
            addOrder(HOT_INSTRUMENT_ID, Side.BUY, PRICE_LEVEL_COUNT, EngineSettings.MAX_QUANTITY);
        } else if (nowNanos % PERIOD_NANOS < TRADING_NANOS) {
            for (int count = 0; count < REQUESTS_PER_STEP; count++) {
                addRequest(random.nextInt(POSTING_COUNT));
            }
        }
    }

    private void addRequest(int slot) {
        switch (random.nextInt(4)) {
            case 0 -> {
                getHome(slot)
                        .addCommand(commands.writeCancel(
                                slot % DEALER_COUNT, ++requestId, getInstrumentId(slot), postingIds[slot]));
                addPost(slot);
            }
            case 1 ->
                getHome(slot)
                        .addCommand(commands.writeAmend(
                                slot % DEALER_COUNT,
                                ++requestId,
                                getInstrumentId(slot),
                                postingIds[slot],
                                pickPrice(),
                                Protocol.UNCHANGED));
            default ->
                addOrder(getInstrumentId(slot), getSide(slot), pickPrice(), random.nextLong(1, MAX_ORDER_QUANTITY));
        }
    }

    private void addPost(int slot) {
        postingIds[slot] = ++requestId;
        int quantity = 1 + random.nextInt(MAX_POSTING_QUANTITY);
        getHome(slot)
                .addCommand(commands.writePost(
                        slot % DEALER_COUNT,
                        requestId,
                        getInstrumentId(slot),
                        getSide(slot),
                        pickPrice(),
                        quantity,
                        0,
                        0));
    }

    private void addOrder(int instrumentId, Side side, long price, long quantity) {
        int length = commands.writeOrder(
                random.nextInt(DEALER_COUNT, ACCOUNT_COUNT),
                ++requestId,
                instrumentId,
                side,
                TimeInForce.IOC,
                price,
                quantity,
                0,
                Protocol.DEFAULT_QUOTA_WAIT_MILLIS);
        // All demand for the hot instrument is at one site, which changes, so that the others push quota to it.
        long site = instrumentId == HOT_INSTRUMENT_ID ? nowNanos / HOT_SITE_PERIOD_NANOS : requestId;
        sites[(int) (site % sites.length)].addCommand(length);
    }

    private long pickPrice() {
        return 1L + random.nextInt(PRICE_LEVEL_COUNT);
    }

    private Site getHome(int slot) {
        return sites[slot % sites.length];
    }

    private static Side getSide(int slot) {
        return slot < POSTING_COUNT / 2 ? Side.BUY : Side.SELL;
    }

    private static int getInstrumentId(int slot) {
        return slot % 2 == 0 ? HOT_INSTRUMENT_ID : slot / 2 % INSTRUMENT_COUNT;
    }

    private final class Site implements EngineListener {

        private final int site;
        private final ShardEngine engine;
        private final EntryWriter entry = new EntryWriter();
        private final ExpandableArrayBuffer unshippedEvents = new ExpandableArrayBuffer();
        private int unshippedBytes;
        private long shippedIndex;
        private long shippedHash = RunningHash.INITIAL;

        Site(int site, int siteCount) {
            this.site = site;
            engine = new ShardEngine(EngineSettings.createDefault(site, siteCount), this);
            addCommand(commands.writeSiteContact(Sites.getFirstPeer(site), /* reachable= */ true, 2 * STEP_NANOS, 0));
        }

        @Override
        public void onEvent(int origin, long index, long runningHash, Event event) {
            if (origin == site) {
                unshippedEvents.putBytes(unshippedBytes, event.getBuffer(), event.getOffset(), event.getLength());
                unshippedBytes += event.getLength();
            }
        }

        void addCommand(int length) {
            entry.appendCommand(commands.getBuffer(), 0, length);
        }

        void applyEntry() {
            entry.writeHeader(nowNanos, nowNanos, /* originVerified= */ true);
            // Compiled code is specific to the class of the buffer, and a node's entries are in this one.
            entryView.wrap(entry.getBuffer());
            engine.apply(entryView, 0, entry.getLength());
            entry.reset();
        }

        void shipEvents() {
            long lastHash = engine.getRunningHash(site);
            int length = commands.writeImport(
                    site, site, 0, shippedIndex + 1, shippedHash, lastHash, unshippedEvents, 0, unshippedBytes);
            for (Site peer : sites) {
                if (peer.site != site) {
                    peer.addCommand(length);
                }
            }
            shippedIndex = engine.getLastIndex(site);
            shippedHash = lastHash;
            unshippedBytes = 0;
        }
    }
}
