package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.model.Trade;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.ReportQueries;
import dev.mulberry.client.session.ReportQueries.LogRange;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.simulator.workload.Operator;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.Test;

class PriceTypeScenarioTest extends OperatorScenario {
    @Test
    void tradeKeepsThePriceTypeOfItsTimeAtEverySiteAndAfterARestart() {
        startCluster();
        postOffer(connectDealer("a"), 900);
        SimulatedClient trader = connectTrader("a");
        String symbol = simulation.getInstruments().getFirst().symbol();
        for (String nextType : List.of("percent", "unit", "percent")) {
            assertThat(buy(trader, 10)).isEqualTo(10);
            runForMillis(500);
            runCommand("a", "instruments.define-all", symbol, "", "", "", "", "", "", "", nextType);
        }

        cyclePower("c");
        runForMillis(5000);

        for (String site : List.of("a", "b", "c")) {
            assertThat(readTrades(simulation.getOperator(site)))
                    .extracting(Trade::priceType)
                    .containsExactly(PriceType.UNIT, PriceType.PERCENT, PriceType.UNIT);
        }
    }

    private List<Trade> readTrades(Operator operator) {
        long end = simulation
                .awaitResult(operator.sendQuery(Queries.readDigest(0, 0)))
                .cursor()
                .getPosition(0);
        return simulation
                .awaitResult(
                        operator.sendQuery(ReportQueries.readTrades(new LogRange(0, 0, 0, end), 0, ReportFilter.ALL)))
                .trades();
    }
}
