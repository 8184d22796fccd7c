package dev.mulberry.client;

import com.sun.management.ThreadMXBean;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.session.Connector;
import dev.mulberry.client.session.Prefetcher;
import dev.mulberry.client.session.SessionCodecs;
import dev.mulberry.client.session.SessionCore;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.ConfirmationEncoder;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.ExecutionReportEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.LogonAcceptedEncoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.StreamPositionsEncoder;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Prints the CPU time and allocation of the session logic per order, with its fill and its confirmation. There is no
 * socket and no TLS. Sessions take turns in random order, so each is out of the processor's cache, as in a process with
 * thousands of them. With the argument {@code generated}, the ids come from the library instead of a counter.
 */
final class SessionBenchmark {
    private static final int SESSION_COUNT = 9400;
    private static final int PASSES_PER_ROUND = 30;
    private static final int ROUND_COUNT = 10;

    /** One event loop sends about this many requests in the 2 ms until a fill, so the session is still cached then. */
    private static final int ORDERS_UNTIL_FILL = 50;

    private final FrameWriter input = new FrameWriter();
    private final ExecutionReportEncoder report = new ExecutionReportEncoder();
    private final ConfirmationEncoder confirmation = new ConfirmationEncoder();
    private final SessionCodecs codecs = new SessionCodecs();
    private final Random random = new Random(1);
    private final SessionCore[] cores = new SessionCore[SESSION_COUNT];
    private final Connector.Listener[] activeLinks = new Connector.Listener[SESSION_COUNT];
    private final Instrument[] instruments = new Instrument[Protocol.MAX_SHARD_COUNT];
    private final Object[][] prefetchedObjects = new Object[SESSION_COUNT][];
    private final RequestTracker[] trackers = new RequestTracker[SESSION_COUNT];
    private final long[] requestIds = new long[SESSION_COUNT];
    private final boolean generatesIds;
    private long position;
    private long fillCount;

    private SessionBenchmark(boolean generatesIds) {
        this.generatesIds = generatesIds;
    }

    public static void main(String[] arguments) {
        new SessionBenchmark(List.of(arguments).contains("generated")).runRounds();
    }

    private void runRounds() {
        Arrays.setAll(instruments, shard -> new Instrument(shard, "BOND" + shard, shard));
        random.ints(0, SESSION_COUNT).distinct().limit(SESSION_COUNT).forEach(this::openSession);
        System.gc();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startNanos = threads.getCurrentThreadCpuTime();
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            fillCount = 0;
            for (int pass = 0; pass < PASSES_PER_ROUND; pass++) {
                position++;
                for (int index = 0; index < SESSION_COUNT + ORDERS_UNTIL_FILL; index++) {
                    if (index < SESSION_COUNT) {
                        sendOrder(index);
                    }
                    if (index >= ORDERS_UNTIL_FILL) {
                        receiveFill(index - ORDERS_UNTIL_FILL);
                    }
                }
                IntStream.range(0, SESSION_COUNT).forEach(this::receiveConfirmation);
            }
            System.out.printf(
                    "%d ns and %d bytes per order%n",
                    (threads.getCurrentThreadCpuTime() - startNanos) / fillCount,
                    (threads.getCurrentThreadAllocatedBytes() - startBytes) / fillCount);
        }
    }

    private void openSession(int index) {
        SessionListener listener = new SessionListener() {
            @Override
            public void onEncodedReport(ExecutionReportDecoder fill) {
                fillCount++;
            }
        };
        DiscardingConnector connector = new DiscardingConnector(new ArrayList<>());
        trackers[index] = new RequestTracker(listener);
        cores[index] = new SessionCore(
                connector,
                SessionOptions.of("trader", "secret").withHeartbeatInterval(Duration.ofMinutes(10)),
                trackers[index],
                codecs,
                System::nanoTime,
                random);
        for (int linkIndex = 0; linkIndex < 2; linkIndex++) {
            cores[index].poll();
            connector.links().get(linkIndex).onConnected();
            deliverMessage(
                    connector.links().get(linkIndex),
                    input.beginFrame(new LogonAcceptedEncoder())
                            .accountId(index)
                            .siteCount((short) 3)
                            .shardCount((short) instruments.length)
                            .otherSites(""));
        }
        cores[index].setUnsentIds(trackers[index].getRequestIds().getUnsentIds());
        prefetchedObjects[index] = cores[index].getPrefetchedObjects();
        activeLinks[index] = connector.links().get(0);
        StreamPositionsEncoder positions = input.beginFrame(new StreamPositionsEncoder());
        StreamPositionsEncoder.CursorsEncoder cursors = positions.cursorsCount(instruments.length);
        IntStream.range(0, instruments.length)
                .forEach(shard -> cursors.next().shard((short) shard).putCursor(0, 0, 0));
        deliverMessage(activeLinks[index], positions);
        cores[index].poll();
    }

    private Instrument getInstrument(int index) {
        return instruments[(int) ((index + 37 * position) % instruments.length)];
    }

    private void sendOrder(int index) {
        requestIds[index] = generatesIds ? trackers[index].getRequestIds().generateId() : position;
        Prefetcher.loadObjects(prefetchedObjects[index]);
        cores[index].sendRequest(Order.buy(requestIds[index], getInstrument(index), 1, 1));
        cores[index].poll();
    }

    private void receiveFill(int index) {
        Prefetcher.loadInputObjects(prefetchedObjects[index]);
        input.beginFrame(report)
                .shard((short) getInstrument(index).shard())
                .instrumentId(getInstrument(index).id())
                .position(position)
                .accountId(index)
                .requestId(requestIds[index])
                .senderTag(generatesIds ? cores[index].getSenderTag() : Protocol.NO_SENDER_TAG)
                .price(1)
                .filledQuantity(1)
                .remainingQuantity(0)
                .quantity(1)
                .side(Side.BUY)
                .counterpartyFirm("")
                .reportType(ReportType.FILL)
                .flags()
                .terminal(true);
        deliverMessage(activeLinks[index], report);
        cores[index].poll();
    }

    private void receiveConfirmation(int index) {
        Prefetcher.loadInputObjects(prefetchedObjects[index]);
        deliverMessage(
                activeLinks[index],
                input.beginFrame(confirmation)
                        .shard((short) getInstrument(index).shard())
                        .position(position));
        cores[index].poll();
    }

    private void deliverMessage(Connector.Listener link, MessageEncoderFlyweight message) {
        input.endFrame(message);
        link.onBytes(input.getBuffer(), 0, input.getLength());
        input.clear();
    }

    private record DiscardingConnector(List<Listener> links) implements Connector, Connector.Connection {
        @Override
        public Connector withAddresses(List<InetSocketAddress> addresses) {
            return this;
        }

        @Override
        public int getNodeCount() {
            return 3;
        }

        @Override
        public Connection openConnection(int nodeIndex, Listener listener) {
            links.add(listener);
            return this;
        }

        @Override
        public void write(DirectBuffer buffer, int offset, int length) {}

        @Override
        public void close() {}
    }
}
