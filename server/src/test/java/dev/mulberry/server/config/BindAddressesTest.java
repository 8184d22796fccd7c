package dev.mulberry.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses a mock resolver, and opens no socket. */
class BindAddressesTest {
    @ParameterizedTest
    @CsvSource({
        "a1.test, 127.0.1.1, 192.0.2.2, 0.0.0.0",
        "a1.test, 127.0.1.1, 127.0.1.1, 0.0.0.0",
        "a1.test, 127.0.0.1, 192.0.2.2, 0.0.0.0",
        "a1.test, ::1, '', 0.0.0.0",
        "a1.test, 127.0.0.11, 127.0.0.12, a1.test",
        "a1.test, 192.0.2.1, 192.0.2.2, a1.test",
        "a1.test, '', 192.0.2.2, a1.test",
        "localhost, 127.0.0.1, 192.0.2.2, localhost",
        "127.0.1.1, 127.0.1.1, 192.0.2.2, 127.0.1.1",
        "::1, ::1, 192.0.2.2, ::1"
    })
    void selectsTheWildcardAddressOnlyIfTheNameWouldHideTheNode(
            String bindHost, String ownAddress, String peerAddress, String expectedBindHost) {
        Map<String, String> addressesByHost = Map.of(bindHost, ownAddress, "a2.test", peerAddress);
        BindAddresses addresses = new BindAddresses(
                List.of(bindHost, "a2.test"),
                host -> Optional.ofNullable(addressesByHost.get(host))
                        .filter(text -> !text.isEmpty())
                        .map(InetAddress::ofLiteral));

        assertThat(addresses.selectBindHost(bindHost)).isEqualTo(expectedBindHost);
    }
}
