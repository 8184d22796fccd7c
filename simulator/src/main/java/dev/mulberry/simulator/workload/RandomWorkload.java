package dev.mulberry.simulator.workload;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.node.reference.Account;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Open-loop trading on thin books, so that quota runs short and amends and cancels race with fills. The seed picks the
 * rate, the sizes and the mix of requests.
 */
public final class RandomWorkload implements MassCancelWorkload.Trading {
    private static final int PRICE_LEVEL_COUNT = 3;
    private static final int RECENT_TARGET_COUNT = 8;
    private static final int MAX_LIFETIME_MILLIS = 1500;
    private static final int[] MAX_COLLISION_GAPS_MILLIS = {1, 20, 500};

    /** Far from the ids of every session. */
    private static final long FIRST_COLLIDING_ID = 1L << 56;

    private static final long[] LOT_SIZES = {1, 1, 7, 1_000_000_000L};
    private static final int[] QUOTA_WAITS_MILLIS = {0, 250, 250, 1000};
    private static final TimeInForce[] TIMES_IN_FORCE = {
        TimeInForce.IOC, TimeInForce.IOC, TimeInForce.FOK, TimeInForce.DAY
    };

    /** A request that can be amended or cancelled. */
    private record Target(Instrument instrument, long requestId) {}

    private final Map<Account, List<Target>> targetsByAccount = new HashMap<>();
    private final List<SimulatedClient> clients;
    private final List<Instrument> instruments;
    private final Supplier<List<String>> liveSiteNames;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final double meanGapNanos;
    private final long lotSize;
    private final int maxOrderLots;
    private final int updatePercent;
    private final double moveProbability;
    private final double massCancelProbability;
    private final double expiryProbability;
    private final double collisionProbability;
    private final MassCancelWorkload massCancels;
    private long nextCollidingId = FIRST_COLLIDING_ID;
    private boolean isRunning;

    public RandomWorkload(
            Scheduler scheduler,
            List<SimulatedClient> clients,
            List<Instrument> instruments,
            Supplier<List<String>> liveSiteNames) {
        this.liveSiteNames = liveSiteNames;
        this.scheduler = scheduler;
        this.clients = clients;
        this.instruments = instruments;
        random = scheduler.getRandom();
        meanGapNanos = (double) TimeUnit.SECONDS.toNanos(1) / (10 << random.nextInt(5));
        lotSize = LOT_SIZES[random.nextInt(LOT_SIZES.length)];
        maxOrderLots = 10 << random.nextInt(5);
        updatePercent = random.nextInt(5, 60);
        moveProbability = random.nextBoolean() ? 0 : random.nextDouble(0.1);
        massCancelProbability = random.nextInt(3) == 0 ? 0.04 : 0.01;
        expiryProbability = random.nextBoolean() ? 0 : random.nextDouble(0.3);
        collisionProbability = random.nextInt(3) == 0 ? random.nextDouble(0.05) : 0;
        massCancels = new MassCancelWorkload(scheduler, clients, this);
        clients.forEach(client -> client.setUsesCounterIds(random.nextBoolean()));
    }

    public void start() {
        isRunning = true;
        sendAndReschedule();
    }

    public void stop() {
        isRunning = false;
    }

    @Override
    public boolean isRunning() {
        return isRunning;
    }

    /** Returns the quantity of which every quantity is a multiple. */
    public long getLotSize() {
        return lotSize;
    }

    public long getMaxOrderQuantity() {
        return lotSize * maxOrderLots;
    }

    /** Has one client send more mass cancels than a shard remembers. */
    public void sendMassCancelFlood() {
        massCancels.sendFlood(clients.get(random.nextInt(clients.size())), instruments.getFirst());
    }

    /** Sends {@code requestCount} requests at once. */
    public void sendBurst(int requestCount) {
        IntStream.range(0, requestCount).forEach(_ -> sendRequest());
    }

    /** Has every client resend its requests of unknown outcome, and every third restart and resend its recent ones. */
    public void resendRequests() {
        for (SimulatedClient client : clients) {
            if (random.nextInt(3) == 0) {
                client.resendAfterRestart();
            }
            client.resendUnknownRequests();
        }
    }

    private void sendAndReschedule() {
        if (isRunning) {
            sendRequest();
            scheduler.schedule(
                    Duration.ofNanos((long) (meanGapNanos * random.nextExponential())), this::sendAndReschedule);
        }
    }

    private void sendRequest() {
        SimulatedClient client = clients.get(random.nextInt(clients.size()));
        List<Target> targets = getTargets(client);
        Instrument instrument = instruments.get(random.nextBoolean() ? 0 : random.nextInt(instruments.size()));
        boolean isDealer = client.getRole() == AccountRole.DEALER;
        if (random.nextDouble() < moveProbability) {
            moveClient(client);
        } else if (random.nextInt(50) == 0) {
            client.repeatLastRequest();
        } else if (random.nextInt(10) == 0) {
            var _ = client.readBook(instrument);
        } else if (random.nextInt(60) == 0) {
            client.readStableHistory(instrument.shard());
        } else if (random.nextDouble() < massCancelProbability) {
            massCancels.sendMassCancels(client, instrument);
        } else if (random.nextDouble() < collisionProbability) {
            sendCollidingRequests(client, instrument);
        } else if (!targets.isEmpty() && random.nextInt(isDealer ? 100 : 300) < updatePercent) {
            int age = random.nextInt(Math.min(targets.size(), RECENT_TARGET_COUNT));
            client.send(id -> createUpdate(id, targets.get(targets.size() - 1 - age), isDealer));
        } else {
            sendPostOrOrder(client, instrument);
        }
    }

