package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.DealerPermissions;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class ControlVersionCheckerTest {
    private final ReferenceData data = ReferenceData.createInitial(3, SecretHash.hashSecret("the operator's secret"));
    private final Event fill = new Event()
            .reset(EventType.FILL)
            .set(EventField.ACCOUNT_ID, 0)
            .set(EventField.POSTING_ACCOUNT_ID, 0)
            .set(EventField.INSTRUMENT_ID, 0);

    @Test
    void fillInAHaltIsCaught() {
        ControlVersionChecker.checkFill(fill, data);

        assertThatThrownBy(() -> ControlVersionChecker.checkFill(fill, data.withPreOpen(true)))
                .hasMessageContaining("halts");
        assertThatThrownBy(() -> ControlVersionChecker.checkFill(fill, data.withInstrumentHalted(0, true)))
                .hasMessageContaining("halts");
    }

    @Test
    void fillOfABlockedPairIsCaught() {
        BitSet allFirms = new BitSet();
        allFirms.set(DealerPermissions.ALL_FIRMS);
        DealerPermissions permissions = new DealerPermissions(allFirms, new BitSet(), new BitSet());

        assertThatThrownBy(() -> ControlVersionChecker.checkFill(fill, data.withDealerPermissions(0, permissions)))
                .hasMessageContaining("blocks");
    }
}
