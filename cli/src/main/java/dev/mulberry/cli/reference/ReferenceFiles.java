package dev.mulberry.cli.reference;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.InstrumentDefinition;
import dev.mulberry.csv.CsvFile;
import dev.mulberry.csv.CsvRow;
import dev.mulberry.csv.SpreadsheetArtifacts;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.FirmNames;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Secrets;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The CSV files of instruments and accounts. A file is checked in full, with line numbers, before any of it is sent.
 */
public final class ReferenceFiles {
    private static final String SYMBOL = "symbol";
    private static final List<String> SYMBOL_ALIASES = List.of("isin", "cusip");
    private static final String TICK_SIZE = "tick_size";
    private static final String LOT_SIZE = "lot_size";
    private static final String MIN_QUANTITY = "min_quantity";
    private static final String MIN_FILL_QUANTITY = "min_fill_quantity";
    private static final String ACCOUNT = "account";
    private static final String ROLE = "role";
    private static final String SECRET = "secret";
    private static final String MAX_QUANTITY = "max_quantity";
    private static final String MAX_RATE = "max_requests_per_second";
    private static final String SUSPEND_AFTER = "suspend_after_ms";
    private static final String FIRM = "firm";

    public static final List<String> RULE_COLUMNS = Stream.concat(
                    Stream.of(TICK_SIZE, LOT_SIZE, MIN_QUANTITY, MIN_FILL_QUANTITY), RiskColumns.NAMES.stream())
            .toList();

    private ReferenceFiles() {}

    /**
     * An instrument is permanent, so a symbol that is probably a mistake is an error unless {@code acceptedSymbols}
     * lists it.
     *
     * @param existingSymbols the symbols that the venue has
     */
    public static List<InstrumentDefinition> readInstruments(
            Path file,
            List<String> ignoredColumns,
            Set<String> existingSymbols,
            Set<String> acceptedSymbols,
            Consumer<String> noteOutput)
            throws IOException {
        Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        existingSymbols.forEach(symbol -> spellings.put(symbol, symbol));
        Map<String, InstrumentDefinition> instrumentsBySymbol = new LinkedHashMap<>();
        String symbolColumn = CsvFile.resolveColumn(file, SYMBOL, SYMBOL_ALIASES, ignoredColumns);
        IdentifierCheck identifiers =
                new IdentifierCheck(List.of(existingSymbols, listSymbols(file, symbolColumn)), symbolColumn);
        List<String> notes = CsvFile.readRows(file, List.of(symbolColumn), RULE_COLUMNS, ignoredColumns, row -> {
            String symbol = row.getRequiredText(symbolColumn);
            if (!Instrument.isValidSymbol(symbol)) {
                throw new IllegalArgumentException(Instrument.describeInvalidSymbol(symbol));
            }
            if (!existingSymbols.contains(symbol) && !acceptedSymbols.contains(symbol)) {
                requirePlausibleSymbol(symbol, spellings.computeIfAbsent(symbol, _ -> symbol), identifiers);
            }
            InstrumentDefinition instrument = new InstrumentDefinition(
                    symbol,
                    row.hasValue(TICK_SIZE) ? TickSizes.parseTickSize(row, TICK_SIZE) : null,
                    parseLimit(row, LOT_SIZE, Integer.MAX_VALUE),
                    parseLimit(row, MIN_QUANTITY, EngineSettings.MAX_QUANTITY),
                    parseLimit(row, MIN_FILL_QUANTITY, Integer.MAX_VALUE),
                    RiskColumns.parseRules(row));
            if (!instrument.equals(instrumentsBySymbol.computeIfAbsent(symbol, _ -> instrument))) {
                throw new IllegalArgumentException("symbol " + symbol + " is listed twice, with different rules");
            }
        });
        notes.forEach(noteOutput);
        return requireRows(file, List.copyOf(instrumentsBySymbol.values()));
    }

    /** Returns the secret that {@code file} lists for {@code account}, whatever else the file holds. */
    public static Optional<String> findSecret(Path file, String account) throws IOException {
        List<String> secrets = new ArrayList<>();
        CsvFile.scanRows(file, List.of(ACCOUNT), row -> {
            if (row.getText(ACCOUNT).equals(account) && row.hasValue(SECRET)) {
                secrets.add(row.getText(SECRET));
            }
            return secrets.isEmpty();
        });
        return secrets.stream().findFirst();
    }

