package dev.mulberry.node.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.PendingMassCancel;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.cancel.MassCancels;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Secrets;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/** One shard at each of three sites, in virtual time that advances by a millisecond per step. */
final class ThreeSites implements TimeSource {
    static final int A = 0;
    static final int B = 1;
    static final int C = 2;
    static final Topology TOPOLOGY = new Topology(
            3,
            1,
            3,
            IntStream.range(0, 9)
                    .mapToObj(index -> NodeId.of(index / 3, index % 3 + 1))
                    .toList());

    private static final int DEALER = 1;
    private static final int TRADER = 2;
    private static final int INSTRUMENT = 0;
    private static final long PRICE = 100;
    private static final int TIMEOUT_MILLIS = 60_000;

    final int[] incarnations = new int[3];
    final int bufferScale;
    final long heapBytes;
    final RandomGenerator random;
    final FakeNetwork network;
    double busyShare;
    int rulesVersion = EntryWriter.MAX_RULES_VERSION;

    /** Background tasks, such as reads of history, complete only at this interval. */
    int backgroundIntervalMillis = 1;

    ReferenceData referenceData = ReferenceData.createInitial(3, SecretHash.hashSecret(Secrets.generateSecret()))
            .withVersion(1);

    private final FakeShard[] shards = new FakeShard[3];
    private final CommandWriter commands = new CommandWriter();
    private long nowMillis = 1;
    private long lastRequestId;

    ThreeSites(long seed, int bufferScale) {
        this(seed, bufferScale, NodeSettings.DEFAULT_HEAP_BYTES);
    }

    ThreeSites(long seed, int bufferScale, long heapBytes) {
        this.heapBytes = heapBytes;
        this.bufferScale = bufferScale;
        random = new SplittableRandom(seed);
        network = new FakeNetwork(this, random);
        Arrays.setAll(shards, site -> new FakeShard(this, site, List.of()));
        advanceMillis(500);
    }

    @Override
    public long getWallNanos() {
        return TimeUnit.SECONDS.toNanos(1_800_000_000) + getMonotonicNanos();
    }

    @Override
    public long getMonotonicNanos() {
        return TimeUnit.MILLISECONDS.toNanos(nowMillis);
    }

    FakeShard getShard(int site) {
        return shards[site];
    }

    ShardEngine getEngine(int site) {
        return shards[site].getEngine();
    }

    void restartSite(int site, List<byte[]> commandLog) {
        shards[site] = new FakeShard(this, site, commandLog);
    }

    void startReplacement(int site) {
        incarnations[site]++;
        restartSite(site, List.of());
    }

    /** Gives the operator's order about {@code site} to the other two sites, and to any that starts later. */
    void orderSiteState(int site, SiteState state) {
        referenceData = referenceData.withSiteState(site, state);
        shards[(site + 1) % 3].getNodeContext().setReferenceData(referenceData);
        shards[(site + 2) % 3].getNodeContext().setReferenceData(referenceData);
    }

    /** Returns the request id of the new offer. */
    long postOffer(int site, long quantity) {
        return postOffer(site, INSTRUMENT, quantity);
    }

    long postOffer(int site, int instrumentId, long quantity) {
        proposeCommand(
                site, commands.writePost(DEALER, ++lastRequestId, instrumentId, Side.SELL, PRICE, quantity, 0, 0));
        return lastRequestId;
    }

    void cancelOffer(int site, int instrumentId, long offerId) {
        proposeCommand(site, commands.writeCancel(DEALER, ++lastRequestId, instrumentId, offerId));
    }

    boolean isFillable(int site, int instrumentId, long offerId) {
        return getEngine(site).getQueries().isFillable(DEALER, offerId, instrumentId);
    }

    void cancelOffer(int site, long offerId) {
        cancelOffer(site, INSTRUMENT, offerId);
    }

    long placeRestingOrder(int site) {
        placeRestingOrder(site, ++lastRequestId);
        return lastRequestId;
    }

