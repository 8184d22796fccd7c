package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.LogoutEncoder;
import dev.mulberry.protocol.Reason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReconnectBackoffTest extends SessionFixture {
    @ParameterizedTest
    @EnumSource(names = {"MALFORMED_MESSAGE", "PROTOCOL_VIOLATION"})
    void sessionBacksOffWhileEveryConnectionEndsWithAProtocolError(Reason reason) {
        startSession(OPTIONS);

        for (int elapsedMillis = 0; elapsedMillis < 3_000; elapsedMillis++) {
            logOutSubscribers(reason);
            advanceMillis(1);
        }

        assertThat(site.connections.size()).isLessThan(20);
        advanceMillis(700);
        sendOrder(1);
        assertThat(site.getActive().requestIds).containsExactly(1L);
    }

    @Test
    void standbyConnectionIsActivatedWithoutDelayAfterAProtocolError() {
        startSession(OPTIONS);
        int failedIndex = site.getActive().nodeIndex;

        logOutSubscribers(Reason.MALFORMED_MESSAGE);
        advanceMillis(3);

        assertThat(site.getActive().nodeIndex).isNotEqualTo(failedIndex);
    }

    private void logOutSubscribers(Reason reason) {
        site.connections.stream()
                .filter(connection -> connection.subscribed && !connection.closed)
                .forEach(connection -> connection.sendMessage(
                        new LogoutEncoder(), logout -> logout.reason(reason).detail("")));
    }
}
