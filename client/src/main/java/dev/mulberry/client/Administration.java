package dev.mulberry.client;

import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.CounterpartyDefinition;
import dev.mulberry.client.model.InstrumentDefinition;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.RiskDefinition;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TradingSchedule;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The operator commands that change reference data, over an operator's session. Each is idempotent, and completes with
 * a JSON summary once every reachable node has applied it. Any site accepts them. A large load is sent as several
 * commands, and gives one line of JSON for each.
 */
public final class Administration {
    /** Keeps a command's body within the protocol's limit. */
    private static final int INSTRUMENTS_PER_COMMAND = 60_000;

    private static final int DEFINITIONS_PER_COMMAND = 6_000;
    private static final int ACCOUNTS_PER_COMMAND = 3_500;
    private static final int COUNTERPARTIES_PER_COMMAND = 7_500;

    private final Session session;

    public Administration(Session operatorSession) {
        this.session = operatorSession;
    }

    /** Returns a random id for a close or a disable. */
    public static String generateId() {
        return HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    }

    /** Creates those of {@code symbols} that do not exist yet, in order, and spreads them over the shards. */
    public CompletableFuture<String> loadInstruments(List<String> symbols) {
        return loadInBatches(
                "instruments.load",
                INSTRUMENTS_PER_COMMAND,
                symbols.stream().map(List::of).toList());
    }

    /** Like {@link #loadInstruments}, and sets the rules of new and existing instruments. */
    public CompletableFuture<String> defineInstruments(List<InstrumentDefinition> instruments) {
        if (instruments.stream().noneMatch(InstrumentDefinition::hasRules)) {
            return loadInstruments(
                    instruments.stream().map(InstrumentDefinition::symbol).toList());
        }
        boolean hasNewRules = instruments.stream()
                .anyMatch(instrument -> instrument.minFillQuantity() != null
                        || !instrument.risk().equals(RiskDefinition.UNCHANGED));
        return loadInBatches(
                hasNewRules ? "instruments.define-all" : "instruments.define",
                DEFINITIONS_PER_COMMAND,
                instruments.stream().map(Administration::formatInstrument).toList());
    }

    /** Ends all trading in {@code symbol} for good. Its history stays. Works at a site that is partitioned. */
    public CompletableFuture<String> delistInstrument(String symbol) {
        return session.runOperatorCommand("instruments.delist", symbol);
    }

    /** Creates the accounts that do not exist yet, in order. An existing account keeps its secret. */
    public CompletableFuture<String> loadAccounts(List<AccountDefinition> accounts) {
        return loadAccounts(accounts, Set.of());
    }

    /**
     * Also fails if an account of {@code newNames} exists with another secret, so that success means that its secret
     * works.
     */
    public CompletableFuture<String> loadAccounts(List<AccountDefinition> accounts, Set<String> newNames) {
        return loadInBatches(
                accounts.stream()
                                .anyMatch(account -> account.suspendAfterMillis() != null
                                        || !account.firm().isEmpty())
                        ? "accounts.define"
                        : "accounts.load",
                ACCOUNTS_PER_COMMAND,
                accounts.stream()
                        .map(account -> List.of(
                                account.name(),
                                account.role().name(),
                                account.secret(),
                                formatLimit(account.maxQuantity()),
                                formatLimit(account.maxRequestsPerSecond()),
                                newNames.contains(account.name()) ? "new" : "",
                                formatLimit(account.suspendAfterMillis()),
                                account.firm()))
                        .toList());
    }

    /**
     * Sets the permissions of the listed pairs, and leaves the others and the dealers' own blocks. Works at a site that
     * is partitioned. A dealer firm's row for all firms is sent after its other rows, so no command of a large load
     * allows what the whole load blocks.
     */
    public CompletableFuture<String> loadCounterparties(List<CounterpartyDefinition> permissions) {
        return loadInBatches(
                "counterparties.load",
                COUNTERPARTIES_PER_COMMAND,
                permissions.stream()
                        .sorted(Comparator.comparing(CounterpartyDefinition::dealerFirm)
                                .thenComparing(row -> row.clientFirm().equals(Protocol.ALL_FIRMS)))
                        .map(row -> List.of(row.dealerFirm(), row.clientFirm(), Boolean.toString(row.allowed())))
                        .toList());
    }

    public CompletableFuture<String> rotateSecret(String account, String newSecret) {
        return session.runOperatorCommand("accounts.rotate", account, newSecret);
    }

    /** Sets the limits that are not null; 0 removes a limit. */
    public CompletableFuture<String> limitAccount(
            String account, @Nullable Long maxQuantity, @Nullable Long maxRequestsPerSecond) {
        return limitAccount(account, maxQuantity, maxRequestsPerSecond, null);
    }

    /** Like the other overload, and also sets the suspension timeout of the account's later postings that set none. */
    public CompletableFuture<String> limitAccount(
            String account,
            @Nullable Long maxQuantity,
            @Nullable Long maxRequestsPerSecond,
            @Nullable Long suspendAfterMillis) {
        return session.runOperatorCommand(
                suspendAfterMillis != null ? "accounts.define-limits" : "accounts.limit",
                account,
                formatLimit(maxQuantity),
                formatLimit(maxRequestsPerSecond),
                formatLimit(suspendAfterMillis));
    }

