package dev.mulberry.node.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Transport;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/** Links of 35 ms between three sites, which can be cut in each direction and made to lose, repeat and reorder. */
final class FakeNetwork implements Transport {
    @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
    record Message(long dueNanos, long sequence, int source, int destination, byte[] bytes) {}

    private final PriorityQueue<Message> messages =
            new PriorityQueue<>(Comparator.comparingLong(Message::dueNanos).thenComparingLong(Message::sequence));
    private final boolean[][] isCut = new boolean[3][3];
    private final TimeSource timeSource;
    private final RandomGenerator random;
    private Consumer<Message> observer = _ -> {};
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
                || drawFault()) {
            return true;
        }
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        do {
            long delayNanos = TimeUnit.MILLISECONDS.toNanos(35 + (drawFault() ? random.nextInt(300) : 0));
            Message message = new Message(
                    timeSource.getMonotonicNanos() + delayNanos, messageCount++, source, destination, bytes);
            messages.add(message);
            observer.accept(message);
        } while (drawFault());
        return true;
    }

    void deliverDueMessages(Consumer<Message> receiver) {
        while (!messages.isEmpty() && messages.element().dueNanos() <= timeSource.getMonotonicNanos()) {
            receiver.accept(messages.remove());
        }
    }

    void setObserver(Consumer<Message> observer) {
        this.observer = observer;
    }

    void setFaultProbability(double faultProbability) {
        this.faultProbability = faultProbability;
    }

    void cutDirection(int fromSite, int toSite) {
        isCut[fromSite][toSite] = true;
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
