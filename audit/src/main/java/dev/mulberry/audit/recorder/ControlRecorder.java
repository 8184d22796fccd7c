package dev.mulberry.audit.recorder;

import static dev.mulberry.audit.record.Controls.ANY_FIRM;

import dev.mulberry.audit.record.Controls;
import dev.mulberry.audit.record.Controls.DailyLimit;
import dev.mulberry.audit.record.Controls.FirmPair;
import dev.mulberry.audit.record.Controls.QuoteLimit;
import dev.mulberry.audit.record.Controls.Restriction;
import dev.mulberry.audit.record.Controls.Restriction.Cause;
import dev.mulberry.audit.record.Controls.RiskLimits;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.recorder.SiteCommands.Change;
import dev.mulberry.client.Administration;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.ControlChange;
import dev.mulberry.client.model.CounterpartyDefinition;
import dev.mulberry.client.model.InstrumentDefinition;
import dev.mulberry.client.model.RiskDefinition;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Secrets;
import dev.mulberry.protocol.Values;
import dev.mulberry.server.config.ClusterConfiguration;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Trades a few instruments with risk rules between firms, while an operator and a dealer change blocks and daily
 * limits. Its sessions are recorded like all others, so the rules of the five guarantees cover them too.
 */
final class ControlRecorder {
    private static final int INSTRUMENT_COUNT = 6;
    private static final double TRADER_REQUESTS_PER_SECOND = 30;
    private static final double DEALER_REQUESTS_PER_SECOND = 4;
    private static final int MIN_FILL_QUANTITY = 5;
    private static final long MAX_ORDER_VALUE = 60_000;
    private static final long REFERENCE_PRICE = Prices.parse("100");
    private static final QuoteLimit QUOTE_LIMIT = new QuoteLimit(40_000, Duration.ofSeconds(5));
    private static final Set<Integer> ALL_SITES = Set.of(0, 1, 2);

    /**
     * Below the firm's demand even with {@link ScheduleCycle}, so that its orders meet the limit throughout the run.
     */
    private static final long LIMIT_INCREMENT = 8_000;

    private static final Duration LIMIT_INTERVAL = Duration.ofSeconds(3);
    private static final long HIGH_LIMIT = 1_000_000_000;

    private interface Task {
        void run() throws InterruptedException;
    }

    private final List<Session> operatorsBySite;
    private final BiFunction<SessionOptions, RequestGenerator, RecordingSession> sessionFactory;
    private final Controls controls;
    private final SplittableRandom random;
    private final Administration administration;
    private final String namePrefix = "firm-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX) + "-";

    /** Has a trader too. */
    private final String dualRoleFirm = namePrefix + "dual-role";

    private final String allowListFirm = namePrefix + "allow-list";
    private final String protectedFirm = namePrefix + "protected";
    private final String blockedFirm = namePrefix + "blocked";
    private final String risingLimitFirm = namePrefix + "rising-limit";
    private final String changingLimitFirm = namePrefix + "changing-limit";
    private final String ampleLimitFirm = namePrefix + "ample-limit";
    private final String unrestrictedFirm = namePrefix + "unrestricted";
    private final List<Instrument> instruments = new ArrayList<>();
    private final List<RecordingSession> traders = new ArrayList<>();
    private final List<RecordingSession> dealers = new ArrayList<>();
    private final List<Future<?>> tasks = new ArrayList<>();
    private @Nullable RecordingSession unrestrictedTrader;

    ControlRecorder(
            List<Session> operatorsBySite,
            BiFunction<SessionOptions, RequestGenerator, RecordingSession> sessionFactory,
            Controls controls,
            SplittableRandom random) {
        this.operatorsBySite = operatorsBySite;
        this.sessionFactory = sessionFactory;
        this.controls = controls;
        this.random = random;
        administration = new Administration(operatorsBySite.getFirst());
    }

