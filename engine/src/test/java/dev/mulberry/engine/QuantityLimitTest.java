package dev.mulberry.engine;

import static dev.mulberry.engine.settings.EngineSettings.MAX_QUANTITY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class QuantityLimitTest {
    private final TestSite site = TestSite.createSingleSite();

    @Test
    void raisingAndReducingAPostingUsesUpOnlyItsOwnLimit() {
        site.offer(1, 1);
        LongStream.rangeClosed(2, 2002)
                .forEach(requestId ->
                        site.amend(requestId, 1, Protocol.UNCHANGED, requestId % 2 == 0 ? MAX_QUANTITY : 1));

        site.offer(3000, MAX_QUANTITY);

        assertThat(site.findLastAnswer(2002).getReason()).isEqualTo(Reason.QUANTITY_LIMIT);
        assertThat(site.findAnswerTypes(3000)).containsExactly(EventType.POSTED);
    }

    @Test
    void bookAtItsLimitStillTakesPostingsOfOrdinarySize() {
        LongStream.rangeClosed(1, 1001).forEach(requestId -> site.offer(requestId, MAX_QUANTITY));

        site.offer(2000, 1000);
        site.amend(2001, 2000, Protocol.UNCHANGED, 100_000_000_000L);
        site.amend(2002, 2000, Protocol.UNCHANGED, 100_000_000_001L);

        assertThat(site.findEvents(EventType.REJECTED))
                .allMatch(event -> event.getReason() == Reason.QUANTITY_LIMIT)
                .extracting(event -> event.getRequestId())
                .containsExactly(1001L, 2002L);
    }
}
