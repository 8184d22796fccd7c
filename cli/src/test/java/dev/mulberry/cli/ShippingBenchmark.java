package dev.mulberry.cli;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.simulator.check.OperatorCommands;
import dev.mulberry.simulator.check.ShardObserver;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.Operator;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.venue.ClientRequests;
import dev.mulberry.testbed.workload.Population;
import dev.mulberry.testbed.workload.Workload;
import dev.mulberry.testbed.workload.WorkloadKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Counts what nine whole nodes log and send per request, in virtual time. Arguments: {@code WORKLOAD ORDERS_PER_SECOND
 * BUSY_SHARE}, where a share of 1 paces shipping as on a busy node. journal/decisions/log-shipping.md has the command.
 */
final class ShippingBenchmark {
    private static final Duration DURATION = Duration.ofSeconds(2);
    private static final Population POPULATION = Population.create(3, 300, 6000);

    private final Scheduler scheduler = new Scheduler(1);
    private final RequestTable requests = new RequestTable();
    private final Map<String, Long> counts = new TreeMap<>();
    private final Map<List<Integer>, Long> lastWriteNanosByConnection = new HashMap<>();
    private final Histogram confirmationNanos = new Histogram(3);
    private final Histogram queuedOrderNanos = new Histogram(3);
    private final Cluster cluster = new Cluster(
            ClusterSettings.DEFAULT.withShardCount(64).withNodeSettings(new NodeSettings(1, 1, 128 << 20, 1)),
            scheduler,
            new Recorder(scheduler, null),
            shard -> List.of(new EventCounter(shard)));

    public static void main(String[] arguments) {
        WorkloadKind kind = WorkloadKind.valueOf(arguments[0].toUpperCase(Locale.ROOT));
        new ShippingBenchmark()
                .runWorkload(
                        new Workload(kind, Double.parseDouble(arguments[1]), DURATION, 1, POPULATION),
                        Double.parseDouble(arguments[2]));
    }

    private void runWorkload(Workload workload, double busyShare) {
        List<Client> clients = startCluster();
        List<Request> timedRequests = new ArrayList<>();
        for (Request request : workload) {
            if (request.timeNanos() < 0) {
                clients.get(request.account()).sendRequest(request);
                scheduler.runFor(Duration.ofNanos(20_000));
            } else {
                timedRequests.add(request);
            }
        }
        cluster.getNodes().forEach(node -> node.setBusyShare(busyShare));
        scheduler.runFor(Duration.ofSeconds(10));
        counts.clear();
        addCount("raft entries", -countEntries());
        cluster.getNetwork().dropMessages(this::countMessage);
        long openNanos = scheduler.getNowNanos();
        for (Request request : timedRequests) {
            scheduler.runFor(Duration.ofNanos(openNanos + request.timeNanos() - scheduler.getNowNanos()));
            clients.get(request.account()).sendRequest(request);
        }
        scheduler.runFor(Duration.ofMillis(100));
        addCount("raft entries", countEntries());
        counts.forEach((name, count) ->
                System.out.printf(Locale.ROOT, "%8.3f %s%n", (double) count / timedRequests.size(), name));
        printLatency("confirmation", confirmationNanos);
        printLatency("queued order", queuedOrderNanos);
    }

    private List<Client> startCluster() {
        cluster.getNodes().forEach(SimulatedNode::start);
        Operator operator = new Operator(cluster, 0, new OperatorCommands(cluster.getScheduler(), cluster::getNodes));
        CompletableFuture<String> loaded = operator.addInstruments(POPULATION.instrumentCount())
                .thenCompose(_ -> operator.addAccounts(POPULATION.traderCount()));
        scheduler.runUntil(loaded::isDone, Duration.ofMinutes(1));
        List<String> names = POPULATION.getAccountNames();
        List<Client> clients = IntStream.range(0, names.size())
                .mapToObj(account -> new Client(POPULATION.getSite(account), names.get(account)))
                .toList();
        scheduler.runFor(Duration.ofSeconds(1));
        return clients;
    }

    private long countEntries() {
        return IntStream.range(0, 3)
                .mapToObj(site -> cluster.getNodes(site).getFirst())
                .flatMap(node -> IntStream.range(0, 64).mapToObj(node::getShard))
                .mapToLong(shard -> shard.getRaftGroup().getStatus().lastIndex())
                .sum();
    }

    /** Drops nothing. The messages that a loop sends to one node in one poll share a write. */
    private boolean countMessage(Message message) {
        String scope =
                Address.getSite(message.source()) == Address.getSite(message.destination()) ? "in-site" : "cross-site";
        addCount(scope + " messages", 1);
        addCount(scope + " bytes", message.bytes().capacity());
        Long lastWriteNanos = lastWriteNanosByConnection.put(
                List.of(getLoopAddress(message.source()), getLoopAddress(message.destination())),
                scheduler.getNowNanos());
        addCount(scope + " writes", Objects.equals(lastWriteNanos, scheduler.getNowNanos()) ? 0 : 1);
        return false;
    }

    private static int getLoopAddress(int address) {
        return Address.of(Address.getNodeId(address), Address.getRole(address), 0);
    }

    private void addCount(String name, long count) {
        counts.merge(name, count, Long::sum);
    }

    private static void printLatency(String name, Histogram nanos) {
        System.out.printf(
                Locale.ROOT,
                "%s: p50 %.1f ms, p99 %.1f ms%n",
                name,
                nanos.getValueAtPercentile(50) / 1e6,
                nanos.getValueAtPercentile(99) / 1e6);
    }

    private final class EventCounter implements ShardObserver {
        private final Shard shard;

        EventCounter(Shard shard) {
            this.shard = shard;
        }

        @Override
        public void onEvent(int origin, long index, long runningHash, Event event) {
            if (shard.isLeader() && origin == shard.getNodeContext().getSite()) {
                addCount("events", 1);
                addCount(event.getType().name(), 1);
            }
        }
    }

    private final class Client implements SessionListener {
        private final Map<Long, Long> sentNanosByRequestId = new HashMap<>();
        private final List<Report> unconfirmedFills = new ArrayList<>();
        private final SessionDriver driver;

        Client(int site, String account) {
            driver = new SessionDriver(cluster, site, account, this);
        }

        void sendRequest(Request request) {
            Instrument instrument = new Instrument(request.instrument(), "BOND", request.instrument() % 64);
            sentNanosByRequestId.put(request.requestId(), scheduler.getNowNanos());
            requests.appendRequest(request);
            driver.sendRequest(ClientRequests.createRequest(requests, requests.getCount() - 1, instrument, 0));
        }

        @Override
        public void onReport(Report report) {
            if (report.queued() && report.terminal()) {
                queuedOrderNanos.recordValue(getAgeNanos(report));
            } else if (report.isFill() && !report.maker() && !report.queued()) {
                unconfirmedFills.add(report);
            }
        }

        @Override
        public void onConfirmed(int shard, int origin, long position) {
            unconfirmedFills.removeIf(fill -> {
                EventId id = fill.eventId();
                boolean isConfirmed = id.shard() == shard && id.origin() == origin && id.position() <= position;
                if (isConfirmed) {
                    confirmationNanos.recordValue(getAgeNanos(fill));
                }
                return isConfirmed;
            });
        }

        private long getAgeNanos(Report report) {
            return scheduler.getNowNanos() - sentNanosByRequestId.get(report.requestId());
        }
    }
}
