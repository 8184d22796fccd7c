package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeCheckTest extends CheckFixture {
    @Test
    void acceptsImportsInBothDirections() {
        upgradeSites(List.of(SITE_A, SITE_C));

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {SITE_A, SITE_C})
    void detectsSiteThatImportsOnlyAfterTheUpgrade(int importingSite) {
        upgradeSites(List.of(importingSite));

        assertThat(builder.findViolatedRules()).containsExactly(Rule.SITES_IMPORT_DURING_UPGRADE);
    }
}
