package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomVenueTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEED_COUNT = Long.getLong("seedCount", 200);

    @Test
    void conservesQuotaAndConvergesUnderRandomFaults() {
        Set<EventType> reachedTypes = EnumSet.noneOf(EventType.class);
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            try {
                reachedTypes.addAll(new RandomVenueRun(seed).run());
                if (seed % 4 == 0) {
                    reachedTypes.addAll(new RandomVenueRun(seed)
                            .withClaims(seed % 3 == 0 ? 0 : 12)
                            .run());
                }
                if (seed % 8 == 0) {
                    reachedTypes.addAll(new RandomVenueRun(seed).withLotSize().run());
                    reachedTypes.addAll(
                            new RandomVenueRun(seed).withDealerControls().run());
                    reachedTypes.addAll(
                            new RandomVenueRun(seed).withReplacements().run());
                }
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError(
                        "replay with: mvn -pl engine -am test -Dtest=RandomVenueTest -Dsurefire.failIfNoSpecifiedTests=false -DseedCount=1 -DfirstSeed="
                                + seed,
                        failure);
            }
        }
        if (SEED_COUNT >= 200) {
            // A proxy vote takes the loss of two sites, and a restore that of three. The simulator covers both.
            // Only older rules log MASS_CANCEL_ACCEPTED, MASS_CANCELLED and INCREASE_IN_DOUBT.
            assertThat(reachedTypes)
                    .isEqualTo(EnumSet.complementOf(EnumSet.of(
                            EventType.PROXY_JOIN_VOTE,
                            EventType.VENUE_RESTORED,
                            EventType.MASS_CANCEL_ACCEPTED,
                            EventType.MASS_CANCELLED,
                            EventType.INCREASE_IN_DOUBT,
                            EventType.FRONTIER_MARKER,
                            EventType.OPERATOR_CANCEL,
                            EventType.FILL_BUSTED,
                            EventType.CUTOFFS_APPLIED)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6})
    void conservesQuotaAndConvergesWhileSitesChangeTheirRulesVersion(int initialRulesVersion) {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + Math.ceilDiv(SEED_COUNT, 4); seed++) {
            assertThatCode(new RandomVenueRun(seed).withUpgrade(initialRulesVersion)::run)
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @ValueSource(
            longs = {
                314, 352, 375, 390, 1121, 1124, 437, 438, 458, 472, 632, 1372, 1827, 2053, 2104, 2253, 12317, 14504,
                14866, 16506, 17294, 25767, 29204
            })
    void passesSeedThatOnceFailed(long seed) {
        assertThat(new RandomVenueRun(seed).run()).contains(EventType.FILL);
    }

    @Test
    void checkerCatchesPlantedOversell() {
        InvariantChecker checker = createCheckerWithPosting();
        checker.checkEvent(0, createEvent(EventType.FILL, 6));

        assertThatThrownBy(() -> checker.checkEvent(1, createEvent(EventType.FILL, 5)))
                .hasMessageContaining("oversold");
    }

    @Test
    void checkerCatchesPlantedFillAfterFinalCancel() {
        InvariantChecker checker = createCheckerWithPosting();
        checker.checkEvent(0, createEvent(EventType.CANCELLED, 0));

        assertThatThrownBy(() -> checker.checkEvent(1, createEvent(EventType.FILL, 1)))
                .hasMessageContaining("after the final cancel");
    }

    @Test
    void checkerCatchesLostFillThatWasNotReportedInDoubt() {
        InvariantChecker checker = createCheckerWithPosting();
        checker.recordLostEvent(2, createEvent(EventType.FILL, 3));
        checker.checkEvent(0, createEvent(EventType.IN_DOUBT, 2));

        assertThatThrownBy(checker::checkLostFills).hasMessageContaining("lost fills");
    }

    @Test
    void checkerCatchesLostFillOfAForwardedIncreaseAndAFallingReport() {
        InvariantChecker checker = createCheckerWithPosting();
        checker.recordLostEvent(2, createEvent(EventType.AMENDED, 20).set(EventField.FORWARDER, 1));
        checker.recordLostEvent(2, createEvent(EventType.FILL, 3));
        checker.checkEvent(0, createEvent(EventType.IN_DOUBT, 2));

        assertThatThrownBy(checker::checkLostFills).hasMessageContaining("lost fills");
        assertThatThrownBy(() -> checker.checkEvent(1, createEvent(EventType.IN_DOUBT, 1)))
                .hasMessageContaining("quantity of");
    }

    private static InvariantChecker createCheckerWithPosting() {
        InvariantChecker checker = new InvariantChecker(EntryWriter.MAX_RULES_VERSION);
        checker.checkEvent(0, createEvent(EventType.POSTED, 10));
        return checker;
    }

    private static Event createEvent(EventType type, long quantity) {
        return new Event().reset(type).set(EventField.QUANTITY, quantity);
    }
}
