package dev.mulberry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.testbed.cluster.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Uses three real sites as a back office, a viewer and an operator would. Each test has its own instruments. */
@Timeout(180)
class ReportCommandsTest extends SmallClusterFixture {
    private static final String HEADER =
            "fill_id,time,instrument,buyer,seller,price,quantity,status,buyer_firm,seller_firm,"
                    + "value,taker_side,buyer_id,seller_id,buyer_request_id,seller_request_id,bust_id";

    @BeforeAll
    void loadReferenceData() throws Exception {
        commands.repeatUntilSuccessful(
                "instruments load " + writeFile("symbol\nTRADED\nLISTED\nFOLLOWED\nSPLIT\nZONED\n"));
        commands.repeatUntilSuccessful("accounts load " + writeFile("""
                account,role,secret,firm
                bank,dealer,%1$s,"Crédit Nord, S.A."
                fund-1,trader,%1$s,Acme
                fund-2,trader,%1$s,Acme
                solo,trader,%1$s,
                auditor,viewer,%1$s,
                """.formatted(SECRET)));
    }

    @Test
    void eachReaderGetsItsOwnTradesAndPositions() throws Exception {
        runAs("bank", "post TRADED --side sell --price 99.5 --quantity 900 --request-id 1");
        runAs("bank", "post TRADED --side buy --price 99 --quantity 900 --request-id 2");
        runAs("fund-1", "order TRADED --side buy --price 100 --quantity 30 --request-id 3 --site b");
        runAs("fund-2", "order TRADED --side sell --price 98 --quantity 10 --request-id 4 --site c");
        runAs("solo", "order TRADED --side buy --price 100 --quantity 5 --request-id 5");

        List<String> rows = exportTrades("auditor", "--instrument TRADED");
        assertThat(rows)
                .map(row -> row.substring(row.indexOf("TRADED")))
                .containsExactly(
                        "TRADED,fund-1,bank,99.5,30,CONFIRMED,Acme,\"Crédit Nord, S.A.\",2985,BUY,2,1,3,1,",
                        "TRADED,bank,fund-2,99,10,CONFIRMED,\"Crédit Nord, S.A.\",Acme,990,SELL,1,3,2,4,",
                        "TRADED,solo,bank,99.5,5,CONFIRMED,,\"Crédit Nord, S.A.\",497.5,BUY,4,1,5,1,");
        assertThat(exportTrades("auditor", "--instrument TRADED --site c --firm Crédit~Nord,~S.A."))
                .isEqualTo(rows);
        assertThat(exportTrades("auditor", "--instrument TRADED --firm Acme")).isEqualTo(rows.subList(0, 2));
        assertThat(exportTrades("auditor", "--date 2001-01-01")).isEmpty();
        assertThat(exportTrades(
                        "auditor", "--date " + LocalDate.now(ZoneOffset.UTC).plusDays(2)))
                .isEmpty();
        assertThat(exportTrades(
                        "auditor",
                        "--instrument TRADED --date "
                                + rows.getFirst().split(",", -1)[1].substring(0, 10)))
                .startsWith(rows.getFirst());
        assertThat(exportTrades("fund-1", "--instrument TRADED"))
                .containsExactly(rows.getFirst().replace(",bank,", ",,"));
        assertThat(exportTrades("solo", "--firm Acme")).isEmpty();
        commands.assertFails("trades export " + nameFile() + " --firm acne", "there is no firm 'acne'");
        commands.assertFails("trades export " + nameFile() + " --for fund-1" + formatLogon("solo"), "NOT_PERMITTED");

        assertThat(runAs("auditor", "positions --instrument TRADED --by firm --firm Acme --json"))
                .isEqualTo(
                        "{\"firm\":\"Acme\",\"instrument\":\"TRADED\",\"bought\":30,\"sold\":10,\"net\":20,\"bought_value\":2985,\"sold_value\":990,\"trades\":2,\"unconfirmed_trades\":0,\"busted_trades\":0}\n");
        assertThat(runAs("bank", "positions --instrument TRADED --json"))
                .hasLineCount(1)
                .contains("\"account\":\"bank\"", "\"net\":-25");
    }

