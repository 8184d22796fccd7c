package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.RequestStatusEncoder;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestStatusQueryTest extends SessionFixture {
    @Test
    void aSearchThatMakesProgressOutlastsTheRequestTimeout() {
        startSession(OPTIONS.withRequestTimeout(Duration.ofSeconds(1)));
        Query<List<Report>> query = Queries.readRequestStatus(BOND, 1);
        core.sendQuery(query);

        for (int part = 1; part <= 30; part++) {
            advanceMillis(100);
            boolean last = part == 30;
            site.getActive()
                    .sendMessage(
                            new RequestStatusEncoder(),
                            status -> status.queryId(query.queryId)
                                    .last(Protocol.encodeBoolean(last))
                                    .putReports(new byte[0], 0, 0));
        }
        advanceMillis(1);

        assertThat(query.getResult()).isCompletedWithValue(List.of());
    }
}