    /**
     * Returns the accounts, with one spelling of each firm. The venue checks firms too, but only within each command of
     * a large file, and not in a dry run.
     *
     * @param existingFirms the firm of each account that the venue has, by the account's name
     */
    public static List<AccountDefinition> readAccounts(
            Path file, List<String> ignoredColumns, Map<String, String> existingFirms, Consumer<String> noteOutput)
            throws IOException {
        FirmNames firmNames = new FirmNames();
        existingFirms.values().stream()
                .distinct()
                .filter(firm -> !firm.isEmpty())
                .forEach(firmNames::addName);
        Map<String, AccountDefinition> accountsByName = new LinkedHashMap<>();
        List<String> notes = CsvFile.readRows(
                file,
                List.of(ACCOUNT, ROLE),
                List.of(SECRET, MAX_QUANTITY, MAX_RATE, SUSPEND_AFTER, FIRM),
                ignoredColumns,
                row -> {
                    AccountDefinition account = parseAccount(row.withRedactedErrors(), existingFirms, firmNames);
                    if (accountsByName.put(account.name(), account) != null) {
                        throw new IllegalArgumentException("account " + account.name() + " is listed twice");
                    }
                });
        notes.forEach(noteOutput);
        return requireRows(file, List.copyOf(accountsByName.values()));
    }

    public static String formatAccounts(List<AccountDefinition> accounts) throws IOException {
        StringWriter text = new StringWriter();
        try (CsvWriter writer =
                CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(text)) {
            writer.writeRecord(ACCOUNT, ROLE, SECRET, MAX_QUANTITY, MAX_RATE, SUSPEND_AFTER, FIRM);
            for (AccountDefinition account : accounts) {
                writer.writeRecord(
                        account.name(),
                        account.role().name().toLowerCase(Locale.ROOT),
                        account.secret(),
                        Objects.toString(account.maxQuantity(), ""),
                        Objects.toString(account.maxRequestsPerSecond(), ""),
                        Objects.toString(account.suspendAfterMillis(), ""),
                        account.firm());
            }
        }
        return text.toString();
    }

    private static Set<String> listSymbols(Path file, String symbolColumn) throws IOException {
        Set<String> symbols = new HashSet<>();
        CsvFile.scanRows(file, List.of(symbolColumn), row -> {
            symbols.add(row.getText(symbolColumn));
            return true;
        });
        return symbols;
    }

    private static void requirePlausibleSymbol(String symbol, String firstSpelling, IdentifierCheck identifiers) {
        Optional<String> problem = symbol.equals(firstSpelling)
                ? SpreadsheetArtifacts.describeArtifact(symbol)
                        .map(artifact -> "looks like " + artifact)
                        .or(() -> identifiers.describeDamage(symbol))
                : Optional.of("differs from '" + firstSpelling + "' only in letter case");
        if (problem.isPresent()) {
            throw new IllegalArgumentException("symbol '" + symbol + "' " + problem.get()
                    + "; correct the file, or name the symbol with --accept-symbol");
        }
    }

    private static AccountDefinition parseAccount(CsvRow row, Map<String, String> existingFirms, FirmNames firmNames) {
        AccountRole role = row.getChoice(ROLE, AccountRoles.ALL);
        String name = row.getRequiredText(ACCOUNT);
        if (!Account.NAME.matcher(name).matches()) {
            // The field may include the secret.
            throw new IllegalArgumentException("account name does not match " + Account.NAME);
        }
        String secret = row.hasValue(SECRET) ? Secrets.requireValidSecret(row.getText(SECRET)) : "";
        return new AccountDefinition(
                name,
                role,
                secret,
                parseLimit(row, MAX_QUANTITY, Long.MAX_VALUE),
                parseLimit(row, MAX_RATE, Integer.MAX_VALUE),
                parseLimit(row, SUSPEND_AFTER, Integer.MAX_VALUE),
                row.hasValue(FIRM)
                        ? parseFirm(row.getText(FIRM), role, existingFirms.getOrDefault(name, ""), firmNames)
                        : "");
    }

    private static String parseFirm(String spelling, AccountRole role, String currentFirm, FirmNames firmNames) {
        if (AccountRoles.readsAllAccounts(role)) {
            throw new IllegalArgumentException(
                    "an operator or viewer reads the data of every firm, so its firm must be empty");
        }
        Optional<String> artifact = SpreadsheetArtifacts.describeOptionalNameArtifact(spelling);
        if (artifact.isPresent() && firmNames.findName(spelling) == null) {
            // The field may be a secret.
            throw new IllegalArgumentException("firm looks like " + artifact.get()
                    + ", and would join its accounts for good; leave the cell empty, or write the firm's full name");
        }
        String firm = firmNames.resolveName(spelling, currentFirm);
        if (!currentFirm.isEmpty() && !firm.equals(currentFirm)) {
            throw new IllegalArgumentException("the account has the firm '" + currentFirm
                    + "', which cannot change to '" + firm + "'; disable the account and create another");
        }
        firmNames.addName(firm);
        return firm;
    }

    static @Nullable Long parseLimit(CsvRow row, String column, long maxValue) {
        if (!row.hasValue(column)) {
            return null;
        }
        long limit = row.getLong(column);
        if (limit < 0 || limit > maxValue) {
            throw new IllegalArgumentException(column + " must be 0 (no limit) to " + maxValue + ": " + limit);
        }
        return limit;
    }

    static <T> List<T> requireRows(Path file, List<T> rows) {
        if (rows.isEmpty()) {
            throw new IllegalArgumentException(file + " has no rows below its header");
        }
        return rows;
    }
}
