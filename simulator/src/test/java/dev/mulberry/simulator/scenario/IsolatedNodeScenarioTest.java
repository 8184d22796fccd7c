package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Post;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node a2 reaches no other node, but its clients reach it. Of three consecutive sessions, each node has one. */
class IsolatedNodeScenarioTest extends Scenario {
    @BeforeEach
    void startDefaultCluster() {
        startCluster();
    }

    @Test
    void sessionWithoutARequestReceivesItsFills() {
        List<TrackedRequest<Post>> postings =
                Stream.generate(() -> postOffer(connectDealer("a"), 3)).limit(3).toList();
        dropMessages(Links.around("a2"));
        runForMillis(2_000);

        assertThat(buy(connectTrader("b"), 9)).isEqualTo(9);
        runForMillis(7_000);

        assertThat(postings).allMatch(posting -> posting.hasReport(ReportType.FILL));
    }

    @Test
    void sessionThatStartsDuringTheCutTrades() {
        postOffer(connectDealer("b"), 90);
        dropMessages(Links.around("a2"));
        runForMillis(3_000);

        List<SimulatedClient> traders =
                Stream.generate(() -> connectTrader("a")).limit(3).toList();

        assertThat(traders).allMatch(trader -> buy(trader, 1) == 1);
    }

    @Test
    void operatorCommandRunsThroughAnotherNode() {
        dropMessages(Links.around("a2"));
        runForMillis(3_000);

        List<CompletableFuture<String>> commands = Stream.generate(() -> new SessionDriver(
                                simulation.getCluster(), 0, "operator", SessionListener.NONE)
                        .sendQuery(Queries.runOperatorCommand("policy.set", List.of(List.of("park_idle_ms", "200")))))
                .limit(3)
                .toList();
        runForMillis(8_000);

        assertThat(commands).allSatisfy(command -> assertThat(command).isCompleted());
    }
}
