package dev.mulberry.fix;

import static dev.mulberry.fix.FixClient.getField;
import static dev.mulberry.fix.FixVenue.PASSWORD_FIELD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.csv.CsvFile;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.testbed.cluster.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A dealer posts over FIX at site a, and traders at b and c buy it out while a node and the dealer's gateway are killed
 * and all nine nodes are restarted in turn. It drives the real {@code mulberry} commands and takes minutes, so it is
 * not part of the test suite; docs/operating/fix-gateway.md has the command.
 */
class TradingDayRehearsal {
    private static final long POSTED_QUANTITY = 30_000_000;

    private final Map<String, Long> traderFills = new ConcurrentHashMap<>();
    private volatile boolean faultsEnded;
    private FixVenue venue;
    private Launcher launcher;

    @TempDir
    Path directory;

    @AfterEach
    void stopProcesses() {
        launcher.close();
        venue.close();
    }

    @Test
    void everyPartyAgreesWithTheExport() throws Exception {
        venue = new FixVenue(
                directory,
                options -> options.nodeSetting("max_warm_up_seconds", "0").nodeSetting("log_mib", "64"));
        launcher = new Launcher(venue.getCluster(), directory);
        String bond = venue.addInstrument();
        FixClient dealer = logOnThroughNewGateway("a", AccountRole.DEALER);
        dealer.sendRequest("D", "11=offer|54=2|40=2|44=100|38=" + POSTED_QUANTITY + "|" + bond);
        dealer.expectMessage("150=0");
        launcher.close();
        venue.awaitOffer(1, bond, "100");
        venue.awaitOffer(2, bond, "100");
        List<FixClient> traders = List.of(
                logOnThroughNewGateway("b", AccountRole.TRADER), logOnThroughNewGateway("c", AccountRole.TRADER));

        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<Integer>> orderCounts = traders.stream()
                    .map(trader -> executor.submit(() -> buyUntilFaultsEnd(trader, bond)))
                    .toList();
            try {
                applyFaults();
            } finally {
                faultsEnded = true;
            }
            for (Future<Integer> orderCount : orderCounts) {
                System.out.println(orderCount.get() + " orders of one trader, all filled");
            }
        }
        for (int attempt = 0; countUnsoldQuantity() > 0 && attempt < 20; attempt++) {
            buyQuantity(traders.get(attempt % 2), bond, "rest-" + attempt, countUnsoldQuantity());
        }

        assertThat(countUnsoldQuantity()).isZero();
        assertThat(readDealerFills(dealer)).isEqualTo(traderFills);
        assertThat(readExportedFills()).isEqualTo(traderFills);
    }

    private void applyFaults() throws Exception {
        restartNode("b2");
        venue.getCluster().waitUntilReady(Duration.ofMinutes(2));
        for (NodeConfiguration node : venue.getCluster().getConfiguration().nodes()) {
            // A drain is refused while another node lags, which on a busy host can follow its undrain.
            for (int attempt = 1; tryCommand("node", "drain", node.getName()) != 0; attempt++) {
                assertThat(attempt).isLessThan(10);
            }
            restartNode(node.getName());
            runCommand("node", "undrain", node.getName());
        }
    }

    private void restartNode(String name) {
        venue.getCluster().applyFault(Fault.parse("kill", name, ""));
        venue.getCluster().applyFault(Fault.parse("restart", name, ""));
    }

    private int buyUntilFaultsEnd(FixClient trader, String bond) throws IOException {
        int orderCount = 0;
        while (!faultsEnded) {
            assertThat(buyQuantity(trader, bond, "order-" + ++orderCount, 10)).contains("|39=2|");
        }
        return orderCount;
    }

    /** Places an IOC order, records its fills, and returns its last report. */
    private String buyQuantity(FixClient trader, String bond, String clOrdId, long quantity) throws IOException {
        trader.sendRequest("D", "11=" + clOrdId + "|54=1|40=2|44=100|59=3|38=" + quantity + "|" + bond);
        return readFillsUntilOrderEnds(trader, traderFills);
    }

    private Map<String, Long> readDealerFills(FixClient dealer) throws Exception {
        int port = startGateway("a");
        dealer.resumeSession(() -> venue.openSocketToPort(port), PASSWORD_FIELD);
        Map<String, Long> fills = new HashMap<>();
        readFillsUntilOrderEnds(dealer, fills);
        return fills;
    }

    private static String readFillsUntilOrderEnds(FixClient client, Map<String, Long> quantitiesByFillId)
            throws IOException {
        String message;
        do {
            message = client.receiveMessage();
            if (getField(message, 150).equals("F")) {
                assertThat(quantitiesByFillId.put(getField(message, 527), Long.parseLong(getField(message, 32))))
                        .as(message)
                        .isNull();
            }
        } while (!getField(message, 151).equals("0") || getField(message, 150).equals("I"));
        return message;
    }

    private Map<String, Long> readExportedFills() throws Exception {
        Path export = directory.resolve("export.csv");
        runCommand("history", "export", export.toString());
        runCommand("audit", export.toString());
        Map<String, Long> fills = new HashMap<>();
        CsvFile.scanRows(export, List.of("event_id", "type"), row -> {
            if (row.getText("type").equals("FILL")) {
                fills.put(row.getText("event_id"), row.getLong("quantity"));
            }
            return true;
        });
        return fills;
    }

    private long countUnsoldQuantity() {
        return POSTED_QUANTITY
                - traderFills.values().stream().mapToLong(Long::longValue).sum();
    }

    private FixClient logOnThroughNewGateway(String site, AccountRole role) throws Exception {
        FixClient client = new FixClient(venue.addAccount(role), "")
                .logOn(venue.openSocketToPort(startGateway(site)), PASSWORD_FIELD);
        client.expectMessage("35=A");
        return client;
    }

    private int startGateway(String site) throws IOException {
        return launcher.startGateway(site, /* name= */ site).port();
    }

    private void runCommand(String... arguments) throws Exception {
        assertThat(tryCommand(arguments)).as("exit code").isZero();
    }

    private int tryCommand(String... arguments) throws Exception {
        Process process =
                launcher.prepareCommand(arguments).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        System.out.println("$ mulberry " + String.join(" ", arguments) + "\n" + output);
        return process.waitFor();
    }
}
