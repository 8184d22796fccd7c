package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderRouteTest {

    @Test
    void storedTokenResumesOnlyTheShardsOfItsRoute() {
        String stored =
                ResumeToken.BEGINNING.createCursors().createToken(~0b0110L).toString();
        ResumeToken token = ResumeToken.parse(stored);

        token.requireCoverage(~0b0110L);
        assertThatIllegalArgumentException().isThrownBy(() -> token.requireCoverage(~0b0100L));
        assertThatIllegalArgumentException().isThrownBy(() -> token.requireCoverage(ResumeToken.ALL_SHARDS));
    }

    @Test
    void shardThatNoNodeOrSeveralClaimGetsExactlyOneRoute() {
        assertThat(LeaderRoute.partitionShards(List.of(0b0001L, 0L, 0b0110L, 0b0100L)))
                .containsExactlyInAnyOrder(
                        new LeaderRoute(0, ~0b0110L), new LeaderRoute(2, 0b0010), new LeaderRoute(3, 0b0100));
    }
}
