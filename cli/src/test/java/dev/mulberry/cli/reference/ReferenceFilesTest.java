package dev.mulberry.cli.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.InstrumentDefinition;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceFilesTest {
    private static final String CUSIPS = "037833100 912828U81 594918104 17275R102 38259P508";

    @TempDir
    private Path instrumentDirectory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            37833100                               | CUSIP 037833100
            912828u81                              | CUSIP 912828U81
            594918104 17275R102 38259P509          | other CUSIPs
            594918104 17275R102 3825P508           | other CUSIPs
            US0378331005 US5949181045 US0378331006 | other ISINs
            594918104 17275R102 1055128            | CUSIP 001055128
            B0YBKJ7 263494                         | SEDOL 0263494
            """)
    void damagedIdentifierIsRefused(String symbols, String expectedCause) {
        assertThatThrownBy(() -> readSymbols(symbols, Set.of(), Set.of()))
                .hasMessageContainingAll(expectedCause, "--accept-symbol");
    }

    @ParameterizedTest
    @CsvSource({"ISIN, US0378331005", "Cusip, 037833100"})
    void identifierColumnIsTheSymbolColumn(String column, String symbol) throws IOException {
        assertThat(readInstruments(column + ",lot_size\n" + symbol + ",\"1,000\"", Set.of(), Set.of()))
                .containsExactly(new InstrumentDefinition(symbol, null, 1000L, null));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CUSIP       | 37833100               | line 2: symbol '37833100' looks like the CUSIP 037833100
            ISIN        | US0378331006           | line 2: symbol 'US0378331006' is not a valid ISIN
            ISIN        | 037833100              | is not a valid ISIN
            ISIN,CUSIP  | US0378331005,037833100 | each could be the symbol
            symbol,ISIN | AAPL,US0378331005      | unknown column 'isin'
            """)
    void identifierColumnIsRefusedIfDamagedOrAmbiguous(String header, String row, String expectedMessage) {
        assertThatThrownBy(() -> readInstruments(header + "\n" + row, Set.of(), Set.of()))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void ignoringOneIdentifierColumnSelectsTheOther() throws IOException {
        Path file = Files.writeString(instrumentDirectory.resolve("bonds.csv"), "ISIN;CUSIP\nUS0378331005;037833100");

        assertThat(ReferenceFiles.readInstruments(file, List.of("ISIN"), Set.of(), Set.of(), _ -> {}))
                .extracting(InstrumentDefinition::symbol)
                .containsExactly("037833100");
    }

    @Test
    void identifierIsJudgedByTheSymbolsThatTheVenueHas() throws IOException {
        assertThat(readSymbols("38259P509", Set.of(), Set.of())).hasSize(1);
        assertThatThrownBy(() -> readSymbols("38259P509", Set.of(CUSIPS.split(" ")), Set.of()))
                .hasMessageContaining("other CUSIPs");
        assertThat(readSymbols("38259P509", Set.of(CUSIPS.split(" ")), Set.of("38259P509")))
                .hasSize(1);
    }

    @Test
    void sedolThatResemblesADamagedCusipLoadsBesideOtherSedols() throws IOException {
        assertThat(readSymbols("1055128", Set.of("B0YBKJ7", "0263494"), Set.of()))
                .hasSize(1);
    }

    @Test
    void fileOfGeneratedSecretsKeepsEveryLimit() throws IOException {
        List<AccountDefinition> accounts = List.of(
                new AccountDefinition("bank-1", AccountRole.DEALER, Secrets.generateSecret(), 5000L, 20L, 1500L));
        Path file =
                Files.writeString(instrumentDirectory.resolve("secrets.csv"), ReferenceFiles.formatAccounts(accounts));

        assertThat(ReferenceFiles.readAccounts(file, List.of(), Map.of(), _ -> {}))
                .isEqualTo(accounts);
    }

    @Test
    void tickersBesideIdentifiersAndSerialNumbersLoad() throws IOException {
        String serialNumbers =
                IntStream.range(100_000, 101_000).mapToObj(Integer::toString).collect(Collectors.joining(" "));

        assertThat(readSymbols(CUSIPS + " UST10Y BUND-30 US0378331005 0263494", Set.of(), Set.of()))
                .hasSize(9);
        assertThat(readSymbols(serialNumbers, Set.of(), Set.of())).hasSize(1000);
    }

    @ParameterizedTest
    @CsvSource({
        "1/256, 390625",
        "0.00390625, 390625",
        "3.90625E-03, 390625",
        "0.005, 500000",
        "3/100, 3000000",
        "2.5, 250000000",
        "0, 0"
    })
    void exactTickSizeLoads(String text, long expectedTickSize) throws IOException {
        assertThat(readInstruments("symbol,tick_size\nX," + text, Set.of(), Set.of())
                        .getFirst()
                        .tickSize())
                .isEqualTo(expectedTickSize);
    }

    @ParameterizedTest
    @CsvSource({
        "0.003906, rounded",
        "3.91E-03, rounded",
        "0.03, rounded",
        "0.016, rounded",
        "1/512, 8 decimals",
        "1/3, 8 decimals"
    })
    void inexactTickSizeIsRefused(String text, String expectedCause) {
        assertThatThrownBy(() -> readInstruments("symbol,tick_size\nX," + text, Set.of(), Set.of()))
                .hasMessageContainingAll("line 2", text, expectedCause);
    }

    @Test
    void errorForARowWithAnotherSeparatorOmitsItsSecret(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("accounts.csv"), "account,role,secret\na-2;trader;password1\n");

        assertThatThrownBy(() -> ReferenceFiles.readAccounts(file, List.of(), Map.of(), _ -> {}))
                .hasMessageContainingAll("line 2", "role")
                .hasMessageNotContaining("password1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            account,role,secret              | a-2,password1        | role
            account,role,secret              | a-2,trader;password1 | role
            account,role,max_quantity,secret | a-2,trader,password1 | max_quantity
            role,account,secret              | trader,a-2;password1 | account
            """)
    void errorForARowWithAMissingFieldOmitsItsSecret(String header, String row, String column, @TempDir Path directory)
            throws IOException {
        Path file = Files.writeString(directory.resolve("accounts.csv"), header + "\n" + row + "\n");

        assertThatThrownBy(() -> ReferenceFiles.readAccounts(file, List.of(), Map.of(), _ -> {}))
                .hasMessageContaining("line 2: " + column + " ")
                .hasMessageNotContaining("password1")
                .rootCause()
                .hasMessageNotContaining("password1");
    }

    @ParameterizedTest
    @CsvSource({"101-08+, 101.265625", "98.19999999999999, 98.2", "99.3333333333, 99.33333333"})
    void referencePriceMayBeInThirtySecondsOrComputed(String text, String expectedPrice) throws IOException {
        assertThat(readInstruments("symbol,reference_price\nX," + text, Set.of(), Set.of()))
                .isEqualTo(readInstruments("symbol,reference_price\nX," + expectedPrice, Set.of(), Set.of()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"N/A", "NA", "n.a.", "#N/A", "NULL", "None", "nan", "-", "0", "(blank)", "TBD", "Unknown"})
    void placeholderCreatesNoFirm(String text) {
        assertThatThrownBy(() -> readFirms(Map.of(), "Acme", text))
                .hasMessageContainingAll("line 3: firm looks like", "leave the cell empty");
    }

    @Test
    void firmsKeepTheirStoredOrFirstSpelling() throws IOException {
        assertThat(readFirms(
                        Map.of("a0", "N/A", "other", "Cre\u0301dit"),
                        "N/A",
                        "Cr\u00e9dit",
                        "O'Neil",
                        "O\u2019Neil",
                        "Total SA",
                        "Acme Inc.",
                        "3i"))
                .containsExactly("N/A", "Cre\u0301dit", "O'Neil", "O'Neil", "Total SA", "Acme Inc.", "3i");
    }

    private List<String> readFirms(Map<String, String> existingFirms, String... cells) throws IOException {
        String rows = IntStream.range(0, cells.length)
                .mapToObj(index -> "a" + index + ",trader," + cells[index] + "\n")
                .collect(Collectors.joining());
        Path file = Files.writeString(instrumentDirectory.resolve("accounts.csv"), "account,role,firm\n" + rows);
        return ReferenceFiles.readAccounts(file, List.of(), existingFirms, _ -> {}).stream()
                .map(AccountDefinition::firm)
                .toList();
    }

    private List<InstrumentDefinition> readSymbols(
            String symbols, Set<String> existingSymbols, Set<String> acceptedSymbols) throws IOException {
        return readInstruments("symbol\n" + symbols.replace(' ', '\n'), existingSymbols, acceptedSymbols);
    }

    private List<InstrumentDefinition> readInstruments(
            String text, Set<String> existingSymbols, Set<String> acceptedSymbols) throws IOException {
        Path file = Files.writeString(instrumentDirectory.resolve("instruments.csv"), text);
        return ReferenceFiles.readInstruments(file, List.of(), existingSymbols, acceptedSymbols, _ -> {});
    }
}
