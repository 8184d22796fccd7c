package dev.mulberry.engine;

import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.state.StateSnapshot;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;

/**
 * Times the 64 engines of a one-site node on one thread, with the market open's inventory and mix of requests.
 * journal/decisions/paged-state.md has the command and the results.
 */
final class EngineBenchmark implements EngineListener {
    private static final int SHARD_COUNT = Integer.getInteger("shardCount", 64);
    private static final int INSTRUMENT_COUNT = Integer.getInteger("instrumentCount", 60_000);
    private static final int POSTING_COUNT = Integer.getInteger("postingCount", 8 * INSTRUMENT_COUNT);
    private static final int DEALER_COUNT = 400;
    private static final int TRADER_COUNT = 9000;
    private static final int REQUESTS_PER_ROUND = 500_000;
    private static final int REQUESTS_PER_BATCH = 250;
    private static final long NANOS_PER_BATCH = 1_250_000;
    private static final long TICK = 1_000_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ShardEngine[] engines = new ShardEngine[SHARD_COUNT];
    private final EntryWriter[] entries = new EntryWriter[SHARD_COUNT];
    private final CommandWriter commands = new CommandWriter();
    private final long[] postingIds = new long[POSTING_COUNT];
    private final int[] postingInstruments = new int[POSTING_COUNT];
    private long lastRequestId = 1L << 50;
    private long nowNanos;
    private long eventCount;
    private long eventBytes;

    public static void main(String[] arguments) throws IOException {
        new EngineBenchmark().run();
    }

    @Override
    public void onEvent(int origin, long index, long runningHash, Event event) {
        eventCount++;
        eventBytes += event.getLength();
    }

    private void run() throws IOException {
        Arrays.setAll(engines, _ -> new ShardEngine(EngineSettings.createDefault(0, 1), this));
        Arrays.setAll(entries, _ -> new EntryWriter());
        measureRound("post", POSTING_COUNT, slot -> writePost(slot, slot % 200 == 0 ? 0 : slot % INSTRUMENT_COUNT));
        for (int round = 0; round < 5; round++) {
            measureRound("open", REQUESTS_PER_ROUND, _ -> writeMixedRequest());
        }
        measureRound("order", REQUESTS_PER_ROUND / 10, _ -> writeOrder());
        measureRound("reprice", REQUESTS_PER_ROUND / 10, _ -> writeReprice());
        for (int shard : new int[] {0, SHARD_COUNT - 1, 0, SHARD_COUNT - 1}) {
            long startNanos = System.nanoTime();
            StateSnapshot snapshot = engines[shard].captureSnapshot();
            long captureNanos = System.nanoTime() - startNanos;
            DataOutputStream output = new DataOutputStream(OutputStream.nullOutputStream());
            snapshot.writeTo(output);
            System.out.printf(
                    "shard %d: capture %d us, snapshot %d KiB%n", shard, captureNanos / 1000, output.size() / 1024);
        }
    }

    private void measureRound(String name, int requestCount, IntConsumer requestWriter) {
        eventCount = 0;
        eventBytes = 0;
        long applyNanos = 0;
        for (int request = 0; request < requestCount; request++) {
            requestWriter.accept(request);
            if ((request + 1) % REQUESTS_PER_BATCH == 0) {
                applyNanos += applyEntries();
            }
        }
        System.out.printf(
                "%-8s %4d ns/request %4d ns/event %d bytes/event%n",
                name, applyNanos / requestCount, applyNanos / eventCount, eventBytes / eventCount);
    }

    private long applyEntries() {
        nowNanos += NANOS_PER_BATCH;
        long startNanos = System.nanoTime();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            EntryWriter entry = entries[shard];
            if (entry.hasCommands()) {
                entry.writeHeader(TestSite.START_WALL_NANOS + nowNanos, nowNanos, true);
                engines[shard].apply(entry.getBuffer(), 0, entry.getLength());
                entry.reset();
            }
        }
        return System.nanoTime() - startNanos;
    }

    private void writeMixedRequest() {
        int percentile = random.nextInt(100);
        if (percentile < 74) {
            writeOrder();
        } else if (percentile < 97) {
            writeReprice();
        } else {
            writePost(random.nextInt(POSTING_COUNT), pickInstrument());
        }
    }

    private void writePost(int slot, int instrumentId) {
        postingIds[slot] = ++lastRequestId;
        postingInstruments[slot] = instrumentId;
        appendCommand(
                instrumentId,
                commands.writePost(
                        slot % DEALER_COUNT,
                        lastRequestId,
                        instrumentId,
                        pickSide(),
                        pickPrice(),
                        random.nextLong(100, 1100),
                        0,
                        0));
    }

    private void writeOrder() {
        int instrumentId = pickInstrument();
        Side side = pickSide();
        long limit = (side == Side.BUY ? 10_004 : 10_000) * TICK;
        appendCommand(
                instrumentId,
                commands.writeOrder(
                        DEALER_COUNT + random.nextInt(TRADER_COUNT),
                        ++lastRequestId,
                        instrumentId,
                        side,
                        TimeInForce.IOC,
                        limit,
                        random.nextLong(1, 42),
                        0,
                        0));
    }

    private void writeReprice() {
        int slot = random.nextInt(POSTING_COUNT);
        int instrumentId = postingInstruments[slot];
        appendCommand(
                instrumentId,
                commands.writeAmend(
                        slot % DEALER_COUNT,
                        ++lastRequestId,
                        instrumentId,
                        postingIds[slot],
                        pickPrice(),
                        Protocol.UNCHANGED));
    }

    private void appendCommand(int instrumentId, int length) {
        entries[instrumentId % SHARD_COUNT].appendCommand(commands.getBuffer(), 0, length);
    }

    /** Instrument 0 takes 30%, and the rest is close to Zipf(1.0). */
    private int pickInstrument() {
        return random.nextInt(10) < 3 ? 0 : (int) Math.pow(INSTRUMENT_COUNT, random.nextDouble());
    }

    private Side pickSide() {
        return random.nextBoolean() ? Side.BUY : Side.SELL;
    }

    private long pickPrice() {
        return random.nextLong(10_000, 10_005) * TICK;
    }
}