    /** Call it before the first fault. {@code client} carries the dealer's commands. */
    void startLoad(MulberryClient client, ClusterConfiguration cluster, ExecutorService executor, Duration duration) {
        IntStream.range(0, INSTRUMENT_COUNT).forEach(this::createInstrument);
        addAccount(AccountRole.DEALER, dualRoleFirm, instruments);
        addAccount(AccountRole.DEALER, allowListFirm, instruments);
        SessionOptions protectedDealer = addAccount(AccountRole.DEALER, protectedFirm, instruments.subList(0, 2));
        List.of("", dualRoleFirm, blockedFirm, blockedFirm, changingLimitFirm, changingLimitFirm)
                .forEach(firm -> addAccount(AccountRole.TRADER, firm, instruments));
        ALL_SITES.forEach(_ -> addAccount(AccountRole.TRADER, risingLimitFirm, instruments));
        ALL_SITES.forEach(_ -> addAccount(AccountRole.TRADER, ampleLimitFirm, instruments));
        addAccount(AccountRole.TRADER, unrestrictedFirm, instruments);
        unrestrictedTrader = traders.getLast();

        List<Session> dealersBySite = IntStream.range(0, Protocol.MAX_SITE_COUNT)
                .mapToObj(site -> client.connect(cluster.getClientAddresses(site), protectedDealer)
                        .join())
                .toList();
        setInitialControls(dealersBySite.getFirst());
        traders.forEach(trader -> trader.startLoad(TRADER_REQUESTS_PER_SECOND, duration));
        dealers.forEach(dealer -> dealer.startLoad(DEALER_REQUESTS_PER_SECOND, duration));
        TradeCycle tradeCycle = new TradeCycle(createCommands(), controls, instruments);
        List<Task> cycles = List.of(
                createDealerBlockCycle(dealersBySite, duration),
                createOperatorBlockCycle(duration),
                createChangingLimitCycle(duration),
                createRisingLimitCycle(duration),
                () -> tradeCycle.runCycles(duration));
        cycles.forEach(cycle -> tasks.add(executor.submit(() -> {
            cycle.run();
            return cycle;
        })));
    }

    void waitForCommands() throws InterruptedException, ExecutionException {
        for (Future<?> task : tasks) {
            task.get();
        }
    }

    /** Removes the risk rules, which forbid a sweep. Call it once every request of the load has been answered. */
    void sweepInstruments(int liveSite) {
        RiskDefinition noRules = new RiskDefinition(0L, 0L, 0L, null);
        new Administration(operatorsBySite.get(liveSite))
                .defineInstruments(instruments.stream()
                        .map(instrument -> new InstrumentDefinition(instrument.symbol(), noRules))
                        .toList())
                .join();
        instruments.forEach(Objects.requireNonNull(unrestrictedTrader)::sweepInstrument);
    }

    void readFinalTrades(List<Integer> liveSites) {
        new TradeCycle(createCommands(), controls, instruments).readFinalTrades(liveSites);
    }

    /** The load's prices are 99 to 99.75, so each band ends exactly on one of them. */
    private void createInstrument(int index) {
        boolean isPercent = index % 3 == 2;
        int minFillQuantity = index == 1 ? MIN_FILL_QUANTITY : 0;
        long bandPercent = Prices.parse(index % 2 == 0 ? "1" : "0.75");
        long maxOrderValue = isPercent ? MAX_ORDER_VALUE / 100 : MAX_ORDER_VALUE;
        String symbol = namePrefix + index;
        RiskDefinition risk = new RiskDefinition(
                REFERENCE_PRICE, bandPercent, maxOrderValue, isPercent ? PriceType.PERCENT : PriceType.UNIT);
        administration
                .defineInstruments(
                        List.of(new InstrumentDefinition(symbol, null, null, null, (long) minFillQuantity, risk)))
                .join();
        Instrument instrument =
                operatorsBySite.getFirst().findInstrument(symbol).join();
        instruments.add(instrument);
        // One percent of the reference price is 1.
        controls.riskLimitsByInstrumentId()
                .put(
                        instrument.id(),
                        new RiskLimits(
                                instrument,
                                REFERENCE_PRICE - bandPercent,
                                REFERENCE_PRICE + bandPercent,
                                maxOrderValue,
                                isPercent,
                                minFillQuantity));
    }

    /** Connects a trader to one site and a dealer to two, taking the sites in turn. */
    private SessionOptions addAccount(AccountRole role, String firm, List<Instrument> tradedInstruments) {
        AccountDefinition account = new AccountDefinition(
                        namePrefix + controls.firmsByAccountId().size(), role, Secrets.generateSecret())
                .withFirm(firm);
        administration.loadAccounts(List.of(account)).join();
        SessionOptions options = IsolatedMarket.createOptions(account);
        RequestGenerator generator = new RequestGenerator(role, tradedInstruments, random.split());
        generator.enableClientReferences();
        boolean isDealer = role == AccountRole.DEALER;
        List<RecordingSession> sessions = isDealer ? dealers : traders;
        for (int index = 0; index < (isDealer ? 2 : 1); index++) {
            RecordingSession session = sessionFactory.apply(options, generator);
            session.connectToSite(sessions.size() % Protocol.MAX_SITE_COUNT).join();
            sessions.add(session);
        }
        controls.firmsByAccountId().put(sessions.getLast().getAccountId(), firm);
        return options;
    }

