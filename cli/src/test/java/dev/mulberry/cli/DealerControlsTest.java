package dev.mulberry.cli;

import static dev.mulberry.cli.ClusterCommands.FILL_ROW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.testbed.cluster.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Uses three real sites as an operator and dealers would. Each test has its own dealer and instrument. */
@Timeout(180)
class DealerControlsTest extends SmallClusterFixture {
    private static final String HEADER = "dealer_firm,client_firm,allowed\n";

    @BeforeAll
    void loadReferenceData() throws Exception {
        commands.repeatUntilSuccessful("instruments load " + writeFile("symbol\nLOADED\nBLOCKED\nPROTECTED\n"));
        Path accounts =
                Files.writeString(cluster.getConfigurationFile().resolveSibling("accounts.csv"), """
                account,role,secret,firm
                bank,dealer,%1$s,"Crédit Nord, S.A."
                broker,dealer,%1$s,Broker
                former,dealer,%1$s,Boutique
                cautious,dealer,%1$s,
                fund,trader,%1$s,Acme
                insurer,trader,%1$s,Insurer
                solo,trader,%1$s,
                auditor,viewer,%1$s,
                """.formatted(SECRET));
        commands.repeatUntilSuccessful("accounts load " + accounts);
    }

    @Test
    void operatorLoadsTheOnlyFirmsThatTradeWithADealer() throws IOException {
        commands.runSuccessfully("post LOADED --account bank --side sell --price 100 --quantity 900");
        Path file = writeFile("Dealer_Firm;Client_Firm;Allowed\nCrédit Nord, S.A.;*;No\nCrédit Nord, S.A.;ACME;TRUE\n");
        assertThat(commands.runSuccessfully("counterparties load " + file + " --dry-run --json"))
                .hasLineCount(2);

        commands.runSuccessfully("counterparties load " + file + " --site b");

        assertThat(commands.runSuccessfully("counterparties load " + file + " --dry-run --json"))
                .isEmpty();
        assertThat(buy("fund", "LOADED", "a")).contains(FILL_ROW, "Crédit Nord, S.A.");
        assertThat(buy("insurer", "LOADED", "a")).contains("SOLD_OUT");
        assertThat(buy("solo", "LOADED", "a")).contains("SOLD_OUT");
        assertThat(commands.runSuccessfully("book LOADED --account insurer --json"))
                .doesNotContain("100");
        assertThat(commands.runSuccessfully("counterparties list --account auditor --firm Crédit~Nord,~S.A. --json"))
                .isEqualTo(commands.runSuccessfully("counterparties list --account bank --json"))
                .isEqualTo("""
                        {"dealer_firm":"Crédit Nord, S.A.","client_firm":"*","allowed":false,"blocked_by":"operator"}
                        {"dealer_firm":"Crédit Nord, S.A.","client_firm":"Acme","allowed":true}
                        """);
        assertThat(commands.runSuccessfully("changes")).contains("deny counterparties", "allow counterparties");
    }

    @Test
    void invalidFileAndWrongRoleChangeNothing() throws IOException {
        assertLoadFails("Broker,Insurer,no\nBroker,Missing,no\n", "3: client_firm 'Missing' is not the firm");
        assertLoadFails("Acme,Broker,no\n", "'Acme' has no account with the role dealer");
        assertLoadFails("Broker,Insurer,no\nBroker,Insurer,yes\n", "both allowed and blocked");
        assertLoadFails("Broker,Broker,yes\n", "never trades with itself");
        assertLoadFails("Broker,Insurer,\n", "allowed is empty");
        assertLoadFails("Broker,Insurer,maybe\n", "allowed 'maybe' is not");
        commands.assertFails("counterparties block Insurer --account fund", "NOT_PERMITTED");
        commands.assertFails("counterparties block Insurer --account auditor", "NOT_PERMITTED");
        commands.assertFails("counterparties block Insurer", "only a dealer");
        commands.assertFails("counterparties block Insurer --account cautious", "has no firm");
        commands.assertFails("halt --all --account broker", "NOT_PERMITTED");

        assertThat(commands.runSuccessfully("counterparties list")).doesNotContain("Insurer");
    }

    @Test
    void disabledDealerChangesNoControl() {
        commands.runSuccessfully("counterparties block Acme --account former");
        commands.runSuccessfully("accounts disable former");

        commands.assertFails("counterparties unblock Acme --account former", "ACCOUNT_DISABLED");
        commands.assertFails("quote-protection set --max-value 1 --interval 1s --account former", "ACCOUNT_DISABLED");

        assertThat(commands.runSuccessfully("counterparties list --firm Boutique --json"))
                .contains("\"blocked_by\":\"dealer\"");
    }

    @Test
    void dealerBlocksAFirmAtAPartitionedSite() throws Exception {
        commands.runSuccessfully("post BLOCKED --account broker --side sell --price 100 --quantity 900 --site c");
        cluster.applyFault(new Fault(Fault.Kind.PARTITION, "c"));
        try {
            commands.assertFails("counterparties block Acme --account broker --site c", "with --site a");
            assertThat(buy("fund", "BLOCKED", "c")).contains("SOLD_OUT");
            assertThat(buy("insurer", "BLOCKED", "c")).contains(FILL_ROW);
        } finally {
            cluster.applyFault(new Fault(Fault.Kind.HEAL, "c"));
        }
        commands.repeatUntilSuccessful("counterparties unblock Acme --account broker --site c");

        assertThat(buy("fund", "BLOCKED", "c")).contains(FILL_ROW);
    }

    @Test
    void quoteProtectionWithdrawsADealersPostings() {
        commands.assertFails(
                "quote-protection set --max-value 1500 --interval 10ms --account cautious", "must be 100 to");
        commands.assertFails(
                "quote-protection set --max-value -1 --interval 1s --account cautious", "max_value must be");
        commands.runSuccessfully("quote-protection set --max-value 1500 --interval 1h --account cautious --site b");
        assertThat(commands.runSuccessfully("quote-protection list --account auditor --json"))
                .isEqualTo("{\"account\":\"cautious\",\"max_value\":1500,\"interval_ms\":3600000}\n");
        assertThat(commands.runSuccessfully("quote-protection list --account bank --json"))
                .isEmpty();
        commands.runSuccessfully("post PROTECTED --account cautious --side sell --price 100 --quantity 900");

        assertThat(buy("solo", "PROTECTED", "a")).contains(FILL_ROW);
        assertThat(buy("solo", "PROTECTED", "a")).contains(FILL_ROW);
        assertThat(buy("solo", "PROTECTED", "a")).contains("SOLD_OUT");

        commands.runSuccessfully("quote-protection remove --account cautious");
        assertThat(commands.runSuccessfully("quote-protection list --json")).isEmpty();
        assertThat(commands.runSuccessfully("changes")).contains("a value of 1500 within 3600000 ms");
    }

    private String buy(String account, String symbol, String site) {
        return commands.runCommand("order " + symbol + " --side buy --price 100 --quantity 10 --account " + account
                        + " --site " + site)
                .output();
    }

    private void assertLoadFails(String rows, String expectedCause) throws IOException {
        commands.assertFails("counterparties load " + writeFile(HEADER + rows), expectedCause);
    }
}
