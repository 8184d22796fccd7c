package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.protocol.DigestEncoder;
import dev.mulberry.protocol.DigestQueryDecoder;
import dev.mulberry.protocol.QueryRejectedEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.UnsubscribeDecoder;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class QueryLifecycleTest extends SessionFixture {
    private final Query<HistoryDigest> query = Queries.readDigest(0, 0);

    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "HISTORY_LOST"})
    void refusedQueryIsSentAgain(Reason reason) {
        startSession(OPTIONS);
        core.sendQuery(query);
        rejectQuery(reason);

        FakeSite.FakeConnection node = site.getActive();
        assertThat(node.templateIds)
                .filteredOn(id -> id == DigestQueryDecoder.TEMPLATE_ID)
                .hasSize(2);
        node.sendMessage(
                new DigestEncoder(), digest -> digest.queryId(node.lastQueryId).digest(42));
        advanceMillis(1);
        assertThat(query.getResult().thenApply(HistoryDigest::digest)).isCompletedWithValue(42L);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "HISTORY_LOST"})
    void queryThatStaysRefusedFailsWithTheLastRefusal(Reason reason) {
        startSession(OPTIONS.withRequestTimeout(Duration.ofSeconds(1)));
        core.sendQuery(query);
        for (int attempt = 0; attempt < 10; attempt++) {
            rejectQuery(reason);
        }

        assertThatThrownBy(() -> query.getResult().getNow(null)).hasMessageContaining(reason + ": planted");
    }

    @Test
    void queryThatTimesOutBeforeItsRetryIsNotSentAgain() {
        startSession(OPTIONS.withRequestTimeout(Duration.ofMillis(50)));
        core.sendQuery(query);
        rejectQuery(Reason.UNAVAILABLE);

        assertThat(query.getResult()).isCompletedExceptionally();
        assertThat(site.getActive().templateIds).containsOnlyOnce(DigestQueryDecoder.TEMPLATE_ID);
    }

    @Test
    void endedSubscriptionIsReleasedWithoutAnotherUpdate() {
        startSession(OPTIONS);
        Query<Void> subscription = Queries.subscribeToBook(BOND, 1, Duration.ofSeconds(1), book -> {});
        core.sendQuery(subscription);
        advanceMillis(2);

        subscription.getResult().cancel(false);
        core.endQuery(subscription);
        advanceMillis(2);

        assertThat(site.getActive().templateIds).containsOnlyOnce(UnsubscribeDecoder.TEMPLATE_ID);
    }

    private void rejectQuery(Reason reason) {
        advanceMillis(2);
        FakeSite.FakeConnection node = site.getActive();
        node.sendMessage(
                new QueryRejectedEncoder(),
                rejection -> rejection.queryId(node.lastQueryId).reason(reason).detail("planted"));
        advanceMillis(110);
    }
}
