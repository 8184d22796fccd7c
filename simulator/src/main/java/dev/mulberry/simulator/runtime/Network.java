package dev.mulberry.simulator.runtime;

import dev.mulberry.node.recovery.GenerationTable;
import dev.mulberry.node.recovery.PeerIdentity;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.runtime.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The links between nodes. A healthy link is ordered and lossless, like the TCP connection that it stands for. Faults
 * apply to messages as they are sent, and never to messages within one node.
 */
public final class Network {
    static final long SITE_LATENCY_NANOS = TimeUnit.MICROSECONDS.toNanos(150);
    private static final long CROSS_SITE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(35);

    /** A fault that takes over the delivery of the messages it selects. The newest matching rule wins. */
    private record Rule(Predicate<Message> selector, Consumer<Message> handler) {}

    private final List<Predicate<Message>> cuts = new ArrayList<>();
    private final List<Rule> rules = new ArrayList<>();
    private final Long2LongHashMap lastArrivalNanosByConnection = new Long2LongHashMap(0);
    private final Scheduler scheduler;
    private final IntFunction<@Nullable NodeProcess> processFinder;

    Network(Scheduler scheduler, IntFunction<@Nullable NodeProcess> processFinder) {
        this.scheduler = scheduler;
        this.processFinder = processFinder;
    }

    /** Silently drops the selected messages, whatever other faults apply to them. */
    public Fault dropMessages(Predicate<Message> selector) {
        cuts.add(selector);
        return () -> cuts.remove(selector);
    }

    /** Adds {@code delay} to the selected messages, and keeps their order. */
    public Fault delayMessages(Predicate<Message> selector, Duration delay) {
        return addRule(selector, message -> transmitInOrder(message, delay.toNanos()));
    }

    /** Delivers each selected message twice, and keeps their order. */
    public Fault duplicateMessages(Predicate<Message> selector) {
        return addRule(selector, message -> {
            transmitInOrder(message, 0);
            transmitInOrder(message, 0);
        });
    }

    /** Transmits the selected messages of each connection one after another, at {@code bytesPerSecond}. */
    public Fault limitBandwidth(Predicate<Message> selector, long bytesPerSecond) {
        Long2LongHashMap idleFromNanosByConnection = new Long2LongHashMap(0);
        return addRule(selector, message -> {
            long connection = getConnectionKey(message);
            long idleFromNanos = Math.max(scheduler.getNowNanos(), idleFromNanosByConnection.get(connection))
                    + TimeUnit.SECONDS.toNanos(message.bytes().capacity()) / bytesPerSecond;
            idleFromNanosByConnection.put(connection, idleFromNanos);
            transmitInOrder(message, idleFromNanos - scheduler.getNowNanos());
        });
    }

    /** Keeps the selected messages until the fault's own heal, and then delivers them even to a restarted node. */
    public Fault holdMessages(Predicate<Message> selector) {
        List<Runnable> held = new ArrayList<>();
        Fault rule = addRule(selector, message -> held.add(createLateDelivery(message)));
        return () -> {
            rule.heal();
            held.forEach(Runnable::run);
            held.clear();
        };
    }

    /**
     * Loses each selected message with {@code probability} and, independently with the same probability, delivers a
     * copy up to {@code maxDelay} late, even to a restarted node. Together these lose, duplicate and reorder.
     */
    public Fault disorderMessages(Predicate<Message> selector, double probability, Duration maxDelay) {
        RandomGenerator random = scheduler.getRandom();
        return addRule(selector, message -> {
            if (random.nextDouble() >= probability) {
                transmitInOrder(message, 0);
            }
            if (random.nextDouble() < probability) {
                long arrivalNanos = drawArrivalTime(message) + random.nextLong(maxDelay.toNanos());
                scheduler.scheduleAt(arrivalNanos, createLateDelivery(message));
            }
        });
    }

    /** Ends all faults. Held messages are lost. */
    public void healAll() {
        cuts.clear();
        rules.clear();
    }

    /** Returns false if the destination is known to be down. */
    boolean send(Message message) {
        for (Predicate<Message> cut : cuts) {
            if (cut.test(message)) {
                return true;
            }
        }
        for (Rule rule : rules) {
            if (rule.selector.test(message)) {
                rule.handler.accept(message);
                return true;
            }
        }
        return transmitInOrder(message, 0);
    }

    /** Makes {@code peer} see the reset of its connections to a process that died, unless the link is cut. */
    void sendReset(int nodeId, NodeProcess peer) {
        Message reset = new Message(
                Address.ofControl(nodeId),
                Address.ofControl(peer.getNodeId()),
                new PeerIdentity(
                        SiteIdentity.UNKNOWN, 0, PeerIdentity.UNKNOWN_INCARNATION, false, GenerationTable.EMPTY),
                null,
                new UnsafeBuffer());
        if (cuts.stream().noneMatch(cut -> cut.test(reset))) {
            peer.scheduleAt(drawArrivalTime(reset), () -> peer.reportDisconnection(nodeId));
        }
    }

    /** Sends {@code answer} on the connection that {@code receiver} opened, unless the link is cut. */
    void sendAnswer(Message answer, NodeProcess receiver) {
        if (cuts.stream().noneMatch(cut -> cut.test(answer))) {
            scheduler.scheduleAt(drawArrivalTime(answer), () -> receiver.deliverFromPeer(answer));
        }
    }

    private Fault addRule(Predicate<Message> selector, Consumer<Message> handler) {
        Rule rule = new Rule(selector, handler);
        rules.addFirst(rule);
        return () -> rules.remove(rule);
    }

    private boolean transmitInOrder(Message message, long extraDelayNanos) {
        NodeProcess receiver = findReceiver(message);
        if (receiver == null) {
            return false;
        }
        long connection = getConnectionKey(message);
        long arrivalNanos =
                Math.max(drawArrivalTime(message) + extraDelayNanos, lastArrivalNanosByConnection.get(connection));
        lastArrivalNanosByConnection.put(connection, arrivalNanos);
        scheduler.scheduleAt(arrivalNanos, () -> receiver.deliverFromPeer(message));
        return true;
    }

    private static long getConnectionKey(Message message) {
        int receivingEnd = 2 * message.getDestinationNodeId() + (Address.isBulk(message.destination()) ? 1 : 0);
        return Hashing.compoundKey(message.source(), receivingEnd);
    }

    private Runnable createLateDelivery(Message message) {
        return () -> {
            NodeProcess receiver = findReceiver(message);
            if (receiver != null) {
                receiver.deliverFromPeer(message);
            }
        };
    }

    private @Nullable NodeProcess findReceiver(Message message) {
        NodeProcess sender = message.sender();
        NodeProcess connected =
                sender == null ? null : sender.findConnectedReplacedHost(message.getDestinationNodeId());
        return connected != null ? connected : processFinder.apply(message.getDestinationNodeId());
    }

    private long drawArrivalTime(Message message) {
        boolean isCrossSite = Address.getSite(message.source()) != Address.getSite(message.destination());
        return scheduler.getNowNanos()
                + scheduler.drawLatency(SITE_LATENCY_NANOS)
                + (isCrossSite ? CROSS_SITE_DELAY_NANOS : 0);
    }
}
