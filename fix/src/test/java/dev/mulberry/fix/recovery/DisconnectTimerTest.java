package dev.mulberry.fix.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DisconnectTimerTest {
    private final List<Integer> expirySeconds = new ArrayList<>();
    private DisconnectTimer timer = new DisconnectTimer(Duration.ofSeconds(5));

    @Test
    void expiresOnceForAClientThatKeepsLoggingOnAndFailing() {
        runWorkingConnection(0, 10);
        for (int second = 11; second < 30; second++) {
            runConnection(second, second, /* gapOpen= */ false);
        }

        assertThat(expirySeconds).containsExactly(15);
    }

    @Test
    void expiresWhileTheGapOfALogonStaysOpen() {
        runWorkingConnection(0, 10);
        runConnection(11, 60, /* gapOpen= */ true);

        assertThat(expirySeconds).containsExactly(15);
    }

    @Test
    void expiresAgainAfterTheSessionHasWorked() {
        runConnection(0, 6, /* gapOpen= */ true);
        runWorkingConnection(7, 10);
        runConnection(11, 20, /* gapOpen= */ true);

        assertThat(expirySeconds).containsExactly(5, 15);
    }

    @Test
    void sparesAClientWhoseShortConnectionsWork() {
        for (int second = 0; second < 30; second++) {
            runWorkingConnection(second, second);
        }

        assertThat(expirySeconds).isEmpty();
    }

    @Test
    void sparesAnIdleClientThatIsBackInTime() {
        runWorkingConnection(0, 10);
        runConnection(11, 11, /* gapOpen= */ true);
        runConnection(14, 40, /* gapOpen= */ false);
        runConnection(44, 60, /* gapOpen= */ false);

        assertThat(expirySeconds).isEmpty();
    }

    @Test
    void doesNotRepeatTheVenuesOwnCancel() {
        runWorkingConnection(0, 10);
        runConnection(100, 110, /* gapOpen= */ true);

        assertThat(expirySeconds).isEmpty();
    }

    @Test
    void expiresAlthoughAbortedLogonsHaveRestartedTheVenuesTimer() {
        runWorkingConnection(0, 10);
        runConnection(11, 11, /* gapOpen= */ false);
        for (int second = 12; second < 30; second++) {
            timer.recordAbortedLogon(SECONDS.toNanos(second), SECONDS.toNanos(second));
        }
        runConnection(30, 30, /* gapOpen= */ false);

        assertThat(expirySeconds).containsExactly(30);
    }

    @Test
    void anAbortedLogonDoesNotRepeatTheVenuesOwnCancel() {
        runWorkingConnection(0, 10);
        timer.recordAbortedLogon(SECONDS.toNanos(99), SECONDS.toNanos(99));
        runConnection(100, 110, /* gapOpen= */ true);

        assertThat(expirySeconds).isEmpty();
    }

    @Test
    void neverExpiresWithoutADelay() {
        timer = new DisconnectTimer(Duration.ZERO);
        runConnection(0, 10, /* gapOpen= */ true);
        runConnection(11, 20, /* gapOpen= */ true);

        assertThat(expirySeconds).isEmpty();
    }

    private void runWorkingConnection(int logonSecond, int disconnectSecond) {
        recordIfExpired(timer.recordLogon(SECONDS.toNanos(logonSecond), SECONDS.toNanos(logonSecond)), logonSecond);
        timer.recordProgress();
        timer.recordDisconnect(SECONDS.toNanos(disconnectSecond));
    }

    /** No message follows the Logon. */
    private void runConnection(int logonSecond, int disconnectSecond, boolean gapOpen) {
        recordIfExpired(timer.recordLogon(SECONDS.toNanos(logonSecond), SECONDS.toNanos(logonSecond)), logonSecond);
        for (int second = logonSecond + 1; second <= disconnectSecond; second++) {
            recordIfExpired(timer.pollExpiry(SECONDS.toNanos(second), gapOpen), second);
        }
        timer.recordDisconnect(SECONDS.toNanos(disconnectSecond));
    }

    private void recordIfExpired(boolean expired, int second) {
        if (expired) {
            expirySeconds.add(second);
        }
    }
}
