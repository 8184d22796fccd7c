package dev.mulberry.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Book;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.Queries;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.protocol.CommandBody;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The bank's dealer has posted 300, of which each site holds 100. The fund has a trader at sites b and c. */
class CounterpartyScenarioTest extends Scenario {
    private SimulatedClient dealer;
    private SimulatedClient dealerAtC;
    private SimulatedClient traderAtB;
    private SimulatedClient traderAtC;

    @BeforeEach
    void openMarket() {
        startCluster();
        dealer = connectDealer("a");
        dealerAtC = simulation.connectAccount(dealer.getAccount(), "c");
        dealerAtC.setLastRequestId(1_000_000);
        traderAtB = connectTrader("b");
        traderAtC = connectTrader("c");
        setFirm(dealer, "Bank");
        setFirm(traderAtB, "Fund");
        setFirm(traderAtC, "Fund");
        postOffer(dealer, 300);
    }

    @Test
    void blockHoldsAtEverySiteThroughRestartsUntilItsUnblock() {
        assertThat(simulation.awaitOutcome(traderAtB.buy(1)).getReports())
                .extracting(Report::counterpartyFirm)
                .containsExactly("Bank");

        assertThat(runDealerCommand(dealer, "block", "Fund")).containsExactly(List.of("Bank has blocked Fund"));
        assertThat(buy(traderAtC, 1)).isZero();
        awaitLeader("b").cutPower();
        assertThat(buy(traderAtB, 1)).isZero();
        assertThat(simulation.awaitResult(traderAtB.readBook(getInstrument())).offers())
                .isEmpty();
        assertThat(simulation.awaitResult(dealer.readBook(getInstrument())).offers())
                .hasSize(1);
        TrackedRequest<Order> resting =
                traderAtB.send(id -> Order.buy(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, 200)
                        .withTimeInForce(TimeInForce.DAY));
        runForMillis(500);
        assertThat(resting.getFilledQuantity()).isZero();

        runDealerCommand(dealer, "unblock", "Fund");
        simulation.runUntil("the resting order has filled", () -> resting.getFilledQuantity() == 200);
    }

    @Test
    void blockAtAPartitionedSiteWinsOverAnUnblockElsewhere() {
        runDealerCommand(dealer, "block", "Fund");
        Fault partition = dropMessages(Links.around("c"));

        assertThat(runDealerCommand(dealerAtC, "block", "Fund")).endsWith(List.of("a"), List.of("b"));
        assertThat(runDealerCommand(dealer, "unblock", "Fund")).endsWith(List.of("c"));
        assertThat(buyLocally(traderAtB, 1)).isEqualTo(1);
        assertThat(buyLocally(traderAtC, 1)).isZero();

        partition.heal();
        runForMillis(3000);
        assertThat(buyLocally(traderAtB, 1)).isZero();
        assertThat(buyLocally(traderAtC, 1)).isZero();
    }

    @Test
    void operatorAndDealerEachEndOnlyTheirOwnBlock() {
        runCommand("b", "counterparties.load", "Bank", "Fund", "false");
        assertThat(runDealerCommand(dealer, "unblock", "Fund").getFirst().getFirst())
                .endsWith("the operator still blocks");
        assertThat(buy(traderAtB, 1)).isZero();

        runDealerCommand(dealer, "block", "Fund");
        runCommand("c", "counterparties.load", "Bank", "Fund", "true");
        assertThat(buy(traderAtB, 1)).isZero();
        assertThat(runDealerCommand(dealer, "list-counterparties"))
                .containsExactly(List.of("Bank", "Fund", "false", "true"));
        assertThat(runDealerCommand(connectDealer("a"), "list-counterparties")).isEmpty();
        assertThatThrownBy(() -> runDealerCommand(traderAtB, "list-counterparties"))
                .hasMessageContaining("NOT_PERMITTED");
    }

    @Test
    void subscriptionLosesThePostingsOfTheFirmThatItsAccountJoins() {
        SimulatedClient trader = connectTrader("b");
        SimulatedClient firmlessTrader = connectTrader("b");
        List<Book> books = subscribeToBook(trader);
        List<Book> firmlessBooks = subscribeToBook(firmlessTrader);
        runForMillis(200);
        assertThat(books.getLast().offers()).hasSize(1);

        setFirm(trader, "Bank");
        runForMillis(200);

        assertThat(books.getLast().offers()).isEmpty();
        assertThat(firmlessBooks).allMatch(book -> book.offers().size() == 1);
        assertThat(buy(trader, 1)).isZero();
    }

    @Test
    void dealerThatChangesTooOftenCanStillBlock() {
        for (int count = 0; count < 100; count++) {
            runDealerCommand(dealer, "unblock", "Fund");
        }
        assertThatThrownBy(() -> {
                    for (int count = 0; count < 10; count++) {
                        runDealerCommand(dealer, "unblock", "Fund");
                    }
                })
                .hasMessageContaining("RATE_LIMIT");

        runDealerCommand(dealer, "block", "Fund");
        assertThat(buy(traderAtB, 1)).isZero();
    }

    @Test
    void newLeaderShowsNoPostingOfABlockThatWasAnsweredWhileTheShardHadNoLeader() {
        Fault shardOutage = dropMessages(Links.between("b", "b")
                .and(message -> message.getSchemaId() == RaftGroup.SCHEMA_ID
                        && message.destination() == Address.ofShard(message.getDestinationNodeId(), 0)));
        simulation.runUntil(
                "the shard has no leader",
                () -> simulation.getCluster().findLeader(1, 0).isEmpty());
        assertThat(runDealerCommand(dealer, "block", "Fund")).containsExactly(List.of("Bank has blocked Fund"));
        simulation.getNodes("b").forEach(node -> node.setDiskLatency(Duration.ofMillis(20)));

        CompletableFuture<Book> book = traderAtB.readBook(getInstrument());
        shardOutage.heal();

        assertThat(simulation.awaitResult(book).offers()).isEmpty();
    }

    private void setFirm(SimulatedClient client, String firm) {
        runCommand(
                "a",
                "accounts.define",
                client.getAccount().name(),
                client.getRole().name(),
                "",
                "",
                "",
                "",
                "",
                firm);
    }

    private List<Book> subscribeToBook(SimulatedClient trader) {
        List<Book> books = new ArrayList<>();
        var _ = trader.sendQuery(Queries.subscribeToBook(getInstrument(), 5, Duration.ofMillis(10), books::add));
        return books;
    }

    private List<List<String>> runDealerCommand(SimulatedClient client, String name, String... arguments) {
        return CommandBody.decodeRows(simulation
                .awaitResult(
                        client.sendQuery(Queries.runOperatorCommand("dealer." + name, List.of(List.of(arguments)))))
                .getBytes(UTF_8));
    }
}
