package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.node.backup.SiteBehindException;
import dev.mulberry.node.control.ClusterStatus;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.RestoredVenue;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.ConvergenceChecker;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.workload.ShortNight;
import dev.mulberry.simulator.workload.SimulatedBackup;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a backup keeps of the operators' changes, and whether the restored venue enforces it. */
class RestoredStateScenarioTest extends OperatorScenario {
    private static final long PRICE = SimulatedClient.DEFAULT_PRICE;

    private final SimulatedBackup backup = new SimulatedBackup();

    @Test
    void siteThatLacksAChangeOfTheBackupCannotContinueIt() {
        startCluster();
        postOffer(connectDealer("a"), 900);
        dropMessages(Links.around("c"));
        runCommand("a", "accounts.disable", "trader-9", "");
        takeBackup(0);

        assertThatThrownBy(() -> takeBackup(2)).isInstanceOf(SiteBehindException.class);

        healLinks();
        takeBackup(2);
        assertThat(backup.openDirectory().getManifests()).hasSize(2);
    }

    @Test
    void changeThatWasLostWithItsSiteDoesNotBlockTheBackup() {
        startCluster();
        dropMessages(Links.around("c"));
        runCommand("c", "halt", getInstrument().symbol());
        takeBackup(2);
        destroySite("c");
        healLinks();

        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
        takeBackup(0);

        assertThat(backup.openDirectory().getManifests()).hasSize(2);
    }

    @Test
    void restoredVenueEnforcesRulesHaltsAndDisables() {
        startCluster();
        String symbol = getInstrument().symbol();
        runCommand("a", "instruments.define", symbol, "", "10", "");
        runCommand("a", "accounts.disable", "trader-9", "");
        runCommand("b", "halt", symbol);
        runCommand("b", "pre-open");
        takeBackup(2);
        runCommand("b", "resume", symbol);
        runCommand("b", "resume", "");
        runCommand("a", "instruments.define", symbol, "", "0", "");

        RestoredVenue venue = startRestoredVenue();
        venue.runCommand(1, "resume", "");

        assertThat(runRequest(venue, "dealer-9", Post.offer(1, getInstrument(), PRICE, 90)))
                .extracting(Report::reason)
                .containsExactly(Reason.HALTED);
        venue.runCommand(1, "resume", symbol);
        assertThat(runRequest(venue, "dealer-9", Post.offer(2, getInstrument(), PRICE, 95)))
                .noneMatch(report -> report.type() == ReportType.POSTED);
        runRequest(venue, "dealer-9", Post.offer(3, getInstrument(), PRICE, 90));
        assertThat(runRequest(venue, "trader-9", Order.buy(4, getInstrument(), PRICE, 10)))
                .noneMatch(Report::isFill);
        assertThat(runRequest(venue, "trader-8", Order.buy(5, getInstrument(), PRICE, 10)))
                .anyMatch(Report::isFill);
    }

    @Test
    void restoredVenueRunsTheMissedCloseAndStaysHaltedUntilItIsResumed() {
        startCluster();
        postOffer(connectDealer("a"), 900);
        ShortNight night = ShortNight.startingIn(
                simulation.getCluster().getScheduler().getWallNanos(), 20, 5, 5, /* cancelPostings= */ true);
        simulation.awaitResult(simulation
                .getOperator("a")
                .sendCommand("schedule.load", night.createSchedule().encodeRows()));
        takeBackup(0);
        runCommand("a", "schedule.clear");

        RestoredVenue venue = startRestoredVenue();
        venue.getCluster().getScheduler().runFor(Duration.ofSeconds(5));

        assertThat(runRequest(venue, "dealer-9", Post.offer(1, getInstrument(), PRICE, 90)))
                .extracting(Report::reason)
                .containsExactly(Reason.HALTED);
        assertThat(venue.runCommand(1, "resume", "")).contains("The scheduled phase is open");
        runRequest(venue, "dealer-9", Post.offer(2, getInstrument(), PRICE, 90));
        assertThat(runRequest(venue, "trader-8", Order.buy(3, getInstrument(), PRICE, 1000)).stream()
                        .filter(Report::isFill)
                        .mapToLong(Report::quantity)
                        .sum())
                .isEqualTo(90);
    }

    @Test
    void restoredVenueUsesTheNodesThatWereDrainedOrRemoved() {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(4, 3, 3), 1, null));
        runForMillis(12_000);
        runCommand("a", "node.remove", "a1");
        runCommand("b", "node.drain", "b2");
        runForMillis(5_000);
        takeBackup(0);

        RestoredVenue venue = new RestoredVenue(simulation.getCluster(), backup);
        venue.verifyVenue();

        String status = venue.runCommand(0, "status");
        assertThat(ControlJson.decodeValue(status, ClusterStatus.class).problems())
                .isEmpty();
        assertThat(status).doesNotContainIgnoringCase("drained").doesNotContainIgnoringCase("removed");
    }

    private void takeBackup(int site) {
        runForMillis(500);
        backup.takeBackup(simulation.getCluster(), site);
    }

    private RestoredVenue startRestoredVenue() {
        RestoredVenue venue = new RestoredVenue(simulation.getCluster(), backup);
        venue.runUntilNone(
                () -> ConvergenceChecker.findUnreadyNode(venue.getCluster().getNodes()));
        return venue;
    }

    /** Returns the reports of {@code request} that site c sends within two seconds. */
    private static List<Report> runRequest(RestoredVenue venue, String account, Request request) {
        List<Report> reports = new ArrayList<>();
        Cluster cluster = venue.getCluster();
        SessionDriver driver = new SessionDriver(cluster, 2, account, new SessionListener() {
            @Override
            public void onReport(Report report) {
                if (report.requestId() == request.requestId()) {
                    reports.add(report);
                }
            }
        });
        driver.sendRequest(request);
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
        driver.close();
        return reports;
    }
}
