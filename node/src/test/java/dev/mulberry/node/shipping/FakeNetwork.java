package dev.mulberry.node.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.Transport;
import dev.mulberry.node.shipping.codec.HeartbeatDecoder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Links of 35 ms between three sites, which can be cut in each direction and made to lose, repeat and reorder. */
final class FakeNetwork implements Transport {
    static final int DEFAULT_DELAY_MILLIS = 35;

    @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
    record Message(long dueNanos, long sequence, int source, int destination, byte[] bytes) {}

    /** One direction of a link, whose live and bulk connections share its bandwidth equally. */
    private static final class LimitedLink {
        final List<ArrayDeque<Message>> connections = List.of(new ArrayDeque<>(), new ArrayDeque<>());
        final double[] sentBytes = new double[2];
        final long bytesPerSecond;

        LimitedLink(long bytesPerSecond) {
            this.bytesPerSecond = bytesPerSecond;
        }

        void transmitForOneMillisecond(Consumer<Message> receiver, long nowNanos) {
            int[] active = IntStream.range(0, 2)
                    .filter(index -> !connections.get(index).isEmpty()
                            && connections.get(index).element().dueNanos() <= nowNanos)
                    .toArray();
            for (int index : active) {
                ArrayDeque<Message> queue = connections.get(index);
                sentBytes[index] += bytesPerSecond / 1000.0 / active.length;
                while (!queue.isEmpty() && sentBytes[index] >= queue.element().bytes().length) {
                    sentBytes[index] -= queue.element().bytes().length;
                    receiver.accept(queue.remove());
                }
            }
        }
    }

    private final PriorityQueue<Message> messages =
            new PriorityQueue<>(Comparator.comparingLong(Message::dueNanos).thenComparingLong(Message::sequence));
    private final boolean[][] isCut = new boolean[3][3];
    private final int[][] extraDelayMillis = new int[3][3];
    private final boolean[][] dropsHeartbeats = new boolean[3][3];
    private final Map<Integer, LimitedLink> limitedLinks = new TreeMap<>();
    private final TimeSource timeSource;
    private final RandomGenerator random;
    private Consumer<Message> observer = _ -> {};
    private IntPredicate dropFilter = _ -> false;
    private double faultProbability;
    private int siteWithoutBulkConnection = -1;
    private long messageCount;

    FakeNetwork(TimeSource timeSource, RandomGenerator random) {
        this.timeSource = timeSource;
        this.random = random;
    }

    @Override
    public boolean send(int source, int destination, DirectBuffer buffer, int offset, int length) {
        assertThat(length).isLessThanOrEqualTo(MAX_MESSAGE_BYTES);
        if (isCut[Address.getSite(source)][Address.getSite(destination)]
                || (Address.isBulk(destination) && Address.getSite(destination) == siteWithoutBulkConnection)
                || (dropsHeartbeats[Address.getSite(source)][Address.getSite(destination)]
                        && MessageHeaders.getTemplateId(buffer, offset) == HeartbeatDecoder.TEMPLATE_ID)
                || dropFilter.test(MessageHeaders.getTemplateId(buffer, offset))
                || drawFault()) {
            return true;
        }
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        do {
            long delayNanos = TimeUnit.MILLISECONDS.toNanos(DEFAULT_DELAY_MILLIS
                    + extraDelayMillis[Address.getSite(source)][Address.getSite(destination)]
                    + (drawFault() ? random.nextInt(300) : 0));
            Message message = new Message(
                    timeSource.getMonotonicNanos() + delayNanos, messageCount++, source, destination, bytes);
            LimitedLink link = limitedLinks.get(3 * Address.getSite(source) + Address.getSite(destination));
            (link == null ? messages : link.connections.get(Address.isBulk(destination) ? 1 : 0)).add(message);
            observer.accept(message);
        } while (drawFault());
        return true;
    }

    /** Must be called once per millisecond. */
    void deliverDueMessages(Consumer<Message> receiver) {
        limitedLinks.values().forEach(link -> link.transmitForOneMillisecond(receiver, timeSource.getMonotonicNanos()));
        while (!messages.isEmpty() && messages.element().dueNanos() <= timeSource.getMonotonicNanos()) {
            receiver.accept(messages.remove());
        }
    }

    void setObserver(Consumer<Message> observer) {
        this.observer = observer;
    }

    /** Drops the messages whose template id {@code filter} accepts. */
    void setDropFilter(IntPredicate filter) {
        dropFilter = filter;
    }

    void setFaultProbability(double faultProbability) {
        this.faultProbability = faultProbability;
    }

    void cutDirection(int fromSite, int toSite) {
        isCut[fromSite][toSite] = true;
    }

    void setDelay(int firstSite, int secondSite, int delayMillis) {
        extraDelayMillis[firstSite][secondSite] = delayMillis - DEFAULT_DELAY_MILLIS;
        extraDelayMillis[secondSite][firstSite] = delayMillis - DEFAULT_DELAY_MILLIS;
    }

    void limitBandwidth(int fromSite, int toSite, long bytesPerSecond) {
        limitedLinks.put(3 * fromSite + toSite, new LimitedLink(bytesPerSecond));
    }

    void removeBandwidthLimit(int fromSite, int toSite) {
        limitedLinks.remove(3 * fromSite + toSite).connections.forEach(messages::addAll);
    }

    void dropHeartbeats(int fromSite, int toSite) {
        dropsHeartbeats[fromSite][toSite] = true;
    }

    void cutBulkConnectionTo(int site) {
        siteWithoutBulkConnection = site;
    }

    void restoreBulkConnections() {
        siteWithoutBulkConnection = -1;
    }

    void cutLink(int firstSite, int secondSite) {
        cutDirection(firstSite, secondSite);
        cutDirection(secondSite, firstSite);
    }

    void isolateSite(int site) {
        cutLink(site, (site + 1) % 3);
        cutLink(site, (site + 2) % 3);
    }

    void healLinks() {
        Arrays.stream(isCut).forEach(row -> Arrays.fill(row, false));
    }

    private boolean drawFault() {
        return random.nextDouble() < faultProbability;
    }
}