    void placeRestingOrder(int site, long requestId) {
        proposeCommand(
                site, commands.writeOrder(DEALER, requestId, INSTRUMENT, Side.BUY, TimeInForce.DAY, 1, 5, 0, 250));
    }

    /** Withdraws {@code targetId} at all sites as a mass cancel does for an unanswered request. */
    void withdrawRequest(int site, long targetId) {
        proposeCommand(
                site, commands.writeWithdrawal(DEALER, ++lastRequestId, INSTRUMENT, targetId, /* atAllSites= */ true));
    }

    void sendMassCancel(int site) {
        proposeCommand(site, commands.writeMassCancel(DEALER, ++lastRequestId, INSTRUMENT));
    }

    /** The mass cancel must be the last request. */
    boolean hasAppliedLastMassCancel(int site) {
        return !getEngine(site)
                .getShipping()
                .needsEarlyMassCancel(PendingMassCancel.createApplied(DEALER, lastRequestId, INSTRUMENT, 0));
    }

    void cancelOnDisconnect(int site) {
        proposeCommand(site, commands.writeMassCancel(DEALER, MassCancels.UNSOLICITED, Protocol.ALL_INSTRUMENTS));
    }

    void sendBuyOrder(int site, long quantity) {
        proposeCommand(
                site,
                commands.writeOrder(
                        TRADER, ++lastRequestId, INSTRUMENT, Side.BUY, TimeInForce.IOC, PRICE, quantity, 0, 250));
    }

    void sendBuyOrderWithTexts(int site, int textBytes) {
        byte[] texts = new byte[3 * (1 + textBytes)];
        Arrays.fill(texts, (byte) 'x');
        for (int offset = 0; offset < texts.length; offset += 1 + textBytes) {
            texts[offset] = (byte) textBytes;
        }
        int length =
                commands.writeOrder(TRADER, ++lastRequestId, INSTRUMENT, Side.BUY, TimeInForce.IOC, PRICE, 1, 0, 250);
        proposeCommand(site, commands.appendClientReference(length, new UnsafeBuffer(texts), 0, texts.length));
    }

    boolean isFillable(int site, long offerId) {
        return isFillable(site, INSTRUMENT, offerId);
    }

    /** Sends {@code ordersPerMillisecond} orders of one unit to every site for {@code durationMillis}. */
    void runLoad(int durationMillis, int ordersPerMillisecond) {
        for (int step = 0; step < durationMillis; step++) {
            for (int order = 0; order < 3 * ordersPerMillisecond; order++) {
                sendBuyOrder(order % 3, 1);
            }
            advanceMillis(1);
        }
    }

    void advanceMillis(int durationMillis) {
        for (int step = 0; step < durationMillis; step++) {
            nowMillis++;
            network.deliverDueMessages(message -> shards[Address.getSite(message.destination())].deliverMessage(
                    message.source(), message.destination(), message.bytes()));
            Arrays.stream(shards).forEach(FakeShard::runStep);
        }
    }

    /** Returns the virtual milliseconds until {@code condition} held. */
    int waitUntil(BooleanSupplier condition) {
        int elapsedMillis = 0;
        while (!condition.getAsBoolean()) {
            assertThat(++elapsedMillis).as("milliseconds waited").isLessThan(TIMEOUT_MILLIS);
            advanceMillis(1);
        }
        return elapsedMillis;
    }

    void waitUntilConverged() {
        advanceMillis(1);
        waitUntil(() -> IntStream.range(0, 3)
                .allMatch(origin -> getEngine(A).getRunningHash(origin)
                                == getEngine(B).getRunningHash(origin)
                        && getEngine(A).getRunningHash(origin) == getEngine(C).getRunningHash(origin)));
    }

    /** Sends one order and returns the virtual milliseconds until its site knows it to be confirmed. */
    int measureConfirmation(int site) {
        sendBuyOrder(site, 1);
        advanceMillis(1);
        long index = getEngine(site).getLastIndex(site);
        return 1 + waitUntil(() -> getEngine(site).getConfirmedIndex(site) >= index);
    }

    private void proposeCommand(int site, int length) {
        shards[site].propose(commands.getBuffer(), 0, length);
    }
}
