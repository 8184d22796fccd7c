package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.Reason;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OverloadRetriesTest extends SessionFixture {
    private static final int ORDER_COUNT = 1000;

    private int answeredCopyCount;

    @Test
    void resentOrdersAreRetriedSlowlyWhileRefusedAndQuicklyOnceAccepted() {
        startSession(OPTIONS);
        LongStream.rangeClosed(1, ORDER_COUNT).forEach(this::sendOrder);
        killActiveNode();

        answerCopies(5000, requestId -> site.getActive().sendRejection(requestId, Reason.OVERLOADED));
        assertThat(answeredCopyCount).isBetween(ORDER_COUNT + 10, ORDER_COUNT + 100);

        answerCopies(1500, requestId -> site.getActive().sendFill(requestId, answeredCopyCount + 1));
        assertThat(events).hasSize(ORDER_COUNT).allMatch(event -> event.startsWith("FILL"));
    }

    private void answerCopies(int durationMillis, LongConsumer answer) {
        for (int millis = 0; millis < durationMillis; millis++) {
            for (List<Long> ids = site.getActive().requestIds; answeredCopyCount < ids.size(); answeredCopyCount++) {
                answer.accept(ids.get(answeredCopyCount));
            }
            advanceMillis(1);
        }
    }
}
