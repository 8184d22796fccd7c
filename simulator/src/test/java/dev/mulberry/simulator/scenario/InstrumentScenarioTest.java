package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.session.Queries;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.check.LotSizeChecker;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InstrumentScenarioTest extends Scenario {
    private static final int LOT_SIZE = 100;
    private static final List<String> SITES = List.of("a", "b", "c");

    private Instrument instrument;

    @BeforeEach
    void startWithAnOfferOfTenLots() {
        startCluster();
        runCommand("a", "instruments.define", "LOTS", "", Integer.toString(LOT_SIZE));
        instrument = getNode("a1").getNode().getContext().getReferenceData().findInstrument("LOTS");
        postLots("a", 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"naive", "forecast"})
    void everyFillIsInWholeLotsAndThePostingSellsOut(String policy) {
        setPolicy("policy", policy);
        setPolicy("park_percent", "70");
        postLots("b", 13);
        runForMillis(3_000);

        List<Long> filledQuantities = Stream.of("c", "b", "a", "c", "c")
                .map(site -> awaitFilledQuantity(buyLots(site, 5, TimeInForce.IOC)))
                .toList();

        assertThat(filledQuantities).containsExactly(500L, 500L, 500L, 500L, 300L);
        assertThat(listEvents("a", EventType.PARK)).isNotEmpty();
        new LotSizeChecker(instrument, LOT_SIZE).checkEvents(simulation.getCommittedLogs());
    }

    @Test
    void aDelistingEndsPostingsAndOrdersAtEverySiteAndKeepsTheHistory() {
        assertThat(awaitFilledQuantity(buyLots("b", 1, TimeInForce.IOC))).isEqualTo(LOT_SIZE);
        simulation.awaitOutcome(connectTrader("b")
                .send(id -> Order.buy(id, instrument, 1, LOT_SIZE).withTimeInForce(TimeInForce.DAY)));
        Fault cut = dropMessages(Links.around("c"));

        runCommand("b", "instruments.delist", "LOTS");
        assertThat(awaitFilledQuantity(buyLots("a", 1, TimeInForce.IOC))).isZero();
        postLots("c", 3);
        cut.heal();
        runForMillis(4_000);
        runCommand("a", "resume", "");
        SITES.forEach(this::cyclePower);
        runForMillis(5_000);

        for (String site : SITES) {
            assertThat(simulation
                            .awaitOutcome(buyLots(site, 1, TimeInForce.DAY))
                            .getReason())
                    .isEqualTo(Reason.HALTED);
            assertThat(getEngine(site).getControls().isHalted(instrument.id())).isTrue();
            assertThat(getEngine(site).getQueries().getPostingCount()
                            + getEngine(site).getQueries().getWaitingOrderCount())
                    .isZero();
        }
        HistoryQuery query = HistoryQuery.ofInstrument(instrument, HistoryView.STABLE);
        assertThat(simulation
                        .awaitResult(simulation.getOperator("c").sendQuery(Queries.readHistory(query)))
                        .events())
                .extracting(HistoryPage.Event::type)
                .contains("POSTED", "FILL", "TRADING_HALTED", "ORDER_EXPIRED", "CANCELLED");
    }

    private void postLots(String site, long lotCount) {
        simulation.awaitOutcome(connectDealer(site)
                .send(id -> Post.offer(id, instrument, SimulatedClient.DEFAULT_PRICE, lotCount * LOT_SIZE)));
        runForMillis(300);
    }

    private TrackedRequest<Order> buyLots(String site, long lotCount, TimeInForce timeInForce) {
        runForMillis(300);
        return connectTrader(site)
                .send(id -> Order.buy(id, instrument, SimulatedClient.DEFAULT_PRICE, lotCount * LOT_SIZE)
                        .withTimeInForce(timeInForce));
    }
}
