package dev.mulberry.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryPage;
import org.junit.jupiter.api.Test;

class TimelineTest {
    @Test
    void namesNoCauseOfAWaitBecauseTheEventHasNone() {
        Timeline timeline = new Timeline(4, "", _ -> "fund");

        timeline.addEvent(new HistoryPage.Event(
                EventId.parse("c0-0-36"),
                1,
                "ORDER_QUEUED",
                "{\"account_id\": 3, \"request_id\": 4, \"remaining_quantity\": 900}"));

        assertThat(timeline.listSteps()).extracting(Timeline.Step::description).containsExactly("900 waits at site c.");
    }
}
