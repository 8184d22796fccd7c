package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.backup.Manifest;
import dev.mulberry.node.shard.ShardService;
import dev.mulberry.simulator.RestoredVenue;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.workload.SimulatedBackup;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.history.IndexAndHash;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gives the checker manifests that end at chosen events of a site at which one order has filled two postings. */
class RestoreCheckerTest {
    private final Simulation simulation = Simulation.start(ClusterSettings.DEFAULT.withNodeCounts(3));
    private final CommittedLogs logs = simulation.getCommittedLogs();
    private List<CommittedEvent> fills = List.of();

    @BeforeEach
    void fillTwoPostings() {
        SimulatedClient dealer = simulation.connectDealer("a");
        simulation.awaitOutcome(dealer.offer(10));
        simulation.awaitOutcome(dealer.offer(10));
        simulation.awaitOutcome(simulation.connectTrader("a").buy(15));
        fills = logs.getEvents().stream()
                .filter(committed -> committed.event().getType() == EventType.FILL)
                .toList();
    }

    @Test
    void backupThatEndsInsideAMatchIsCaught() {
        createChecker(fills.getLast()).checkBackup(logs);

        assertThatThrownBy(() -> createChecker(fills.getFirst()).checkBackup(logs))
                .hasMessageContaining("of the same match");
    }

    @Test
    void backupThatEndsWithAnUncommittedEventIsCaught() {
        CommittedEvent last = fills.getLast();
        RestoreChecker checker = createChecker(new CommittedEvent(last.id(), last.runningHash() + 1, last.event()));

        assertThatThrownBy(() -> checker.checkBackup(logs)).hasMessageContaining("no site has committed the end");
    }

    @Test
    void fillOfAPostingFromBeforeTheRestoreIsCaught() {
        CommittedEvent last = fills.getLast();
        Event fill = last.event();
        ShardService observer = createChecker(last)
                .createReplicaObserver(simulation.awaitLeader("a", 0).getShard(0));
        observer.onEvent(0, last.getIndex(), 0, fill);
        assertThatThrownBy(() -> observer.onEvent(0, last.getIndex() + 1, 0, fill))
                .hasMessageContaining("sells what the lost one may have sold");

        Event posted = new Event()
                .reset(EventType.POSTED)
                .set(EventField.ACCOUNT_ID, fill.getPostingAccountId())
                .set(EventField.REQUEST_ID, fill.get(EventField.POSTING_REQUEST_ID));
        observer.onEvent(0, last.getIndex() + 1, 0, posted);
        observer.onEvent(0, last.getIndex() + 2, 0, fill);
    }

    @Test
    void haltedShardWithAnEarlierPostingIsUnfinished() {
        simulation.awaitResult(simulation.getOperator("a").runCommand("halt", ""));

        assertThat(createChecker(fills.getLast()).findUnfinishedShard(simulation.getCluster()))
                .isPresent();
    }

    @Test
    void cutoffAtAnotherIndexThanTheBackupsEndIsCaught() {
        simulation.runFor(Duration.ofSeconds(1));
        SimulatedBackup backup = new SimulatedBackup();
        backup.takeBackup(simulation.getCluster(), 0);
        RestoredVenue venue = new RestoredVenue(simulation.getCluster(), backup);
        venue.verifyVenue();

        assertThatThrownBy(() -> createChecker(fills.getFirst()).checkCutoffs(venue.getCluster()))
                .hasMessageContaining("does not start after index");
    }

    private static RestoreChecker createChecker(CommittedEvent end) {
        Manifest.LogPart log = new Manifest.LogPart(new IndexAndHash(end.getIndex(), end.runningHash()), 0, List.of());
        return new RestoreChecker(new Manifest(
                /* formatVersion= */ 1,
                /* siteCount= */ 1,
                List.of(new Manifest.ShardPart(0, 0, List.of(log))),
                /* changeCount= */ 0,
                /* inheritedChangeCount= */ 0,
                /* changesChecksum= */ 0,
                /* fileFingerprint= */ 0,
                new Manifest.Restore(0, 0, 0)));
    }
}
