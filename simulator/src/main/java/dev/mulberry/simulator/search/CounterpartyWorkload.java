package dev.mulberry.simulator.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.node.control.ChangeResult;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.CommandBody;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.CounterpartyChecker;
import dev.mulberry.simulator.check.CounterpartyChecker.Pair;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Gives the connected accounts firms, and has dealers and operators block and unblock them at any site while traders
 * read books.
 */
final class CounterpartyWorkload {
    private static final String FIRST_DEALER_FIRM = "Bank";
    private static final long MAX_STEP_GAP_MILLIS = 700;

    private final Simulation simulation;
    private final RandomChoices choices;
    private final CounterpartyChecker checker;
    private final Map<Account, String> firmsByAccount = new LinkedHashMap<>();

    /** By account and site. They never move, so that no command runs at two sites. */
    private final Map<List<Integer>, SessionDriver> sessions = new HashMap<>();

    /** The accounts of the final verification connect later, and get no firm. */
    CounterpartyWorkload(Simulation simulation, RandomChoices choices) {
        this.simulation = simulation;
        this.choices = choices;
        checker = simulation.getCounterpartyChecker();
        for (SimulatedClient client : simulation.getClients()) {
            firmsByAccount.computeIfAbsent(client.getAccount(), this::chooseFirm);
        }
        firmsByAccount.values().removeIf(String::isEmpty);
        checker.expectFirms(firmsByAccount.entrySet().stream()
                .collect(Collectors.toMap(entry -> entry.getKey().id(), Map.Entry::getValue)));
    }

    /** Returns the rows of {@code accounts.define} that set the firms. */
    List<List<String>> listFirmRows() {
        return firmsByAccount.entrySet().stream()
                .map(entry -> List.of(
                        entry.getKey().name(), entry.getKey().role().name(), "", "", "", "", "", entry.getValue()))
                .toList();
    }

    /** Does nothing if the venue has refused the firms. */
    void start(BooleanSupplier isTrading) {
        if (hasFirms()) {
            checker.confirmFirms(simulation
                    .getNode("a1")
                    .getNode()
                    .getContext()
                    .getReferenceData()
                    .getAccounts());
            scheduleStep(
                    isTrading, /* changesPermissions= */ choices.getRandom().nextInt(3) > 0);
        }
    }

    /** Has the first dealer's firm trade only with the firms that are allowed by name, until the heal. */
    Fault blockByDefault() {
        if (!hasFirms()) {
            return FaultKind.INSTANTANEOUS;
        }
        String siteName = choices.chooseSiteName();
        CompletableFuture<String> block = loadDefault(siteName, /* blocks= */ true);
        return () -> {
            var _ = block.thenCompose(_ -> loadDefault(siteName, /* blocks= */ false));
        };
    }

    private boolean hasFirms() {
        return simulation.getLiveNodes().stream()
                .anyMatch(node -> node.isRunning()
                        && node.getNode()
                                .getContext()
                                .getReferenceData()
                                .getFirms()
                                .hasFirms());
    }

    private String chooseFirm(Account account) {
        return switch (account.name()) {
            case "dealer-1" -> FIRST_DEALER_FIRM;
            case "trader-1" -> "Fund";
            default ->
                choices.chooseElement(
                        account.role() == AccountRole.DEALER
                                ? List.of(FIRST_DEALER_FIRM, "Broker", "Broker", "")
                                : List.of("Fund", "Fund", "Société Générale", FIRST_DEALER_FIRM, "Broker", ""));
        };
    }

    private void scheduleStep(BooleanSupplier isTrading, boolean changesPermissions) {
        simulation.getCluster().getScheduler().schedule(choices.chooseDuration(MAX_STEP_GAP_MILLIS), () -> {
            if (isTrading.getAsBoolean()) {
                int site = NodeId.parseSiteName(choices.chooseSiteName());
                Account trader = chooseAccount(AccountRole.TRADER);
                if (changesPermissions && choices.getRandom().nextBoolean()) {
                    changePermission(site, chooseAccount(AccountRole.DEALER), trader);
                } else {
                    var _ = getSession(trader, site)
                            .sendQuery(
                                    Queries.readBook(choices.chooseElement(simulation.getInstruments()), 5),
                                    checker.beginBookRead(site, trader.id()));
                }
            }
            scheduleStep(isTrading, changesPermissions);
        });
    }

    private void changePermission(int site, Account dealer, Account trader) {
        String dealerFirm = firmsByAccount.getOrDefault(dealer, "");
        String clientFirm = firmsByAccount.getOrDefault(trader, "");
        if (dealerFirm.equals(clientFirm)) {
            return;
        }
        boolean blocks = choices.getRandom().nextBoolean();
        Pair pair = new Pair(
                dealerFirm, clientFirm, /* byDealer= */ choices.getRandom().nextBoolean());
        Consumer<List<String>> answer = checker.beginAttempt(site, pair, blocks);
        simulation
                .getCluster()
                .getRecorder()
                .recordOccurrence(blocks ? "counterparty.blocks" : "counterparty.unblocks", site, pair);
        if (pair.byDealer()) {
            var _ = getSession(dealer, site)
                    .sendQuery(
                            Queries.runOperatorCommand(
                                    blocks ? "dealer.block" : "dealer.unblock", List.of(List.of(clientFirm))),
                            result -> answer.accept(CommandBody.decodeRows(result.getBytes(UTF_8)).stream()
                                    .skip(1)
                                    .map(List::getFirst)
                                    .toList()));
        } else {
            var _ = simulation
                    .getOperator(NodeId.formatSiteName(site))
                    .sendCommand("counterparties.load", formatRows(pair, blocks))
                    .thenAccept(json -> answer.accept(decodePendingSites(json)));
        }
    }

    private CompletableFuture<String> loadDefault(String siteName, boolean blocks) {
        Pair pair = new Pair(FIRST_DEALER_FIRM, Protocol.ALL_FIRMS, /* byDealer= */ false);
        Consumer<List<String>> answer = checker.beginAttempt(NodeId.parseSiteName(siteName), pair, blocks);
        return simulation
                .getOperator(siteName)
                .runCommand("counterparties.load", formatRows(pair, blocks))
                .whenComplete((json, _) -> answer.accept(decodePendingSites(json)));
    }

    private static List<List<String>> formatRows(Pair pair, boolean blocks) {
        return List.of(List.of(pair.dealerFirm(), pair.clientFirm(), Boolean.toString(!blocks)));
    }

    private static List<String> decodePendingSites(String json) {
        return ControlJson.decodeValue(json, ChangeResult.class).pendingSites();
    }

    private Account chooseAccount(AccountRole role) {
        return choices.chooseElement(firmsByAccount.keySet().stream()
                .filter(account -> account.role() == role)
                .toList());
    }

    private SessionDriver getSession(Account account, int site) {
        return sessions.compute(
                List.of(account.id(), site),
                (_, session) -> session == null || session.isClosed()
                        ? new SessionDriver(simulation.getCluster(), site, account.name(), SessionListener.NONE)
                        : session);
    }
}
