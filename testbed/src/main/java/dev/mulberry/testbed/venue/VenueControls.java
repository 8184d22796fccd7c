package dev.mulberry.testbed.venue;

import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.CounterpartyDefinition;
import dev.mulberry.client.model.InstrumentDefinition;
import dev.mulberry.client.model.RiskDefinition;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Values;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.market.Relationships;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Schedule;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The controls of {@code bench --venue-controls}. Every request is checked against them, and only the
 * {@link Relationships} have an effect, so a run shows their cost.
 */
final class VenueControls {

    /** A run is only a small part of a firm's trading day. */
    private static final int RUNS_PER_DAILY_LIMIT = 50;

    private final Schedule schedule;
    private final List<AccountDefinition> accounts;
    private final long[] highestPrices;

    /** {@code firmlessAccounts} are those of the schedule, in its order. */
    VenueControls(Schedule schedule, List<AccountDefinition> firmlessAccounts) {
        this.schedule = schedule;
        accounts = IntStream.range(0, firmlessAccounts.size())
                .mapToObj(index -> assignFirm(firmlessAccounts.get(index), index))
                .toList();
        highestPrices = new long[schedule.symbols().size()];
        RequestTable requests = schedule.requests();
        for (int index = 0; index < requests.getCount(); index++) {
            int instrument = requests.getInstrument(index);
            if (instrument >= 0) {
                highestPrices[instrument] = Math.max(highestPrices[instrument], requests.getPrice(index));
            }
        }
    }

    List<AccountDefinition> getAccounts() {
        return accounts;
    }

    List<InstrumentDefinition> defineInstruments() {
        return IntStream.range(0, highestPrices.length)
                .mapToObj(instrument -> new InstrumentDefinition(
                        schedule.symbols().get(instrument),
                        new RiskDefinition(
                                highestPrices[instrument], 100 * Prices.SCALE, Values.MAX_LIMIT, PriceType.PERCENT)))
                .toList();
    }

    /** Returns the rows of the command {@code firms.limit}. */
    List<List<String>> defineDailyLimits() {
        double[] valuesByAccount = new double[accounts.size()];
        RequestTable requests = schedule.requests();
        for (int index = 0; index < requests.getCount(); index++) {
            if (requests.getAction(index) == Action.ORDER) {
                valuesByAccount[requests.getAccount(index)] += (double) Values.computeValue(
                        highestPrices[requests.getInstrument(index)], requests.getQuantity(index), PriceType.PERCENT);
            }
        }
        Map<String, Double> valuesByFirm = new TreeMap<>();
        IntStream.range(0, accounts.size())
                .filter(account ->
                        valuesByAccount[account] > 0 && accounts.get(account).role() == AccountRole.TRADER)
                .forEach(account ->
                        valuesByFirm.merge(accounts.get(account).firm(), valuesByAccount[account], Double::sum));
        return valuesByFirm.entrySet().stream()
                .map(entry -> List.of(entry.getKey(), Long.toString(Math.min(Values.MAX_LIMIT, (long)
                        (RUNS_PER_DAILY_LIMIT * entry.getValue())))))
                .toList();
    }

    List<CounterpartyDefinition> defineBlocks() {
        int[] traders = streamAccounts(AccountRole.TRADER).toArray();
        return streamAccounts(AccountRole.DEALER)
                .boxed()
                .flatMap(dealer -> IntStream.of(traders)
                        .filter(trader -> Relationships.SOME_BLOCKED.isBlocked(dealer, trader))
                        .mapToObj(trader -> new CounterpartyDefinition(
                                accounts.get(dealer).firm(),
                                accounts.get(trader).firm(),
                                /* allowed= */ false)))
                .distinct()
                .toList();
    }

    List<AccountDefinition> listDealers() {
        return streamAccounts(AccountRole.DEALER).mapToObj(accounts::get).toList();
    }

    private IntStream streamAccounts(AccountRole role) {
        return IntStream.range(0, accounts.size())
                .filter(index -> accounts.get(index).role() == role);
    }

    private static AccountDefinition assignFirm(AccountDefinition account, int index) {
        return account.withFirm(
                account.role() == AccountRole.DEALER ? "bank-" + index : "fund-" + Relationships.getClientFirm(index));
    }
}
