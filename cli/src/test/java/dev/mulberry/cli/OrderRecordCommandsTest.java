package dev.mulberry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.cli.records.AccessRecords;
import dev.mulberry.testbed.cluster.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Explains and busts trades at three real sites. Each test has its own instrument. */
@Timeout(180)
class OrderRecordCommandsTest extends SmallClusterFixture {

    @BeforeAll
    void loadReferenceData() throws Exception {
        commands.repeatUntilSuccessful("policy policy=static park_percent=0");
        commands.repeatUntilSuccessful(
                "instruments load " + writeFile("symbol,tick_size\nPRICED,\nTICKED,0.25\nBUSTED,\nSPLIT,\nCANCELS,\n"));
        commands.repeatUntilSuccessful("accounts load "
                + writeFile(
                        "account,role,secret\nbank,dealer,%1$s\nfund,trader,%1$s\nother,trader,%1$s\nauditor,viewer,%1$s\n"
                                .formatted(SECRET)));
    }

    @Test
    void textIsRecordedAsGivenAndStartsNoFormula() throws Exception {
        String text = "@" + writeFile("contents-of-the-file");
        runAs("other", "order SPLIT --side buy --price 1 --quantity 1 --client-order-id " + text + " --parties x;=1+1");

        assertThat(Files.readString(waitUntilStable())).contains(",'" + text + ",,x;'=1+1,");
    }

    @Test
    void explainAndTheExportStateTheTermsAndWhyEachFillGotItsPrice() throws Exception {
        runAs("bank", "post PRICED --side sell --price 100 --quantity 300 --request-id 1 --client-order-id quote-1");
        runAs("bank", "post PRICED --side sell --price 100.04 --quantity 900 --request-id 2");
        waitUntilStable();
        runAs(
                "fund",
                "order PRICED --side buy --price 100.25 --quantity 150 --request-id 3 --site b"
                        + " --client-order-id =1+1,\"é\" --client-account book~7 --parties alice");

        assertThat(runAs("auditor", "explain PRICED 3 --site c").lines().skip(1))
                .map(line -> line.replaceAll("^\\S+ +\\S+ +", "").replaceAll(" +", " "))
                .containsExactly(
                        "fund ORDER Buy 150 at the limit 100.25, IOC, quota wait 250 ms, price protection 5 bps, client order id \"=1+1,\\\"é\\\"\", client account \"book 7\", parties \"alice\".",
                        "fund FILL Bought 100 at 100, the price of posting 1 of bank; 50 left. Site b knew no better price that the account could trade.",
                        "fund FILL Bought 50 at 100.04, the price of posting 2 of bank; 0 left. It passed over 100, 4 bps better: site b had no usable share of it, and the difference is within the order's protection bound of 5 bps.");
        assertThat(runAs("bank", "explain PRICED 1 --json"))
                .contains("quote-1", "Traded 100 at 100")
                .doesNotContain("alice", "limit_price");
        assertThat(runAs("fund", "explain PRICED 3")).contains("alice").doesNotContain("quote-1", "bank");
        commands.assertFails("explain PRICED 3" + formatLogon("other"), "no record of request 3");
        commands.assertFails("explain PRICED 3 --for fund" + formatLogon("other"), "NOT_PERMITTED");

        Path export = waitUntilStable();
        assertThat(Files.readString(export))
                .contains(
                        ",note\r\n",
                        ",100.25,150,IOC,250,5,\"'=1+1,\"\"é\"\"\",book 7,alice,,,,\r\n",
                        ",100,WITHIN_BOUND,,\r\n");
    }

    @Test
    void explainStatesWhatACancelOrARejectedAmendChanged() {
        tradeAndGetFillId("CANCELS", "a");
        runAs("bank", "cancel CANCELS 11 --request-id 13");
        runAs("fund", "cancel CANCELS 12 --request-id 14");
        commands.assertFails("cancel CANCELS 99 --request-id 15" + formatLogon("bank"), "UNKNOWN_TARGET");
        commands.assertFails("amend CANCELS 98 --quantity 5 --request-id 16" + formatLogon("bank"), "UNKNOWN_TARGET");

        assertThat(runAs("bank", "explain CANCELS 13"))
                .contains("The cancel of request 11 by request 13 is final at all sites.");
        assertThat(runAs("fund", "explain CANCELS 12"))
                .contains("The cancel of request 12 by request 14 cancelled nothing: the target had already ended")
                .doesNotContain("{");
        assertThat(runAs("bank", "explain CANCELS 15"))
                .contains("cancelled nothing: no site knew the target")
                .doesNotContain("{");
        assertThat(runAs("bank", "explain CANCELS 16")).contains("Amend request 98 to the same price and the total 5.");
    }

