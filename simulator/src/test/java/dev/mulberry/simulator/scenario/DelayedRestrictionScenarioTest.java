package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Halts and closes reach a site that cannot log events, or is partitioned. */
class DelayedRestrictionScenarioTest extends Scenario {
    @BeforeEach
    void openMarket() {
        startCluster();
        postOffer(connectDealer("a"), 90);
    }

    @Test
    void haltDuringAClockFaultIsLoggedOnceTheClockIsCorrected() {
        setClockOffsetOfSiteC(Duration.ofSeconds(2));
        runCommand("a", "halt", "");
        setClockOffsetOfSiteC(Duration.ZERO);
        List<Integer> haltedInstrumentIds = listEvents("c", EventType.TRADING_HALTED).stream()
                .map(committed -> committed.event().getInt(EventField.INSTRUMENT_ID))
                .toList();
        runCommand("a", "resume", "");

        assertThat(haltedInstrumentIds).containsExactly(Protocol.ALL_INSTRUMENTS);
    }

    @Test
    void changesDuringAClockFaultAreLoggedInOrderBeforeTheNextFill() {
        String symbol = getInstrument().symbol();
        runCommand("a", "halt", symbol);
        setClockOffsetOfSiteC(Duration.ofSeconds(2));
        runCommand("a", "resume", symbol);
        runCommand("a", "halt", symbol);
        runCommand("a", "resume", symbol);
        cyclePower("c");
        setClockOffsetOfSiteC(Duration.ZERO);

        assertThat(buy(connectTrader("c"), 5)).isEqualTo(5);
        assertThat(listEvents("c"))
                .extracting(committed -> committed.event().getType())
                .filteredOn(List.of(EventType.TRADING_HALTED, EventType.TRADING_RESUMED, EventType.FILL)::contains)
                .containsExactly(
                        EventType.TRADING_HALTED,
                        EventType.TRADING_RESUMED,
                        EventType.TRADING_HALTED,
                        EventType.TRADING_RESUMED,
                        EventType.FILL);
    }

    @ParameterizedTest
    @CsvSource({"a, c", "c, a"})
    void postingsThatOneSideOfACutCancelsEndOnBothSidesAfterTheHeal(String cancellingSite, String otherSite) {
        postOffer(connectDealer("c"), 90);
        Fault cut = dropMessages(Links.around("c"));
        runCommand(cancellingSite, "close", "cancel-postings");
        runCommand(otherSite, "close", "");
        runCommand(cancellingSite, "resume", "");
        runCommand(otherSite, "resume", "");
        assertThat(buyLocally(connectTrader(cancellingSite), 5)).isZero();

        cut.heal();
        runForMillis(4000);

        assertThat(List.of("a", "b", "c"))
                .allMatch(site -> getEngine(site).getQueries().getPostingCount() == 0);
    }

    private void setClockOffsetOfSiteC(Duration offset) {
        simulation.getNodes("c").forEach(node -> node.getClock().setOffset(offset));
        runForMillis(3000);
    }
}
