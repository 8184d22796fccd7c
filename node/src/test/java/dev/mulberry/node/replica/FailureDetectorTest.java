package dev.mulberry.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private static final int PEER_ID = 2;

    private final List<Integer> suspectedIds = new ArrayList<>();
    private final FailureDetector detector = new FailureDetector(suspectedIds::add);
    private long nowMillis;

    @Test
    void suspectsABusyPeerOnceAfter85Milliseconds() {
        receiveMessages(100, 1);
        pollFor(84);
        assertThat(suspectedIds).isEmpty();

        pollFor(1000);
        assertThat(suspectedIds).containsExactly(PEER_ID);
    }

    @Test
    void waitsTwiceTheLongestRecentGap() {
        receiveMessages(2, 70);
        receiveMessages(100, 1);
        pollFor(149);
        assertThat(suspectedIds).isEmpty();

        pollFor(1);
        assertThat(suspectedIds).containsExactly(PEER_ID);
    }

    @Test
    void doesNotBlameAPeerForAPauseOfItsOwnLoop() {
        receiveMessages(100, 1);
        pollFor(80);
        nowMillis += 500;
        pollFor(5);

        assertThat(suspectedIds).isEmpty();
    }

    @Test
    void doesNotRepeatAFalseSuspicionSoon() {
        receiveMessages(2, 100);
        receiveMessages(5000, 1);
        pollFor(1000);

        assertThat(suspectedIds).containsExactly(PEER_ID);
    }

    private void receiveMessages(int messageCount, int gapMillis) {
        for (int i = 0; i < messageCount; i++) {
            pollFor(gapMillis);
            detector.recordMessage(PEER_ID, TimeUnit.MILLISECONDS.toNanos(nowMillis));
        }
    }

    private void pollFor(int durationMillis) {
        for (int i = 0; i < durationMillis; i++) {
            detector.poll(TimeUnit.MILLISECONDS.toNanos(++nowMillis));
        }
    }
}
