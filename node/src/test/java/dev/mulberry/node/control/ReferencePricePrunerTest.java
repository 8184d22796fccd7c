package dev.mulberry.node.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.protocol.RiskRules;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReferencePricePrunerTest {
    private static final int INSTRUMENT_COUNT = 6000;
    private static final int ROW_BYTES = 12;

    private final Random random = new Random(1);
    private final Map<Integer, RiskRules> expectedRules = new HashMap<>();
    private final ReferenceState state = createState();

    @Test
    void dailyLoadsAddOnlyTheirHeadersAndACopyDefinesTheSamePrices() {
        for (int day = 0; day < 100; day++) {
            loadPrices(/* changedFraction= */ day == 0 ? 1 : 0.7);
            applyEdit(state, ChangeSet::publishDefinitions);
        }

        assertThat(state.getLog().getChanges().stream()
                        .mapToInt(change -> change.getBuffer().capacity())
                        .sum())
                .isLessThan(2 * INSTRUMENT_COUNT * ROW_BYTES + 100 * 200);
        assertPrices(state);
        assertPrices(copyState());
    }

    @Test
    void unpublishedLoadSupersedesNothing() {
        loadPrices(/* changedFraction= */ 1);
        ChangeSet publication = new ChangeSet(state, random);
        publication.publishDefinitions();
        Map<Integer, RiskRules> publishedRules = Map.copyOf(expectedRules);
        loadPrices(/* changedFraction= */ 1);
        publication.getChanges().forEach(state::applyChange);

        expectedRules.putAll(publishedRules);
        assertPrices(copyState());
    }

    private void loadPrices(double changedFraction) {
        IntStream.range(0, INSTRUMENT_COUNT)
                .filter(_ -> random.nextDouble() < changedFraction)
                .forEach(id -> expectedRules.put(id, RiskRules.NONE.withReferencePrice(random.nextLong(1, 1L << 40))));
        applyEdit(state, changes -> RiskChanges.defineRules(changes, expectedRules));
    }

    private void assertPrices(ReferenceState actual) {
        expectedRules.forEach((instrumentId, rules) -> assertThat(
                        actual.getData().getRiskRules().getRules(instrumentId))
                .isEqualTo(rules));
    }

    private ReferenceState copyState() {
        ReferenceState copy = createState();
        state.getLog().getChanges().forEach(copy::applyChange);
        return copy;
    }

    private ReferenceState createState() {
        ReferenceState created = new ReferenceState(ReferenceData.createInitial(3, SecretHash.hashSecret("secret")));
        applyEdit(created, changes -> changes.foundSite(0));
        return created;
    }

    private void applyEdit(ReferenceState target, Consumer<ChangeSet> edit) {
        ChangeSet changes = new ChangeSet(target, random);
        edit.accept(changes);
        changes.getChanges().forEach(target::applyChange);
    }
}
