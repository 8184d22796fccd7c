package dev.mulberry.server.warmup;

import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.CounterpartyDefinition;
import dev.mulberry.client.model.InstrumentDefinition;
import dev.mulberry.client.model.RiskDefinition;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The venue controls of the warm-up. Each applies to only some accounts or instruments, and refuses a few requests, so
 * that the compiler sees both outcomes of every check.
 */
final class WarmUpControls {
    static final long REFERENCE_PRICE = Prices.parse("100");
    static final long TICK_SIZE = Prices.parse("0.01");

    private static final long PRICE_BAND_PERCENT = Prices.parse("5");
    private static final long LOT_SIZE = 5;
    private static final int CLIENT_FIRM_COUNT = 20;

    /**
     * Firm N may trade 2^N times this value, so the first firms reach their limits and the next ones refill their
     * shards.
     */
    private static final long MIN_DAILY_VALUE = 20_000;

    private static final long MAX_ORDER_VALUE = 150_000;

    /** Few orders reach it. */
    private static final long LOW_PROTECTION_VALUE = 150_000;

    private static final Duration PROTECTION_INTERVAL = Duration.ofMillis(100);

    private WarmUpControls() {}

    /** Returns the firm of the account at {@code index}, or an empty name for every fifth. */
    static String getFirm(AccountRole role, int index) {
        if (index % 5 == 4) {
            return "";
        }
        return role == AccountRole.DEALER ? "bank-" + index : "fund-" + index % CLIENT_FIRM_COUNT;
    }

    /** Rounds {@code quantity} up to what {@code instrument} accepts. */
    static long roundUpToLot(Instrument instrument, long quantity) {
        return hasLotSize(instrument) ? Math.ceilDiv(quantity, LOT_SIZE) * LOT_SIZE : quantity;
    }

    /** Sends the operator's commands. The accounts must have their firms. */
    static CompletableFuture<?> loadControls(
            Session operator, List<Instrument> instruments, List<AccountDefinition> accounts) {
        Administration administration = new Administration(operator);
        List<String> clientFirms = listFirms(accounts, AccountRole.TRADER);
        List<List<String>> dailyLimits = IntStream.range(1, clientFirms.size())
                .mapToObj(index -> List.of(clientFirms.get(index), Long.toString(MIN_DAILY_VALUE << index)))
                .toList();
        return administration
                .defineInstruments(instruments.stream()
                        .filter(instrument -> instrument.id() % 4 != 1)
                        .map(WarmUpControls::defineInstrument)
                        .toList())
                .thenCompose(_ -> administration.loadCounterparties(
                        defineBlocks(listFirms(accounts, AccountRole.DEALER), clientFirms)))
                .thenCompose(_ -> operator.runOperatorCommand("firms.limit", dailyLimits));
    }

    /** Leaves the first and the last of {@code dealers} unprotected. Only the second has a limit that it reaches. */
    static CompletableFuture<?> protectDealers(List<Session> dealers) {
        return CompletableFuture.allOf(IntStream.range(1, dealers.size() - 1)
                .mapToObj(index -> dealers.get(index)
                        .setQuoteProtection(index == 1 ? LOW_PROTECTION_VALUE : Values.MAX_LIMIT, PROTECTION_INTERVAL))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static boolean hasLotSize(Instrument instrument) {
        return instrument.id() % 8 == 3;
    }

    private static InstrumentDefinition defineInstrument(Instrument instrument) {
        PriceType priceType = instrument.id() % 4 == 2 ? PriceType.UNIT : PriceType.PERCENT;
        return new InstrumentDefinition(
                instrument.symbol(),
                TICK_SIZE,
                hasLotSize(instrument) ? LOT_SIZE : 0,
                null,
                null,
                new RiskDefinition(REFERENCE_PRICE, PRICE_BAND_PERCENT, MAX_ORDER_VALUE, priceType));
    }

    /** The first dealer firm blocks nobody. */
    private static List<CounterpartyDefinition> defineBlocks(List<String> dealerFirms, List<String> clientFirms) {
        List<CounterpartyDefinition> blocks = new ArrayList<>();
        for (int dealer = 1; dealer < dealerFirms.size(); dealer++) {
            for (int client = dealer; client < clientFirms.size(); client += dealerFirms.size()) {
                blocks.add(new CounterpartyDefinition(
                        dealerFirms.get(dealer), clientFirms.get(client), /* allowed= */ false));
            }
        }
        return blocks;
    }

    private static List<String> listFirms(List<AccountDefinition> accounts, AccountRole role) {
        return accounts.stream()
                .filter(account -> account.role() == role && !account.firm().isEmpty())
                .map(AccountDefinition::firm)
                .distinct()
                .toList();
    }
}
