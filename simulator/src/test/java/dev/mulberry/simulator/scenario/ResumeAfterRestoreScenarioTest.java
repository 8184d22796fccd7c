package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.report.Reports;
import dev.mulberry.client.report.TradeReader;
import dev.mulberry.client.report.TradeSelection;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.simulator.RestoredVenue;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.workload.SimulatedBackup;
import dev.mulberry.simulator.workload.SimulatedHistorySource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Readers whose positions are beyond the backup from which the venue is restored. */
class ResumeAfterRestoreScenarioTest extends OperatorScenario implements SessionListener {
    private final SimulatedBackup backup = new SimulatedBackup();
    private final List<EventId> bookedFillIds = new ArrayList<>();

    @Test
    void streamVoidsTheFillsOfEachIncarnationThatFollowedTheBackup() {
        startCluster();
        SessionDriver observer = new SessionDriver(simulation.getCluster(), 0, "dealer-1", this);
        runForMillis(300);
        postOffer(connectDealer("a"), 900);
        assertThat(buy(connectTrader("c"), 1)).isEqualTo(1);
        takeBackup();
        List<EventId> expectedIds = List.copyOf(bookedFillIds);
        assertThat(buy(connectTrader("c"), 2)).isEqualTo(2);
        runForMillis(500);
        replaceSiteC();
        assertThat(buy(connectTrader("c"), 3)).isEqualTo(3);
        runForMillis(500);
        assertThat(bookedFillIds).hasSize(3);
        ResumeToken token = observer.getResumeToken();

        Cluster restored = restoreVenue();
        new SessionDriver(restored, 0, "dealer-1", this, token);
        restored.getScheduler().runFor(Duration.ofSeconds(2));

        assertThat(bookedFillIds)
                .filteredOn(fillId -> LogPosition.getIncarnation(fillId.position()) < 16)
                .hasSize(1)
                .isEqualTo(expectedIds);
    }

    @Test
    void readOfAnEndedPeriodIsRefusedIfItsTokenIsVoid() {
        startCluster();
        postOffer(connectDealer("a"), 900);
        runForMillis(500);
        TradeReader beforeBackup = readStableTrades(
                        simulation.getCluster(),
                        TradeSelection.ALL,
                        EventToken.ofBeginning(
                                simulation.getCluster().getSettings().shardCount()))
                .join();
        takeBackup();
        assertThat(buy(connectTrader("b"), 1)).isEqualTo(1);
        runForMillis(500);
        EventToken voidToken = readStableTrades(simulation.getCluster(), TradeSelection.ALL, beforeBackup.getEndToken())
                .join()
                .getEndToken();

        Cluster restored = restoreVenue();
        TradeSelection endedPeriod = new TradeSelection(ReportFilter.ALL, 0, 1);

        assertThat(readStableTrades(restored, endedPeriod, beforeBackup.getEndToken()))
                .isCompleted();
        assertThat(readStableTrades(restored, endedPeriod, voidToken).exceptionNow())
                .hasMessageContaining("HISTORY_LOST");
    }

    @Override
    public void onReport(Report report) {
        if (report.isFill()) {
            bookedFillIds.add(report.eventId());
        }
    }

    @Override
    public void onHistoryLost(EventId lastSurvivor) {
        bookedFillIds.removeIf(fillId -> fillId.shard() == lastSurvivor.shard()
                && fillId.origin() == lastSurvivor.origin()
                && LogPosition.getIncarnation(fillId.position()) == LogPosition.getIncarnation(lastSurvivor.position())
                && fillId.position() > lastSurvivor.position());
    }

    private void takeBackup() {
        runForMillis(500);
        backup.takeBackup(simulation.getCluster(), 0);
    }

    private Cluster restoreVenue() {
        RestoredVenue venue = new RestoredVenue(simulation.getCluster(), backup);
        venue.verifyVenue();
        return venue.getCluster();
    }

    private static CompletableFuture<TradeReader> readStableTrades(
            Cluster cluster, TradeSelection selection, EventToken start) {
        SessionDriver driver = new SessionDriver(cluster, 0, "dealer-1", SessionListener.NONE);
        CompletableFuture<TradeReader> reader = new Reports(
                        new SimulatedHistorySource(cluster, () -> driver, /* isOperator= */ false),
                        start.cursors().size())
                .readStableTrades(selection, start);
        cluster.getScheduler().runFor(Duration.ofSeconds(3));
        assertThat(reader).isDone();
        return reader;
    }
}
