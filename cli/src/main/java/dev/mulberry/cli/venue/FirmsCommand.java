package dev.mulberry.cli.venue;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.risk.FirmPage;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists firms and sets their limits. */
@Command(
        name = "firms",
        description = "List firms with their use of the daily value limit, or set that limit.",
        subcommands = {FirmsCommand.ListCommand.class, FirmsCommand.LimitCommand.class})
public final class FirmsCommand {
    @Command(
            name = "list",
            description = "List each firm's daily value limit, and what each site has used and has available today.")
    static final class ListCommand extends SessionCommand {
        @Override
        protected int runSession(Session session) {
            FirmPage page = FirmPage.readAllPages(argument ->
                    session.runOperatorCommand("firms.list", argument).join());
            List<String> columns =
                    new ArrayList<>(List.of("firm", "accounts", "date", "max_daily_value", "used", "remaining"));
            page.siteNames().forEach(site -> columns.addAll(List.of("used_" + site, "available_" + site)));
            Table table = new Table(columns.toArray(String[]::new));
            page.firms().forEach(firm -> table.addRow(formatFirm(page, firm)));
            printTable(table);
            List<String> firmsWithDealers = page.firms().stream()
                    .filter(firm -> firm.maxDailyValue() != 0 && firm.dealerCount() > 0)
                    .map(FirmPage.Row::name)
                    .toList();
            if (!firmsWithDealers.isEmpty()) {
                printNote("Note: " + Firm.describeUncountedPostings(firmsWithDealers) + ".");
            }
            for (String site : page.siteNames()) {
                if (page.firms().stream()
                        .anyMatch(firm ->
                                firm.maxDailyValue() != 0 && !firm.usageBySite().containsKey(site))) {
                    printNote("The use of site " + site + " is unknown, and missing from the column used: the site is"
                            + " unreachable or retired, or one of its shards has no leader.");
                } else if (page.firms().stream()
                        .map(firm -> firm.usageBySite().get(site))
                        .anyMatch(usage -> usage != null && usage.replacementDay())) {
                    printNote("Site " + site
                            + " was replaced or restored, and has no share of today's limits. Its earlier fills are"
                            + " missing from the column used. A firm can fill only the sum of the columns available.");
                }
            }
            return ExitCode.OK;
        }

        private static Object[] formatFirm(FirmPage page, FirmPage.Row firm) {
            OptionalLong remaining = firm.computeRemaining(page.siteNames().size());
            List<Object> cells = new ArrayList<>(List.of(
                    firm.name(),
                    firm.accountCount(),
                    page.date(),
                    firm.maxDailyValue(),
                    firm.usageBySite().isEmpty() ? "" : firm.sumUsed(),
                    remaining.isPresent() ? remaining.getAsLong() : ""));
            for (String site : page.siteNames()) {
                FirmPage.SiteUsage usage = firm.usageBySite().get(site);
                cells.addAll(usage == null ? List.of("", "") : List.of(usage.used(), usage.available()));
            }
            return cells.toArray();
        }
    }

    @Command(
            name = "limit",
            description = {
                "Limit the value that a firm's orders fill in one day, at all sites together.",
                "The fills of its dealers' postings are neither counted nor limited; see quote-protection."
            })
    static final class LimitCommand extends ChangeCommand {
        @Parameters(paramLabel = "FIRM", description = "The firm's name, as in the accounts file.")
        private String name = "";

        @Option(
                names = "--max-daily-value",
                required = true,
                paramLabel = "N",
                description =
                        "The sum of the orders' buys and sells, in whole units of the currency. 0 removes the limit.")
        private long maxDailyValue;

        @Override
        CompletableFuture<String> sendChange(Session session) {
            return new Administration(session).limitFirm(name, maxDailyValue);
        }
    }
}