    /**
     * Limits the value that the orders of {@code firm} fill in one day, at all sites together. 0 removes the limit. The
     * fills of its postings are neither counted nor limited.
     */
    public CompletableFuture<String> limitFirm(String firm, long maxDailyValue) {
        return runNewCommand("firms.limit", List.of(List.of(firm, Long.toString(maxDailyValue))));
    }

    /**
     * Cancels everything that {@code account} has, and refuses its further requests. Works at a site that is
     * partitioned.
     */
    public CompletableFuture<String> disableAccount(String account) {
        return disableAccount(account, generateId());
    }

    /** Like {@link #disableAccount(String)}, with an {@code id} as in {@link #closeVenue(boolean, String)}. */
    public CompletableFuture<String> disableAccount(String account, String id) {
        return session.runOperatorCommand("accounts.disable", account, requireId(id));
    }

    public CompletableFuture<String> enableAccount(String account) {
        return session.runOperatorCommand("accounts.enable", account);
    }

    /** Stops fills of {@code symbol}, or of every instrument if it is empty. Works at a site that is partitioned. */
    public CompletableFuture<String> haltTrading(String symbol) {
        return session.runOperatorCommand("halt", symbol);
    }

    /** Halts the venue and expires every waiting order. {@link #resumeTrading} of the empty symbol opens it again. */
    public CompletableFuture<String> closeVenue(boolean cancelPostings) {
        return closeVenue(cancelPostings, generateId());
    }

    /**
     * Like {@link #closeVenue(boolean)}. Closes with equal arguments run once, even on both sides of a partition, and a
     * site that has resumed since refuses them.
     *
     * @param id 1 to 64 ASCII letters, digits and the characters {@code ._:-}, starting with a letter or digit
     */
    public CompletableFuture<String> closeVenue(boolean cancelPostings, String id) {
        return session.runOperatorCommand("close", cancelPostings ? "cancel-postings" : "", requireId(id));
    }

    public CompletableFuture<String> resumeTrading(String symbol) {
        return session.runOperatorCommand("resume", symbol);
    }

    /**
     * Replaces a halt or close of the venue with the pre-open, in which postings are accepted and orders are refused.
     * {@link #resumeTrading} of the empty symbol ends it. Works at a site that is partitioned.
     */
    public CompletableFuture<String> startPreOpen() {
        return runNewCommand("pre-open", List.of());
    }

    /**
     * Replaces the schedule. The venue enters its current phase at once, except that an operator's restriction stays.
     */
    public CompletableFuture<String> loadSchedule(TradingSchedule schedule) {
        return runNewCommand("schedule.load", schedule.encodeRows());
    }

    /**
     * Returns JSON with a {@code summary} of the phase, and the {@code schedule} as the rows of
     * {@link TradingSchedule#decodeRows}.
     */
    public CompletableFuture<String> readSchedule() {
        return runNewCommand("schedule.show", List.of());
    }

    /** Removes the schedule. The venue stays in its current phase. */
    public CompletableFuture<String> clearSchedule() {
        return runNewCommand("schedule.clear", List.of());
    }

    /** A site of release 0.6.0 answers only with the list of its commands. */
    private CompletableFuture<String> runNewCommand(String command, List<List<String>> rows) {
        return session.runOperatorCommand(command, rows).exceptionallyCompose(failure -> {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            return CompletableFuture.failedFuture(
                    cause instanceof MulberryException refusal && refusal.getReason() == Reason.UNKNOWN_COMMAND
                            ? new MulberryException(
                                    Reason.UNSUPPORTED_VERSION,
                                    command
                                            + " needs every node of every site to be upgraded from 0.6.0. Nothing changed;"
                                            + " finish the upgrade first")
                            : failure);
        });
    }

    private CompletableFuture<String> loadInBatches(String command, int batchSize, List<List<String>> rows) {
        CompletableFuture<String> results = CompletableFuture.completedFuture("");
        for (int start = 0; start < rows.size(); start += batchSize) {
            List<List<String>> batch = rows.subList(start, Math.min(rows.size(), start + batchSize));
            results = results.thenCompose(
                    earlier -> session.runOperatorCommand(command, batch).thenApply(json -> earlier + json + "\n"));
        }
        return results;
    }

    /** A site replaces an empty id with a random one, so two sites would run the command twice. */
    private static String requireId(String id) {
        if (id.isEmpty()) {
            throw new IllegalArgumentException("id must not be empty");
        }
        return id;
    }

    private static List<String> formatInstrument(InstrumentDefinition instrument) {
        RiskDefinition risk = instrument.risk();
        return List.of(
                instrument.symbol(),
                formatPrice(instrument.tickSize()),
                formatLimit(instrument.lotSize()),
                formatLimit(instrument.minQuantity()),
                formatLimit(instrument.minFillQuantity()),
                formatPrice(risk.referencePrice()),
                formatPrice(risk.priceBandPercent()),
                formatLimit(risk.maxOrderValue()),
                Objects.toString(risk.priceType(), ""));
    }

    private static String formatPrice(@Nullable Long price) {
        return price == null ? "" : Prices.format(price);
    }

    private static String formatLimit(@Nullable Long limit) {
        return limit == null ? "" : limit.toString();
    }
}