    @Override
    public void sendPostOrOrder(SimulatedClient client, Instrument instrument) {
        LongFunction<Request> requestFactory = id -> createPostOrOrder(client, id, instrument);
        TrackedRequest<Request> sent = random.nextDouble() < expiryProbability
                ? client.sendWithExpiry(requestFactory, Duration.ofMillis(random.nextInt(1, MAX_LIFETIME_MILLIS)))
                : client.send(requestFactory);
        getTargets(client).add(new Target(instrument, sent.getRequest().requestId()));
    }

    /** The checkers know one order for each id, so only postings differ. */
    private void sendCollidingRequests(SimulatedClient client, Instrument instrument) {
        long requestId = nextCollidingId++;
        Request first = createPostOrOrder(client, requestId, instrument);
        Request second = first instanceof Post && random.nextBoolean() ? createPost(requestId, instrument) : first;
        int maxGapMillis = MAX_COLLISION_GAPS_MILLIS[random.nextInt(MAX_COLLISION_GAPS_MILLIS.length)];
        client.sendFromCollidingProcesses(List.of(first, second), Duration.ofMillis(maxGapMillis));
    }

    private Request createPostOrOrder(SimulatedClient client, long requestId, Instrument instrument) {
        return client.getRole() == AccountRole.DEALER
                ? createPost(requestId, instrument)
                : createOrder(requestId, instrument);
    }

    private List<Target> getTargets(SimulatedClient client) {
        return targetsByAccount.computeIfAbsent(client.getAccount(), _ -> new ArrayList<>());
    }

    @Override
    public void moveClient(SimulatedClient client) {
        List<String> siteNames = liveSiteNames.get();
        client.moveToSite(
                siteNames.get(random.nextInt(siteNames.size())),
                random.nextBoolean() ? MovePolicy.ACCEPT_OLDER_STATE : MovePolicy.REQUIRE_SEEN_HISTORY);
    }

    private Request createUpdate(long requestId, Target target, boolean isDealer) {
        int choice = isDealer ? random.nextInt(4) : 0;
        if (choice == 0) {
            return new Cancel(requestId, target.instrument, target.requestId);
        }
        long price = choice == 1 ? Protocol.UNCHANGED : drawPrice();
        long quantity = choice == 2 ? Protocol.UNCHANGED : drawPostingQuantity();
        return new Amend(requestId, target.instrument, target.requestId, price, quantity);
    }

    private Post createPost(long requestId, Instrument instrument) {
        long quantity = drawPostingQuantity();
        int suspendAfterMillis = random.nextInt(8) == 0 ? random.nextInt(500, 2000) : 0;
        return new Post(
                        requestId,
                        instrument,
                        drawSide(),
                        drawPrice(),
                        quantity,
                        drawMinimum(quantity),
                        suspendAfterMillis)
                .withClientReference(createReference(requestId));
    }

    private Order createOrder(long requestId, Instrument instrument) {
        long quantity = lotSize * random.nextInt(1, maxOrderLots);
        TimeInForce timeInForce = TIMES_IN_FORCE[random.nextInt(TIMES_IN_FORCE.length)];
        int quotaWaitMillis = QUOTA_WAITS_MILLIS[random.nextInt(QUOTA_WAITS_MILLIS.length)];
        return new Order(
                        requestId,
                        instrument,
                        drawSide(),
                        drawPrice(),
                        quantity,
                        drawMinimum(quantity),
                        timeInForce,
                        quotaWaitMillis,
                        // The price levels are closer than one basis point, so only a bound of 0 restricts an order.
                        quantity / lotSize % 2 == 0 ? 0 : Protocol.DEFAULT_PRICE_PROTECTION_BPS)
                .withClientReference(createReference(requestId));
    }

    /** Half of the requests have one, and a few of those the longest texts. */
    private static ClientReference createReference(long requestId) {
        String parties = requestId % 16 == 0 ? "é".repeat(ClientReference.MAX_TEXT_BYTES / 2) : "";
        return requestId % 2 == 0 ? new ClientReference("\"id\" " + requestId, parties, parties) : ClientReference.NONE;
    }

    private long drawPostingQuantity() {
        return lotSize * random.nextInt(1, 200);
    }

    private long drawMinimum(long quantity) {
        return random.nextInt(5) == 0 ? 1 + random.nextLong(quantity) : 0;
    }

    private long drawPrice() {
        return SimulatedClient.DEFAULT_PRICE + random.nextInt(PRICE_LEVEL_COUNT);
    }

    private Side drawSide() {
        return random.nextBoolean() ? Side.BUY : Side.SELL;
    }
}
