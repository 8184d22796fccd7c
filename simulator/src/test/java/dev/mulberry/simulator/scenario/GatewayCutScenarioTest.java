package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One node of site a cannot reach the shard's leader, and the third reaches both. Of three consecutive sessions, each
 * node has one.
 */
class GatewayCutScenarioTest extends Scenario {
    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true"})
    void everySessionTradesReadsAndGetsItsFills(boolean dropsRequests, boolean dropsAnswers) {
        startCluster();
        List<TrackedRequest<Post>> postings =
                Stream.generate(() -> postOffer(connectDealer("a"), 6)).limit(3).toList();
        List<SimulatedClient> traders =
                Stream.generate(() -> connectTrader("a")).limit(3).toList();
        String leader = awaitLeader("a").getName();
        String gateway = leader.equals("a1") ? "a2" : "a1";
        dropMessages(Links.oneWay(gateway, leader)
                .and(_ -> dropsRequests)
                .or(Links.oneWay(leader, gateway).and(_ -> dropsAnswers)));
        runForMillis(4_000);

        assertThat(traders).allMatch(trader -> buy(trader, 5) == 5);
        traders.forEach(trader -> simulation.awaitResult(trader.readBook(getInstrument())));
        assertThat(postings).allMatch(posting -> posting.hasReport(ReportType.FILL));
        assertThat(countForwardedMessages()).isPositive();

        simulation.getNetwork().healAll();
        runForMillis(2_000);
        long forwardedCount = countForwardedMessages();
        assertThat(traders).allMatch(trader -> buy(trader, 1) == 1);
        assertThat(countForwardedMessages()).isEqualTo(forwardedCount);
    }

    private long countForwardedMessages() {
        return Stream.of("a1", "a2", "a3")
                .mapToLong(name -> getCounter(name, "gateway_forwarded_messages"))
                .sum();
    }
}