    @Test
    void aDateIsADayOfTheSchedulesTimeZoneForEveryRole() throws Exception {
        runAs("bank", "post ZONED --side sell --price 1 --quantity 900 --request-id 31");
        runAs("fund-2", "order ZONED --side buy --price 1 --quantity 5");
        List<String> rows = exportTrades("auditor", "--instrument ZONED");
        Instant tradeTime = Instant.parse(rows.getFirst().split(",", -1)[1]);
        LocalDate utcDate = LocalDate.ofInstant(tradeTime, ZoneOffset.UTC);
        // 12 hours behind or 14 hours ahead of UTC, so that the trade has another date there.
        ZoneId zone = ZoneId.of(tradeTime.atZone(ZoneOffset.UTC).getHour() < 11 ? "Etc/GMT+12" : "Pacific/Kiritimati");
        String localDay = "--instrument ZONED --date " + LocalDate.ofInstant(tradeTime, zone);
        String utcDay = "--instrument ZONED --date " + utcDate;
        Path schedule = Files.writeString(
                directory.resolve("schedule.toml"), "time_zone = '" + zone + "'\nopen = '08:00'\nclose = '17:00'\n");

        commands.repeatUntilSuccessful("schedule load " + schedule);
        try {
            assertThat(exportTrades("auditor", localDay)).isEqualTo(rows);
            assertThat(exportTrades("auditor", utcDay)).isEmpty();
            assertThat(exportTrades("auditor", utcDay + " --time-zone UTC")).isEqualTo(rows);
            assertThat(exportTrades("fund-2", localDay + " --site c")).hasSize(1);
            assertThat(runAs("bank", "positions --json " + localDay)).contains("\"sold\":5");
            assertThat(runAs("auditor", "schedule show --json")).contains("local_time");
        } finally {
            commands.repeatUntilSuccessful("schedule clear");
            commands.repeatUntilSuccessful("resume --all");
        }
        assertThat(exportTrades("auditor", utcDay)).isEqualTo(rows);
    }

    @Test
    void anOperatorListsAndCancelsRequestsOfOtherSites() {
        runAs("bank", "post LISTED --side sell --price 101 --quantity 90 --request-id 11 --site b");
        runAs("bank", "post LISTED --side sell --price 102 --quantity 90 --request-id 12 --site b");
        runAs(
                "fund-1",
                "order LISTED --side buy --price 100 --quantity 7 --time-in-force day --request-id 13 --site c");
        commands.runSuccessfully("trades export " + nameFile());

        assertThat(runAs("auditor", "orders list --instrument LISTED")).hasLineCount(4);
        assertThat(runAs("fund-1", "orders list --json"))
                .isEqualTo(
                        "{\"instrument\":\"LISTED\",\"request_id\":13,\"account\":\"fund-1\",\"firm\":\"Acme\",\"kind\":\"ORDER\",\"site\":\"c\",\"side\":\"BUY\",\"price\":100,\"quantity\":7,\"filled\":0,\"remaining\":7,\"state\":\"ACTIVE\"}\n");
        assertThat(runAs("fund-2", "orders list --firm Acme --json")).isEmpty();
        commands.assertFails("cancel LISTED 11 --for bank" + formatLogon("auditor"), "only an operator");
        commands.assertFails("cancel LISTED 11 --for fund-1", "UNKNOWN_TARGET");

        assertThat(commands.runSuccessfully("cancel LISTED 11 --for bank")).contains("CLOSED");
        assertThat(commands.runSuccessfully("cancel LISTED 13 --for fund-1")).contains("CLOSED");

        assertThat(commands.runSuccessfully("orders list --instrument LISTED --json"))
                .hasLineCount(1)
                .contains("\"request_id\":12");
        assertThat(commands.runSuccessfully("history LISTED --live"))
                .containsSubsequence("OPERATOR_CANCEL", "CANCELLED", "OPERATOR_CANCEL", "ORDER_CANCELLED");
    }

    @Test
    void aViewerReadsEverythingAndChangesNothing() throws IOException {
        assertThat(runAs("auditor", "accounts list")).contains("VIEWER", "Acme");
        assertThat(runAs("auditor", "changes")).contains("firm Acme");
        runAs("auditor", "history export " + nameFile());
        assertThat(commands.runCommand("status" + formatLogon("auditor")).output())
                .contains("a1");
        for (String change : List.of(
                "halt --all",
                "close",
                "pre-open",
                "schedule clear",
                "accounts disable bank",
                "policy park_percent=0",
                "instruments load " + writeFile("symbol\nNEW\n"))) {
            commands.assertFails(change + formatLogon("auditor"), "NOT_PERMITTED");
        }
        commands.assertFails("backup " + directory.resolve("backup") + formatLogon("auditor"), "only an operator");
        commands.assertFails("order TRADED --side buy --price 1 --quantity 1" + formatLogon("auditor"), "cannot trade");
    }