    private void setInitialControls(Session protectedDealer) {
        List<CounterpartyDefinition> permissions = new ArrayList<>(List.of(
                new CounterpartyDefinition(dualRoleFirm, blockedFirm, false),
                new CounterpartyDefinition(allowListFirm, Protocol.ALL_FIRMS, false)));
        List.of(blockedFirm, risingLimitFirm, changingLimitFirm, ampleLimitFirm, unrestrictedFirm)
                .forEach(firm -> permissions.add(new CounterpartyDefinition(allowListFirm, firm, true)));
        administration.loadCounterparties(permissions).join();
        addPermanentBlock(dualRoleFirm, blockedFirm);
        addPermanentBlock(allowListFirm, dualRoleFirm);
        addPermanentBlock(allowListFirm, "");
        controls.changingPairs()
                .addAll(List.of(new FirmPair(protectedFirm, blockedFirm), new FirmPair(allowListFirm, blockedFirm)));

        createLimitChange(risingLimitFirm, LIMIT_INCREMENT).apply(0).join();
        createLimitChange(changingLimitFirm, HIGH_LIMIT).apply(0).join();
        createLimitChange(ampleLimitFirm, Values.MAX_LIMIT).apply(0).join();
        protectedDealer
                .setQuoteProtection(QUOTE_LIMIT.maxValue(), QUOTE_LIMIT.interval())
                .join();
        controls.quoteLimitsByAccountId().put(protectedDealer.getLogon().accountId(), QUOTE_LIMIT);
    }

    private void addPermanentBlock(String dealerFirm, String clientFirm) {
        controls.restrictions().add(new Restriction(Cause.BLOCK, dealerFirm, clientFirm, ALL_SITES, 0, Long.MAX_VALUE));
    }

    private Task createDealerBlockCycle(List<Session> dealersBySite, Duration duration) {
        RestrictionCycle cycle =
                new RestrictionCycle(createCommands(), controls, Cause.BLOCK, protectedFirm, blockedFirm);
        return () -> cycle.runCycles(
                site -> dealersBySite.get(site).blockCounterparty(blockedFirm).thenApply(ControlChange::pendingSites),
                site -> dealersBySite.get(site).unblockCounterparty(blockedFirm).thenApply(ControlChange::pendingSites),
                duration);
    }

    private Task createOperatorBlockCycle(Duration duration) {
        RestrictionCycle cycle =
                new RestrictionCycle(createCommands(), controls, Cause.BLOCK, allowListFirm, blockedFirm);
        Change block = createPermissionChange(/* allowed= */ false);
        Change unblock = createPermissionChange(/* allowed= */ true);
        return () -> cycle.runCycles(block, unblock, duration);
    }

    /** A limit of 1 is below the value of every fill that this firm could still make. */
    private Task createChangingLimitCycle(Duration duration) {
        RestrictionCycle cycle =
                new RestrictionCycle(createCommands(), controls, Cause.EXHAUSTED_LIMIT, ANY_FIRM, changingLimitFirm);
        Change reduction = createLimitChange(changingLimitFirm, 1);
        Change increase = createLimitChange(changingLimitFirm, HIGH_LIMIT);
        return () -> cycle.runCycles(reduction, increase, duration);
    }

    private Task createRisingLimitCycle(Duration duration) {
        SiteCommands commands = createCommands();
        return () -> {
            long deadlineNanos = System.nanoTime() + duration.toNanos();
            for (long limit = 2 * LIMIT_INCREMENT; System.nanoTime() - deadlineNanos < 0; limit += LIMIT_INCREMENT) {
                Thread.sleep(LIMIT_INTERVAL);
                commands.repeatUntilAnswered(createLimitChange(risingLimitFirm, limit));
            }
        };
    }

    private Change createPermissionChange(boolean allowed) {
        List<CounterpartyDefinition> rows = List.of(new CounterpartyDefinition(allowListFirm, blockedFirm, allowed));
        return SiteCommands.createOperatorChange(operatorsBySite, operator -> operator.loadCounterparties(rows));
    }

    private Change createLimitChange(String firm, long maxValue) {
        return SiteCommands.createOperatorChange(operatorsBySite, operator -> {
            controls.dailyLimits().add(new DailyLimit(firm, maxValue, Observation.readWallNanos()));
            return operator.limitFirm(firm, maxValue);
        });
    }

    private SiteCommands createCommands() {
        return new SiteCommands(operatorsBySite, random.split());
    }
}
