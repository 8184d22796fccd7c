package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.EventId;
import dev.mulberry.protocol.LogPosition;
import java.util.List;
import org.junit.jupiter.api.Test;

class UndeliveredEventsTest {
    @Test
    void aTokenDeliversAgainFromTheFirstUndeliveredEventOfEachLog() {
        Cursors cursors = ResumeToken.PRESENT.createCursors();
        cursors.advanceDelivered(1, 0, 20);
        cursors.advanceDelivered(1, 1, 30);
        EventId incompleteEvent = new EventId(1, 0, 21);
        assertThat(cursors.beginEvent(incompleteEvent)).isTrue();

        Cursors rewound = cursors.createToken(ResumeToken.ALL_SHARDS)
                .withUndeliveredEvents(
                        List.of(new EventId(1, 0, 12), incompleteEvent, new EventId(1, 1, LogPosition.START)))
                .createCursors();

        assertThat(rewound.isDelivered(1, 0, 11)).isTrue();
        assertThat(rewound.isDelivered(1, 0, 12)).isFalse();
        assertThat(rewound.isDelivered(1, 1, 30)).isTrue();
        assertThat(rewound.beginEvent(incompleteEvent)).isTrue();
    }
}
