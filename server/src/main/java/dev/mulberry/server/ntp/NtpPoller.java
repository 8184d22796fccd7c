package dev.mulberry.server.ntp;

import dev.mulberry.clock.NtpSamples;
import dev.mulberry.clock.SntpCodec;
import dev.mulberry.clock.TimeEstimate;
import dev.mulberry.clock.TimeSource;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes blocking SNTP exchanges with one server and decides when the next is due. Confined to one thread. */
final class NtpPoller {
    private static final Logger LOG = LoggerFactory.getLogger(NtpPoller.class);

    /** RFC 4330 forbids a poll interval below 15 s. */
    static final Duration POLL_INTERVAL = Duration.ofSeconds(16);

    private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1024);

    /** Limits the backoff from a silent server, since a node that starts without reference time cannot stamp. */
    private static final Duration MAX_RETRY_INTERVAL = Duration.ofSeconds(64);

    /** Each RATE reply doubles the poll interval, and this many samples in a row halve it again. */
    private static final int RECOVERY_SAMPLE_COUNT = 4;

    private static final int REPLY_TIMEOUT_MILLIS = 1000;

    private final InetSocketAddress server;
    private final TimeSource timeSource;
    private final NtpSamples samples;
    private final int serverIndex;
    private final SecureRandom random = new SecureRandom();
    private Duration pollInterval = POLL_INTERVAL;
    private Duration retryInterval = POLL_INTERVAL;
    private int sampleCountAtInterval;

    NtpPoller(InetSocketAddress server, TimeSource timeSource, NtpSamples samples, int serverIndex) {
        this.server = server;
        this.timeSource = timeSource;
        this.samples = samples;
        this.serverIndex = serverIndex;
    }

    /** Makes one exchange and returns the delay before the next, or nothing if the server has denied access. */
    Optional<Duration> pollServer() {
        // A new connected socket has a new source port and receives from the server's address only.
        try (DatagramSocket socket = new DatagramSocket()) {
            socket.connect(new InetSocketAddress(InetAddress.getByName(server.getHostString()), server.getPort()));
            socket.setSoTimeout(REPLY_TIMEOUT_MILLIS);
            long nonce = random.nextLong();
            DatagramPacket packet = new DatagramPacket(SntpCodec.encodeRequest(nonce), SntpCodec.PACKET_BYTES);
            long sentNanos = timeSource.getRawMonotonicNanos();
            socket.send(packet);
            socket.receive(packet);
            long receivedNanos = timeSource.getRawMonotonicNanos();
            retryInterval = POLL_INTERVAL;
            return handleReply(
                    SntpCodec.decodeReply(packet.getData(), packet.getLength(), nonce), sentNanos, receivedNanos);
        } catch (IOException exception) {
            LOG.warn("NTP server {} did not answer: {}", server, exception.toString());
            Duration delay = Collections.max(List.of(pollInterval, retryInterval));
            retryInterval = doubleInterval(retryInterval, MAX_RETRY_INTERVAL);
            return Optional.of(delay);
        }
    }

    private static Duration doubleInterval(Duration interval, Duration maxInterval) {
        return Collections.min(List.of(interval.multipliedBy(2), maxInterval));
    }

    private Optional<Duration> handleReply(SntpCodec.Reply reply, long sentNanos, long receivedNanos) {
        switch (reply) {
            case SntpCodec.ServerTime time ->
                recordSample(
                        TimeEstimate.ofRoundTrip(sentNanos, receivedNanos, time.timeNanos(), time.uncertaintyNanos()));
            case SntpCodec.Invalid invalid ->
                LOG.warn("Ignored a reply from NTP server {}: {}", server, invalid.reason());
            case SntpCodec.RateExceeded() -> {
                setPollInterval(doubleInterval(pollInterval, MAX_POLL_INTERVAL));
                LOG.info(
                        "NTP server {} limits the request rate, so the next poll is in {} s",
                        server,
                        pollInterval.toSeconds());
            }
            case SntpCodec.AccessDenied() -> {
                LOG.error("NTP server {} denied access and will not be polled again", server);
                return Optional.empty();
            }
        }
        return Optional.of(pollInterval);
    }

    private void recordSample(TimeEstimate sample) {
        samples.recordSample(serverIndex, sample);
        if (++sampleCountAtInterval == RECOVERY_SAMPLE_COUNT) {
            setPollInterval(Collections.max(List.of(pollInterval.dividedBy(2), POLL_INTERVAL)));
        }
    }

    private void setPollInterval(Duration interval) {
        pollInterval = interval;
        sampleCountAtInterval = 0;
        samples.setBackoff(serverIndex, interval.minus(POLL_INTERVAL));
    }
}
