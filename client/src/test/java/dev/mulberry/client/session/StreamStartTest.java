package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.StreamPositionsEncoder;
import org.junit.jupiter.api.Test;

/** {@link FakeSite} has two shards, and starts only the stream of shard 1 by itself. */
class StreamStartTest extends SessionFixture {
    @Test
    void completesWithTheLastStream() {
        startSession(OPTIONS);
        assertThat(core.getStreamStart().getCompletionOrTimeout()).isNotDone();

        startStreamOfShardZero();

        assertThat(core.getStreamStart().getCompletionOrTimeout()).isCompleted();
        assertThat(core.getStreamStart().getCompletion()).isCompleted();
    }

    @Test
    void aShardWithoutALeaderDelaysTheSessionByTwoSeconds() {
        startSession(OPTIONS);
        advanceMillis(2000);
        assertThat(core.getStreamStart().getCompletionOrTimeout()).isCompleted();
        assertThat(core.getStreamStart().getCompletion()).isNotDone();

        killActiveNode();
        startStreamOfShardZero();

        assertThat(core.getStreamStart().getCompletion()).isCompleted();
    }

    @Test
    void waitsNeitherForShardsOutsideTheRouteNorForResumedStreams() {
        startSession(OPTIONS.withLeaderRoute(new LeaderRoute(0, 1L << FakeSite.SHARD)));
        assertThat(core.getStreamStart().getCompletion()).isCompleted();

        startSession(OPTIONS.withResumeToken(ResumeToken.BEGINNING));
        assertThat(core.getStreamStart().getCompletion()).isCompleted();
    }

    @Test
    void failsIfTheSessionClosesFirst() {
        startSession(OPTIONS);
        core.close();

        assertThat(core.getStreamStart().getCompletionOrTimeout()).isCompletedExceptionally();
    }

    private void startStreamOfShardZero() {
        site.getActive()
                .sendMessage(
                        new StreamPositionsEncoder(),
                        positions -> positions
                                .cursorsCount(1)
                                .next()
                                .shard((short) 0)
                                .putCursor(0, 0, 0));
        advanceMillis(2);
    }
}
