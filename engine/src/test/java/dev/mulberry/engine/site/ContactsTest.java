package dev.mulberry.engine.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.settings.EngineSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContactsTest {
    @ParameterizedTest
    @CsvSource({"1, 3000000000", "2, 80000000"})
    void ignoresTheRoundTripOfAnUnreachableSiteFromRulesVersion2(int rulesVersion, long expectedNanos) {
        Contacts contacts =
                ShardState.createEmpty(EngineSettings.createDefault(0, 3)).contacts();
        contacts.updateContact(1, true, 80_000_000, 0, 0);
        contacts.updateContact(2, false, 3_000_000_000L, 0, 0);
        assertThat(contacts.getMaxRoundTripNanos(0, rulesVersion)).isEqualTo(expectedNanos);
    }
}
