package dev.mulberry.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.protocol.ReportType;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PollingTest extends ClientFixture {
    @ParameterizedTest
    @ValueSource(longs = {0, 100_000})
    void aPollingLoopSendsAndReceives(long intervalNanos) throws Exception {
        Session session = connectToFillingGateway();
        CompletableFuture<RequestHandle> handle = new CompletableFuture<>();

        session.startPolling(Duration.ofNanos(intervalNanos), () -> {
            if (!handle.isDone()) {
                handle.complete(session.submit(Order.buy(1, BOND, 100, 5)));
            }
            return true;
        });

        assertThat(handle.get().getOutcome().get().getFilledQuantity()).isEqualTo(5);
    }

    @Test
    void theLoopBlocksAgainOnceThePollerReturnsFalse() throws Exception {
        Session session = connectToFillingGateway();
        int[] pollCount = {0};
        CompletableFuture<Void> lastPoll = new CompletableFuture<>();

        session.startPolling(Duration.ofMillis(1), () -> ++pollCount[0] < 3 || !lastPoll.complete(null));
        lastPoll.get();
        session.submit(Order.buy(1, BOND, 100, 5)).getOutcome().get();

        assertThat(pollCount[0]).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 11})
    void refusesAnIntervalOutOfRange(long intervalMillis) throws Exception {
        Session session = connectToFillingGateway();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> session.startPolling(Duration.ofMillis(intervalMillis), () -> false))
                .withMessageContaining("between 0 and 10 ms");
    }

    private Session connectToFillingGateway() throws Exception {
        return connect(
                SessionListener.NONE,
                (order, writer) -> writeReport(writer, order.requestId(), 1, ReportType.FILL, true));
    }
}
