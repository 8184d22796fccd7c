package dev.mulberry.server.ntp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.clock.NtpSamples;
import dev.mulberry.clock.TimeEstimate;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each host name is the list of its addresses, and nothing is sent. */
class NtpAddressesTest {
    private NtpSamples samples = new NtpSamples(0);

    @Test
    void aliasesOfAWrongServerDoNotOutvoteTwoOthers() throws UnknownHostException {
        NtpAddresses addresses = createAddresses("127.0.0.1 ::1", "::1 127.0.0.1", "::1", "127.0.0.2", "127.0.0.3");
        // In this order, each alias has a sample before it is recognized.
        for (int index = 4; index >= 0; index--) {
            assertThat(addresses.resolveServer(index)).isNotEmpty();
            samples.recordSample(index, new TimeEstimate(0, index < 3 ? 9_000_000_000L : 0, 1000));
        }

        assertThat(addresses.resolveServer(1)).isEmpty();
        assertThat(samples.getServerCount()).isEqualTo(3);
        assertThat(samples.findMedian(0, null))
                .extracting(TimeEstimate::timeNanos)
                .isEqualTo(0L);
    }

    @Test
    void overlappingPoolsUseDifferentAddresses() throws UnknownHostException {
        NtpAddresses addresses = createAddresses("127.0.0.1 127.0.0.2", "127.0.0.2 127.0.0.3");

        assertThat(addresses.resolveServer(0)).hasSize(2);
        assertThat(addresses.resolveServer(1)).containsExactly(new InetSocketAddress("127.0.0.3", 123));
        assertThat(samples.getServerCount()).isEqualTo(2);
    }

    private NtpAddresses createAddresses(String... hosts) {
        List<InetSocketAddress> servers = Arrays.stream(hosts)
                .map(host -> InetSocketAddress.createUnresolved(host, 123))
                .toList();
        samples = new NtpSamples(servers.size());
        return new NtpAddresses(
                servers,
                samples,
                host -> Arrays.stream(host.split(" ", -1))
                        .map(InetAddress::ofLiteral)
                        .toArray(InetAddress[]::new));
    }
}
