package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.storage.history.IndexAndHash;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotAdoptionCheckTest {
    @Test
    void snapshotMayHoldOnlyEventsThatBothSurvivorsHave() {
        CommittedLogs logs = new CommittedLogs();
        CommittedEvent event = new CommittedEvent(
                new EventId(0, 0, LogPosition.pack(0, 1)), 7, new Event().reset(EventType.FRONTIER_MARKER));
        logs.addEvent(0, event);
        List<IndexAndHash> positions = List.of(new IndexAndHash(1, 7), IndexAndHash.START, IndexAndHash.START);

        assertThatThrownBy(() -> logs.recordSnapshotAdoption(2, 0, positions))
                .hasMessageContaining("which a survivor has not committed");

        assertThat(logs.recordApplication(1, 0, 0, 1, 7)).isEqualTo(event);
        assertThat(logs.recordSnapshotAdoption(2, 0, positions)).containsExactly(event);
        assertThat(logs.recordSnapshotAdoption(1, 0, positions)).containsExactly(event);
    }
}
