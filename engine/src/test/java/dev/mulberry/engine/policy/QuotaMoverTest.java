package dev.mulberry.engine.policy;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.settings.EngineSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuotaMoverTest {
    private final ShardState state = ShardState.createEmpty(EngineSettings.createDefault(0, MAX_SITE_COUNT));
    private final EventLog log = new EventLog(state, new EngineListener() {});
    private final QuotaMover mover = new QuotaMover(state, log);
    private int posting;

    @BeforeEach
    void postWithALocalShareOf40() {
        log.beginEntry(1L << 60, 0, true);
        log.append(log.beginAnswer(EventType.POSTED, 1, 1, 0)
                .set(EventField.PRICE, 1)
                .set(EventField.QUANTITY, 100)
                .set(EventField.QUANTITY_A, 40)
                .set(EventField.QUANTITY_C, 60));
        posting = state.escrow().findPosting(1, 1, 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"0, 5, 0", "3, 5, 0", "-1, 5, 0", "1, 0, 0", "1, -5, 0", "1, 5, 5", "1, 9223372036854775807, 40"})
    void scenario12ProposedTransferIsClamped(int recipient, long quantity, long expectedQuantity) {
        assertThat(mover.transferShare(posting, recipient, quantity)).isEqualTo(expectedQuantity);
        mover.flush();

        assertThat(state.escrow().getShare(posting, 0)).isEqualTo(40 - expectedQuantity);
    }

    @Test
    void unflushedProposalsCannotOverdrawTheShareTogether() {
        long moved = mover.transferShare(posting, 1, 30)
                + mover.transferShare(posting, 1, 6)
                + mover.parkShare(posting, 30)
                + mover.transferShare(posting, 2, 30);
        mover.flush();

        assertThat(moved).isEqualTo(40);
    }

    @Test
    void ledgerStopsAtAPlantedEventThatOverdrawsAShare() {
        Event transfer =
                log.beginEvent(EventType.TRANSFER).set(EventField.SITE, 1).addItem(1, 1, 0, 41);

        assertThatThrownBy(() -> log.append(transfer)).hasMessageContaining("negative quantity -1");
    }

    @Test
    void ledgerStopsAtAPlantedSplitThatCreatesQuota() {
        Event posted = log.beginAnswer(EventType.POSTED, 1, 2, 0)
                .set(EventField.PRICE, 1)
                .set(EventField.QUANTITY, 10)
                .set(EventField.QUANTITY_A, 11);

        assertThatThrownBy(() -> log.append(posted)).hasMessageContaining("escrow equation");
    }
}
