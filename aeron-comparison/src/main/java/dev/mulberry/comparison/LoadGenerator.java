package dev.mulberry.comparison;

import io.aeron.Aeron;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.samples.cluster.ClusterConfig;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Sends Poisson open-loop load over several sessions from one spinning thread. Latency runs from intended send times.
 */
final class LoadGenerator implements AutoCloseable {
    static final String CHANNEL = "aeron:udp?term-length=2m";

    /** The latency that is recorded for a command without an answer. */
    static final long UNANSWERED_NANOS = TimeUnit.HOURS.toNanos(1);

    private static final long DRAIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final double HOT_KEY_FRACTION = 0.3;
    private static final int MAX_BURST_COUNT = 32;

    private final AeronCluster[] sessions;
    private final UnsafeBuffer command = new UnsafeBuffer(new byte[CounterService.COMMAND_BYTES]);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Histogram latenciesNanos = new Histogram(UNANSWERED_NANOS, 3);
    private long startNanos;

    LoadGenerator(Aeron aeron, int sessionCount, int basePort) {
        sessions = new AeronCluster[sessionCount];
        for (int index = 0; index < sessionCount; index++) {
            sessions[index] = AeronCluster.connect(new AeronCluster.Context()
                    .aeron(aeron)
                    .messageTimeoutNs(TimeUnit.SECONDS.toNanos(60))
                    .ingressChannel(CHANNEL)
                    .ingressEndpoints(ClusterConfig.ingressEndpoints(
                            Member.HOSTS, basePort, ClusterConfig.CLIENT_FACING_PORT_OFFSET))
                    .egressChannel(CHANNEL + "|endpoint=127.0.0.1:"
                            + (basePort + Member.HOSTS.size() * ClusterConfig.PORTS_PER_NODE + index))
                    .egressListener((_, _, buffer, offset, _, _) ->
                            recordAnswer(buffer.getLong(offset + CounterService.INTENDED_NANOS_OFFSET))));
        }
    }

    /** Returns the latency of every command that was due. */
    Histogram applyLoad(int commandsPerSecond, int seconds) {
        latenciesNanos.reset();
        startNanos = System.nanoTime();
        long commandCount = (long) commandsPerSecond * seconds;
        long timeoutNanos = TimeUnit.SECONDS.toNanos(seconds) + DRAIN_TIMEOUT_NANOS;
        double meanGapNanos = (double) TimeUnit.SECONDS.toNanos(1) / commandsPerSecond;
        double dueNanos = 0;
        long sentCount = 0;
        long elapsedNanos = 0;
        while (latenciesNanos.getTotalCount() < commandCount && elapsedNanos < timeoutNanos) {
            long burstEndCount = Math.min(commandCount, sentCount + MAX_BURST_COUNT);
            while (sentCount < burstEndCount
                    && dueNanos <= elapsedNanos
                    && offerCommand(sessions[(int) (sentCount % sessions.length)], startNanos + (long) dueNanos)) {
                sentCount++;
                dueNanos += meanGapNanos * random.nextExponential();
            }
            pollAnswers();
            elapsedNanos = System.nanoTime() - startNanos;
        }
        if (latenciesNanos.getTotalCount() < commandCount) {
            latenciesNanos.recordValueWithCount(UNANSWERED_NANOS, commandCount - latenciesNanos.getTotalCount());
        }
        return latenciesNanos.copy();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(sessions);
    }

    private boolean offerCommand(AeronCluster session, long intendedNanos) {
        command.putLong(CounterService.INTENDED_NANOS_OFFSET, intendedNanos);
        command.putInt(
                CounterService.KEY_OFFSET,
                random.nextDouble() < HOT_KEY_FRACTION ? 0 : random.nextInt(CounterService.KEY_COUNT));
        return session.offer(command, 0, command.capacity()) > 0;
    }

    private void pollAnswers() {
        for (AeronCluster session : sessions) {
            session.pollEgress();
        }
    }

    private void recordAnswer(long intendedNanos) {
        // An earlier time is a late answer from the warm-up.
        if (intendedNanos >= startNanos) {
            latenciesNanos.recordValue(System.nanoTime() - intendedNanos);
        }
    }
}
