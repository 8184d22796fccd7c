package dev.mulberry.simulator.search;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Any change can shift a seed, so a pass proves no fix. Replace this with a scripted scenario once the cause is known. */
class UntracedSeedTest {
    @Test
    @ExpectedToFail("A resent order of unknown outcome runs after its session's relayed mass cancel")
    void resentOrderDoesNotRunAfterARelayedMassCancel() {
        assertThat(SeedRun.runSeed(4_001_267, null).failure()).isNull();
    }
}
