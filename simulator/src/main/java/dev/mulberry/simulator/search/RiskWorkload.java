package dev.mulberry.simulator.search;

import dev.mulberry.engine.allowance.DailyLimit;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Values;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.RiskRulesChecker;
import dev.mulberry.simulator.workload.RandomWorkload;
import dev.mulberry.simulator.workload.ReportWorkload;
import dev.mulberry.simulator.workload.ShortNight;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives the trading firms daily limits that they reach and that the operator keeps changing, and one instrument risk
 * rules.
 */
final class RiskWorkload {
    private static final int SEEDS_PER_RISK_CONTROLS = 3;
    private static final int MAX_LIMIT_IN_ORDERS = 8;
    private static final int MAX_POSTING_LOTS = 150;

    private final Simulation simulation;
    private final RandomWorkload workload;
    private final ReportWorkload reports;
    private final RandomChoices choices;
    private List<String> firmNames = List.of();
    private long limitInOrders;
    private @Nullable RiskRulesChecker rulesChecker;

    RiskWorkload(Simulation simulation, RandomWorkload workload, ReportWorkload reports) {
        this.simulation = simulation;
        this.workload = workload;
        this.reports = reports;
        choices = new RandomChoices(simulation);
    }

    /** Sets the controls in some seeds. A cluster under earlier rules refuses them. */
    void setControls(long seed) {
        if (seed % SEEDS_PER_RISK_CONTROLS != 2
                || simulation.getLiveNodes().stream()
                        .anyMatch(node ->
                                node.getNode().getContext().getSiteState().getSiteRulesVersion()
                                        < DailyLimit.FIRST_RULES_VERSION)) {
            return;
        }
        setRiskRules(simulation.getInstruments().getLast());
        firmNames = simulation.getNode("a1").getNode().getContext().getReferenceData().getAccounts().stream()
                .filter(account ->
                        account.role() == AccountRole.TRADER && !account.firm().isNone())
                .map(account -> account.firm().name())
                .distinct()
                .toList();
        if (firmNames.isEmpty()) {
            return;
        }
        if (choices.getRandom().nextBoolean()) {
            // Its midnight starts a second day. A later schedule moves the time zone west, back to the first.
            ShortNight night = ShortNight.startingIn(
                    simulation.getCluster().getScheduler().getWallNanos(),
                    choices.getRandom().nextInt(2, 6),
                    1,
                    0,
                    false);
            runCommand("schedule.load", night.createSchedule().encodeRows());
        }
        if (choices.getRandom().nextBoolean()) {
            // Otherwise the first limit follows fills, and may meet a fault.
            runCommand("firms.limit", chooseLimits());
        }
        scheduleLimitChange();
    }

    /** Checks and removes the risk rules, which would refuse the orders of the final verification. */
    void endRound() {
        if (rulesChecker != null) {
            rulesChecker.checkEvents(simulation.getCommittedLogs());
            var _ = simulation
                    .getOperator(choices.chooseSiteName())
                    .runCommand(
                            "instruments.define-all",
                            rulesChecker.instrument().symbol(),
                            "",
                            "",
                            "",
                            "",
                            "0",
                            "0",
                            "0");
            rulesChecker = null;
        }
    }

    /** The band excludes the workload's highest price, and the maximum value its largest postings and orders. */
    private void setRiskRules(Instrument instrument) {
        if (simulation.getCommittedLogs().getEvents().stream()
                .anyMatch(committed -> committed.event().getInstrumentId() == instrument.id())) {
            return;
        }
        long price = SimulatedClient.DEFAULT_PRICE;
        long maxValue = Values.computeValue(price, MAX_POSTING_LOTS * workload.getLotSize(), PriceType.PERCENT);
        runCommand(
                "instruments.define-all",
                List.of(List.of(
                        instrument.symbol(),
                        "",
                        "",
                        "",
                        "",
                        Prices.format(price),
                        "0.00000001",
                        Long.toString(maxValue),
                        "percent")));
        reports.recordPriceType(instrument, PriceType.PERCENT);
        rulesChecker = new RiskRulesChecker(
                instrument, price + 1, BigInteger.valueOf(maxValue).multiply(BigInteger.valueOf(100 * Prices.SCALE)));
    }

    private void scheduleLimitChange() {
        simulation
                .getCluster()
                .getScheduler()
                .schedule(Duration.ofMillis(choices.getRandom().nextInt(200, 2500)), () -> {
                    if (workload.isRunning()) {
                        simulation.getOperator(choices.chooseSiteName()).tryCommand("firms.limit", chooseLimits());
                    }
                    scheduleLimitChange();
                });
    }

    /** Raises the limit more than it lowers it, so that the firms go on trading close to it. */
    private List<List<String>> chooseLimits() {
        limitInOrders =
                Math.max(1, limitInOrders + choices.getRandom().nextInt(-MAX_LIMIT_IN_ORDERS / 2, MAX_LIMIT_IN_ORDERS));
        long maxOrderValue =
                Values.computeValue(SimulatedClient.DEFAULT_PRICE, workload.getMaxOrderQuantity(), PriceType.UNIT);
        String limit = Long.toString(Math.min(Values.MAX_LIMIT, limitInOrders * maxOrderValue));
        return firmNames.stream().map(name -> List.of(name, limit)).toList();
    }

    private void runCommand(String command, List<List<String>> rows) {
        simulation.awaitResult(simulation.getOperator("a").runCommand(command, rows));
    }
}
