package dev.mulberry.server.ntp;

import dev.mulberry.clock.NtpSamples;
import dev.mulberry.clock.SntpCodec;
import dev.mulberry.clock.TimeEstimate;
import dev.mulberry.clock.TimeSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes blocking SNTP exchanges with one server and decides when the next is due. One thread polls. */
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

    private final NtpAddresses addresses;
    private final TimeSource timeSource;
    private final NtpSamples samples;
    private final int serverIndex;
    private final SecureRandom random = new SecureRandom();
    private Duration pollInterval = POLL_INTERVAL;
    private Duration retryInterval = POLL_INTERVAL;
    private int sampleCountAtInterval;
    private @Nullable InetSocketAddress preferredAddress;
    private volatile boolean isDenied;

    NtpPoller(NtpAddresses addresses, TimeSource timeSource, NtpSamples samples, int serverIndex) {
        this.addresses = addresses;
        this.timeSource = timeSource;
        this.samples = samples;
        this.serverIndex = serverIndex;
    }

    /** Tries the server's addresses until one answers, and returns the delay before the next poll. */
    Duration pollServer() {
        boolean hasReply = false;
        for (InetSocketAddress address : resolveAddresses()) {
            try {
                boolean isUsable = queryAddress(address);
                hasReply = true;
                if (isUsable) {
                    preferredAddress = address;
                    isDenied = false;
                    retryInterval = POLL_INTERVAL;
                    return pollInterval;
                }
            } catch (IOException | UncheckedIOException exception) {
                LOG.warn("NTP server {} did not answer: {}", address, exception.toString());
            }
        }
        isDenied = addresses.hasDenial(serverIndex);
        if (hasReply) {
            retryInterval = POLL_INTERVAL;
            return pollInterval;
        }
        Duration delay = Collections.max(List.of(pollInterval, retryInterval));
        retryInterval = doubleInterval(retryInterval, MAX_RETRY_INTERVAL);
        return delay;
    }

    /** Describes a denial, unless another address of the server answers. Thread-safe. */
    Optional<String> findProblem() {
        return isDenied
                ? Optional.of(
                        "NTP server " + addresses.formatServer(serverIndex)
                                + " denied access and is no longer polled. Allow this host there, or change ntp_servers, and then restart the node.")
                : Optional.empty();
    }

    /** Returns the address that answered last first, so that successive samples come from one clock. */
    private List<InetSocketAddress> resolveAddresses() {
        try {
            List<InetSocketAddress> candidates = new ArrayList<>(addresses.resolveServer(serverIndex));
            if (preferredAddress != null && candidates.remove(preferredAddress)) {
                candidates.addFirst(preferredAddress);
            }
            return candidates;
        } catch (UnknownHostException exception) {
            LOG.warn("Cannot resolve NTP server {}: {}", addresses.formatServer(serverIndex), exception.toString());
            return List.of();
        }
    }

    /** Makes one exchange, and returns whether the reply was a sample or a rate limit. */
    private boolean queryAddress(InetSocketAddress address) throws IOException {
        // A new connected socket has a new source port and receives from the server's address only.
        try (DatagramSocket socket = new DatagramSocket()) {
            socket.connect(address);
            socket.setSoTimeout(REPLY_TIMEOUT_MILLIS);
            long nonce = random.nextLong();
            DatagramPacket packet = new DatagramPacket(SntpCodec.encodeRequest(nonce), SntpCodec.PACKET_BYTES);
            long sentNanos = timeSource.getRawMonotonicNanos();
            socket.send(packet);
            socket.receive(packet);
            long receivedNanos = timeSource.getRawMonotonicNanos();
            return handleReply(
                    address,
                    SntpCodec.decodeReply(packet.getData(), packet.getLength(), nonce),
                    sentNanos,
                    receivedNanos);
        }
    }

    private static Duration doubleInterval(Duration interval, Duration maxInterval) {
        return Collections.min(List.of(interval.multipliedBy(2), maxInterval));
    }

    private boolean handleReply(InetSocketAddress server, SntpCodec.Reply reply, long sentNanos, long receivedNanos) {
        switch (reply) {
            case SntpCodec.ServerTime time ->
                recordSample(
                        TimeEstimate.ofRoundTrip(sentNanos, receivedNanos, time.timeNanos(), time.uncertaintyNanos()));
            case SntpCodec.Invalid invalid -> {
                LOG.warn("Ignored a reply from NTP server {}: {}", server, invalid.reason());
                return false;
            }
            case SntpCodec.RateExceeded() -> {
                setPollInterval(doubleInterval(pollInterval, MAX_POLL_INTERVAL));
                LOG.info(
                        "NTP server {} limits the request rate, so the next poll is in {} s",
                        server,
                        pollInterval.toSeconds());
            }
            case SntpCodec.AccessDenied() -> {
                LOG.error("NTP server {} denied access and will not be polled until the node restarts", server);
                addresses.recordDenial(server);
                return false;
            }
        }
        return true;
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
