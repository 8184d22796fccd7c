package dev.mulberry.server.ntp;

import dev.mulberry.clock.NtpSamples;
import dev.mulberry.clock.TimeSource;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Polls each configured NTP server on a virtual thread of its own. With no servers it starts and sends nothing. */
public final class NtpClient implements AutoCloseable {
    private final NtpSamples samples;
    private final List<Thread> threads;

    /** Starts polling {@code servers}, which may be unresolved: their names are resolved again for every request. */
    public NtpClient(List<InetSocketAddress> servers, TimeSource timeSource) {
        samples = new NtpSamples(servers.size());
        threads = IntStream.range(0, servers.size())
                .mapToObj(index -> new NtpPoller(servers.get(index), timeSource, samples, index))
                .map(poller -> Thread.ofVirtual().name("ntp-client").start(() -> pollUntilStopped(poller)))
                .toList();
    }

    public NtpSamples getSamples() {
        return samples;
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }

    private static void pollUntilStopped(NtpPoller poller) {
        try {
            for (Optional<Duration> delay = poller.pollServer(); delay.isPresent(); delay = poller.pollServer()) {
                Thread.sleep(delay.get());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
