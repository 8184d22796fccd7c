package dev.mulberry.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.session.SessionListener;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TaskQueueAgeTest extends ClientFixture {
    @Test
    void requestThatExpiresInTheTaskQueueIsNotSent() throws Exception {
        CompletableFuture<Long> firstSentId = new CompletableFuture<>();
        Session session = connect(SessionListener.NONE, (order, writer) -> firstSentId.complete(order.requestId()));
        session.getStreamStart().get();
        CompletableFuture<Boolean> stallEnded = new CompletableFuture<>();
        CompletableFuture<Boolean> stallStarted = new CompletableFuture<>();
        session.getExecutor().execute(() -> {
            stallStarted.complete(true);
            stallEnded.join();
        });
        // The loop could otherwise take the first request from its queue before the stall.
        stallStarted.get();

        session.sendWithAge(Order.buy(1, BOND, 100, 5), Duration.ofMillis(29_900));
        session.sendWithAge(Order.buy(2, BOND, 100, 5), Duration.ZERO);
        Thread.sleep(200);
        stallEnded.complete(true);

        assertThat(firstSentId.get()).isEqualTo(2);
    }
}