    @Test
    void refusalAndLogonAreFoundFromAnotherSiteAndAfterARestart() throws Exception {
        commands.assertFails(
                "order TICKED --side sell --price 99.1 --quantity 5 --site c --client-order-id off-tick"
                        + formatLogon("other"),
                "INVALID_PRICE");
        List<String> records =
                runAs("auditor", "access-log --for other --json").lines().toList();
        assertThat(records).anyMatch(line -> line.contains("\"LOGON\"") && line.contains("\"address\":\"127.0.0.1:"));
        String requestId = records.stream()
                .filter(line -> line.contains("off-tick"))
                .map(line -> AccessRecords.parseObject(line).path("request_id").asText())
                .findFirst()
                .orElseThrow();

        cluster.applyFault(new Fault(Fault.Kind.KILL, "c1"));
        try {
            commands.assertFails("explain TICKED " + requestId, "the records of node c1 are missing");
        } finally {
            cluster.applyFault(new Fault(Fault.Kind.RESTART, "c1"));
            cluster.waitUntilReady(Duration.ofMinutes(2));
        }

        assertThat(commands.repeatUntilSuccessful("explain TICKED " + requestId + formatLogon("other")))
                .contains("node c1", "REFUSED", "INVALID_PRICE", "Sell 5 at the limit 99.1", "off-tick");
        waitUntilStable();
    }

    @Test
    void bustIsIdempotentAcrossSitesReturnsNoQuantityAndShowsInEveryReport() throws Exception {
        String fillId = tradeAndGetFillId("BUSTED", "b");
        waitUntilStable();
        commands.assertFails("trades bust " + fillId + " --reason x" + formatLogon("auditor"), "NOT_PERMITTED");
        commands.assertFails("trades bust " + fillId + " --reason ~", "must not be blank");
        commands.assertFails("trades bust " + fillId + "999 --reason x", "this site has no event");
        commands.assertFails("trades bust " + fillId.replaceAll("\\d+$", "1") + " --reason x", "not a fill");
        commands.assertFails("trades bust 17 --reason x", "is not an id such as");

        String answer = commands.runSuccessfully("trades bust " + fillId + " --reason =fat~finger --site c");
        Path export = waitUntilStable();

        assertThat(answer).contains(fillId, "BUSTED", "CONFIRMED");
        assertThat(commands.runSuccessfully("trades bust " + fillId + " --reason again"))
                .isEqualTo(answer);
        assertThat(Files.readString(export)).containsOnlyOnce(fillId + ",'=fat finger\r\n");
        assertThat(exportTrades("BUSTED"))
                .singleElement()
                .asString()
                .startsWith(fillId)
                .contains(",7,BUSTED,");
        assertThat(runAs("bank", "positions --instrument BUSTED --json")).contains("\"sold\":0", "\"busted_trades\":1");
        assertThat(runAs("bank", "orders list --instrument BUSTED --json")).contains("\"remaining\":293");
        assertThat(runAs("bank", "explain BUSTED 11")).contains("busted fill " + fillId, "=fat finger");
        assertThat(commands.runSuccessfully("explain BUSTED 12")).contains("The operator 'operator' busted fill");
    }

    @Test
    void bustsOnBothSidesOfAPartitionBecomeOne() throws Exception {
        String fillId = tradeAndGetFillId("SPLIT", "a");
        waitUntilStable();

        cluster.applyFault(new Fault(Fault.Kind.PARTITION, "c"));
        try {
            commands.assertFails(
                    "trades bust " + fillId + " --reason first --site c --wait 1", "in force at this site");
            assertThat(runAs("fund", "explain SPLIT 12 --site c")).contains("first");
            commands.runSuccessfully("trades bust " + fillId + " --reason second --site b");
        } finally {
            cluster.applyFault(new Fault(Fault.Kind.HEAL, "c"));
        }

        assertThat(exportTrades("SPLIT"))
                .singleElement()
                .asString()
                .contains(",BUSTED,")
                .matches(".*,c0-\\d+-\\d+");
    }

    private String tradeAndGetFillId(String symbol, String site) {
        runAs("bank", "post " + symbol + " --side sell --price 9.95 --quantity 300 --request-id 11 --site " + site);
        String report = runAs(
                "fund",
                "order " + symbol + " --side buy --price 99.5 --quantity 7 --request-id 12 --json --site " + site);
        return AccessRecords.parseObject(report).path("fill_id").asText();
    }

    private List<String> exportTrades(String symbol) throws IOException {
        Path file = nameFile();
        commands.runSuccessfully("trades export " + file + " --wait 60 --instrument " + symbol);
        return Files.readAllLines(file).stream().skip(1).toList();
    }

    /** Returns an export, which waits for the events of all sites. */
    private Path waitUntilStable() {
        Path file = nameFile();
        commands.runSuccessfully("history export " + file + " --wait 60");
        return file;
    }
}
