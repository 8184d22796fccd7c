package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Set;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** Checks three engines against the four properties of models/mass_cancel.py. See {@link MassCancelRun}. */
class MassCancelPropertyTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEED_COUNT = Long.getLong("seedCount", 150);

    @Test
    void propertiesHoldWithAnyClocks() {
        assertThat(runSeeds(MassCancelRun::createExact)).containsAll(EnumSet.allOf(MassCancelRun.Outcome.class));
    }

    @Test
    void noTargetSurvivesAnOverflowOfTheSlots() {
        assertThat(runSeeds(MassCancelRun::createOverflowing)).contains(MassCancelRun.Outcome.ENDED);
    }

    @Test
    void propertiesHoldWhileSitesLeaveRulesVersion5() {
        assertThat(runSeeds(MassCancelRun::createUpgrading))
                .contains(MassCancelRun.Outcome.ENDED, MassCancelRun.Outcome.SPARED);
    }

    private static Set<MassCancelRun.Outcome> runSeeds(LongFunction<MassCancelRun> factory) {
        Set<MassCancelRun.Outcome> outcomes = EnumSet.noneOf(MassCancelRun.Outcome.class);
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            try {
                outcomes.addAll(factory.apply(seed).run());
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("replay with -DseedCount=1 -DfirstSeed=" + seed + ": " + failure, failure);
            }
        }
        return outcomes;
    }
}
