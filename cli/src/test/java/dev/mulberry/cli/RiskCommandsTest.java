package dev.mulberry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class RiskCommandsTest extends SmallClusterFixture {
    @BeforeAll
    void loadReferenceData() throws Exception {
        commands.repeatUntilSuccessful("instruments load " + writeFile("""
                Symbol;Price type;reference_price;price_band_percent;max_order_value
                BANDED;Percent;99,5;2,5 %;5.000.000
                LIMITED;percent;;;
                """));
        commands.repeatUntilSuccessful("accounts load " + writeFile("""
                account,role,secret,firm
                bank,dealer,%1$s,Bank
                fund,trader,%1$s,Acme
                auditor,viewer,%1$s,
                """.formatted(SECRET)));
    }

    @Test
    void refusalsStateTheRuleAndADailyFileMovesOnlyTheReferencePrice() throws IOException {
        assertThat(readOutputAs("bank", "post BANDED --side sell --price 9.95 --quantity 1000"))
                .contains("PRICE_OUT_OF_BAND", "band of 97.0125 to 101.9875");
        assertThat(readOutputAs("bank", "post BANDED --side sell --price 100 --quantity 5000001"))
                .contains("ORDER_VALUE_LIMIT", "value 5000001 (quantity 5000001 at 100 percent)");
        assertThat(readOutputAs("fund", "order BANDED --side buy --price 9.95 --quantity 1000 --request-id 1"))
                .contains("PRICE_OUT_OF_BAND", "band of 97.0125 to 101.9875");
        assertThat(readOutputAs("fund", "order BANDED --side buy --price 100 --quantity 5000001 --request-id 2"))
                .contains("ORDER_VALUE_LIMIT", "value 5000001 (quantity 5000001 at 100 percent)");

        commands.runSuccessfully("instruments load " + writeFile("symbol,reference_price\nBANDED,10\n"));

        assertThat(readOutputAs("bank", "post BANDED --side sell --price 9.95 --quantity 1000"))
                .contains("POSTED");
        assertThat(commands.runSuccessfully("instruments list --json"))
                .contains(
                        "\"reference_price\":10,\"price_band_percent\":2.5,\"max_order_value\":5000000,\"price_type\":\"percent\"");
        assertThat(commands.runSuccessfully("changes")).contains("set reference price", "set risk rules");
    }

    @Test
    void invalidRulesNameTheirColumn() throws IOException {
        commands.assertFails(
                "instruments load " + writeFile("symbol,reference_price\nBANDED,-1\n"),
                "reference_price must be 0 (none) to");
        commands.assertFails(
                "instruments load " + writeFile("symbol,price_type\nBANDED,yield\n"),
                "price_type 'yield' is not unit or percent");
        commands.assertFails("firms limit Nobody --max-daily-value 1", "there is no firm 'Nobody'");
        commands.assertFails("firms limit Acme --max-daily-value -1", "max_daily_value of Acme must be 0 to");
    }

    @Test
    void dailyLimitEndsAFirmsTradingAndItsUseEqualsThePositionsValue() {
        commands.runSuccessfully("firms limit Acme --max-daily-value 1000000");
        readOutputAs("bank", "post LIMITED --side sell --price 99.5 --quantity 90000000");

        // The order waits for the other sites' allowance.
        assertThat(readOutputAs(
                        "fund",
                        "order LIMITED --side buy --price 99.5 --quantity 1000000 --quota-wait-ms 20000 --wait 30"))
                .containsPattern(" FILL +99.5 +1000000 +1000000 +0 ");
        assertThat(readOutputAs("fund", "order LIMITED --side buy --price 99.5 --quantity 6000 --site b"))
                .contains("DAILY_VALUE_LIMIT")
                .doesNotContain(" FILL ");
        assertThat(readOutputAs("auditor", "firms list --json"))
                .contains("\"max_daily_value\":1000000,\"used\":995000,\"remaining\":5000,\"used_a\":995000");
        assertThat(readOutputAs("auditor", "positions --by firm --firm Acme --json"))
                .contains("\"bought_value\":995000");
        assertThat(commands.runSuccessfully("changes")).contains("max_daily_value 1000000");
        assertThat(readOutputAs("auditor", "firms limit Acme --max-daily-value 0"))
                .contains("NOT_PERMITTED");
    }

    @Test
    void commandsStateThatTheLimitOmitsTheFirmsPostings() throws IOException {
        String notice = "does not count or limit the postings of the dealer accounts of Broker";
        commands.runSuccessfully("accounts load " + writeBrokerAccount("broker-trader", "trader"));
        assertThat(commands.runSuccessfully("firms limit Broker --max-daily-value 100"))
                .contains("for the fills of its orders")
                .doesNotContain(notice);
        assertThat(readOutputAs("auditor", "firms list")).doesNotContain(notice);

        assertThat(commands.runSuccessfully("accounts load " + writeBrokerAccount("broker-dealer", "dealer")))
                .contains(notice);
        assertThat(commands.runSuccessfully("firms limit Broker --max-daily-value 200"))
                .contains(notice);
        assertThat(readOutputAs("auditor", "firms list")).contains(notice);

        assertThat(commands.runSuccessfully("firms limit Broker --max-daily-value 0"))
                .doesNotContain(notice);
        assertThat(readOutputAs("auditor", "firms list")).doesNotContain(notice);
    }

    private Path writeBrokerAccount(String name, String role) throws IOException {
        return writeFile("account,role,secret,firm\n%s,%s,%s,Broker\n".formatted(name, role, SECRET));
    }

    private String readOutputAs(String account, String commandLine) {
        ClusterCommands.Result result = commands.runCommand(commandLine + formatLogon(account));
        return result.output() + result.errors();
    }
}
