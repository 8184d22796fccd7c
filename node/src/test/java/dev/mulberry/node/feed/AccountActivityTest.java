package dev.mulberry.node.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import org.junit.jupiter.api.Test;

class AccountActivityTest {
    @Test
    void assumesEventsWhereAStateTransferLeftAGap() {
        AccountActivity activity = new AccountActivity();
        activity.recordEvent(0, 1, 5, 6);
        assertThat(activity.mayHaveEvents(6, 0, 0, 1)).isTrue();
        assertThat(activity.mayHaveEvents(7, 0, 0, 1)).isFalse();
        assertThat(activity.mayHaveEvents(7, 0, 1, 10))
                .as("before the first event after the gap")
                .isTrue();

        activity.recordEvent(0, 11, 5, Event.NO_ID);
        assertThat(activity.mayHaveEvents(7, 0, 9, 11)).isTrue();
        assertThat(activity.mayHaveEvents(7, 0, 10, 11)).isFalse();
    }
}