    @Test
    void aFirmIsSetOnceAndOnlyForTradersAndDealers() throws IOException {
        commands.runSuccessfully("accounts load " + writeFile("account,role,secret\nlate,trader," + SECRET));
        assertThat(commands.runSuccessfully(
                        "accounts load " + writeFile("account,role,firm\nlate,trader,Late\nfund-1,trader,\n")))
                .contains("created 1 firms");

        assertThat(commands.runSuccessfully("changes --subject late"))
                .contains("set firm")
                .doesNotContain("set limits");
        commands.assertFails(
                "accounts load " + writeFile("account,role,firm\nfund-1,trader,Late"), "cannot change to 'Late'");
        commands.assertFails(
                "accounts load " + writeFile("account,role,firm\nsolo,trader,ACME"), "only in letter case");
        commands.assertFails(
                "accounts load " + writeFile("account,role,firm\nauditor,viewer,Acme"), "its firm must be empty");
        commands.assertFails(
                "accounts load " + writeFile("account,role,firm\nsolo,trader,=1+1"), "starts with a letter or digit");
        commands.assertFails(
                "accounts load " + writeFile("account,role,firm\nsolo,trader,Acme;+SUM(1);Ltd"), "other than ';'");
    }

    @Test
    void aFollowedFileContinuesAtAnotherSiteWithEachTradeOnce() throws Exception {
        Path file = nameFile();
        runAs("bank", "post FOLLOWED --side sell --price 1 --quantity 900");
        for (int quantity = 1; quantity <= 3; quantity++) {
            String commandLine =
                    "trades export " + file + " --follow --instrument FOLLOWED --site " + (char) ('a' + quantity - 1);
            Thread follower = Thread.startVirtualThread(() -> commands.runCommand(commandLine));
            runAs("fund-2", "order FOLLOWED --side buy --price 1 --quantity " + quantity);
            while (follower.isAlive()
                    && !(Files.exists(file) && Files.readString(file).contains(",1," + quantity + ",CONFIRMED"))) {
                Thread.sleep(20);
            }
            follower.interrupt();
            follower.join();
        }

        assertThat(Files.readAllLines(file).subList(1, 4)).isEqualTo(exportTrades("auditor", "--instrument FOLLOWED"));
        assertThat(Files.readAllLines(file)).hasSize(4);
        commands.assertFails("trades export " + file + " --follow", "options that select other rows");
        commands.runSuccessfully("trades export " + nameFile() + " --follow --date 2001-01-01");
    }

    @Test
    void aPartitionedSiteExportsOnlyOnRequestAndMarksItsUnconfirmedTrades() throws Exception {
        runAs("bank", "post SPLIT --side sell --price 1 --quantity 900 --request-id 21 --site c");
        cluster.applyFault(new Fault(Fault.Kind.PARTITION, "c"));
        try {
            runAs("fund-2", "order SPLIT --side buy --price 1 --quantity 4 --wait 2 --site c");
            Path refusedFile = nameFile();
            commands.assertFails("trades export " + refusedFile + " --wait 1", "--partial");
            assertThat(refusedFile).doesNotExist();
            assertThat(exportTrades("auditor", "--instrument SPLIT --partial --site c"))
                    .singleElement()
                    .asString()
                    .contains(",4,ACCEPTED,");
            ClusterCommands.Result positions =
                    commands.runCommand("positions --instrument SPLIT --for bank --site c --json");
            assertThat(positions.output()).contains("\"unconfirmed_trades\":1");
            assertThat(positions.errors()).contains("unreachable: a, b");
            commands.assertFails("cancel SPLIT 21 --for bank --site c --wait 0", "accepted at this site");
            assertThat(runAs("bank", "orders list --instrument SPLIT --site c")).contains("CANCEL_PENDING");
        } finally {
            cluster.applyFault(new Fault(Fault.Kind.HEAL, "c"));
        }

        assertThat(exportTrades("auditor", "--instrument SPLIT --wait 60"))
                .singleElement()
                .asString()
                .contains(",4,CONFIRMED,");
    }

    /** Returns the rows below the header. */
    private List<String> exportTrades(String account, String options) throws IOException {
        Path file = nameFile();
        runAs(account, "trades export " + file + " " + options);
        List<String> lines = Files.readAllLines(file);
        assertThat(lines).startsWith(HEADER);
        return lines.subList(1, lines.size());
    }
}
