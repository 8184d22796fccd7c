package dev.mulberry.server.ntp;

import dev.mulberry.clock.NtpSamples;
import dev.mulberry.clock.TimeSource;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Polls each configured NTP server on a virtual thread of its own. With no servers it starts and sends nothing. */
public final class NtpClient implements AutoCloseable {
    private final NtpSamples samples;
    private final List<NtpPoller> pollers;
    private final CountDownLatch firstPolls;
    private final List<Thread> threads;

    /** Starts polling {@code servers}, which may be unresolved: their names are resolved again for every request. */
    public NtpClient(List<InetSocketAddress> servers, TimeSource timeSource) {
        samples = new NtpSamples(servers.size());
        firstPolls = new CountDownLatch(servers.size());
        NtpAddresses addresses = new NtpAddresses(servers, samples, InetAddress::getAllByName);
        pollers = IntStream.range(0, servers.size())
                .mapToObj(index -> new NtpPoller(addresses, timeSource, samples, index))
                .toList();
        threads = pollers.stream()
                .map(poller -> Thread.ofVirtual().name("ntp-client").start(() -> pollUntilStopped(poller)))
                .toList();
    }

    public NtpSamples getSamples() {
        return samples;
    }

    /** Describes each server that has denied access. */
    public List<String> listProblems() {
        return pollers.stream().flatMap(poller -> poller.findProblem().stream()).toList();
    }

    /** Returns once each server has been polled, or after {@code timeout}. */
    public void waitForFirstPolls(Duration timeout) throws InterruptedException {
        var _ = firstPolls.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }

    private void pollUntilStopped(NtpPoller poller) {
        try {
            Duration delay = poller.pollServer();
            firstPolls.countDown();
            while (true) {
                Thread.sleep(delay);
                delay = poller.pollServer();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
