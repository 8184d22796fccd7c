package dev.mulberry.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvFileTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "lot_size,price\n10,99.875\n",
                "\uFEFFlot_size,price\r\n10,99.875",
                "Lot Size;PRICE\n10,0;99,875\n",
                "price\tnote\tlot-size\n99.875\tx\t10\n",
                "Prices, as exported\n\nlot_size,price,,\n,,,\n 10 , \"99.875\" ,,\n\n",
                "```csv\nlot_size,price\n10,99.875\n```\n",
                "| lot_size | price |\n|---:|:---|\n| 10 | 99.875 |\n",
                " lot_size | price\n----------+-------\n 10 | 99.875\n(1 row)\n",
                "lot_size,price\n10,99.875\nLot Size,Price\n",
                "sep=|\n\"lot_size\"|\"price\"\n\"10\"|\"99.875\"\n"
            })
    void readsSavedVariantsLikeTheCleanFile(String text) throws IOException {
        assertThat(readRows(text.getBytes(StandardCharsets.UTF_8))).containsExactly("10 at 99.875");
    }

    @Test
    void readsAnIntegerInScientificNotationThatHasAllItsDigits() throws IOException {
        assertThat(readRows("lot_size,price\n5.000E+03,1.5\n".getBytes(StandardCharsets.UTF_8)))
                .containsExactly("5000 at 1.5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            , | "1,000"        | 99.875     | 1000 at 99.875
            , | "5,000,000"    | "1,000.25" | 5000000 at 1000.25
            , | "1,000.00"     | 1.000      | 1000 at 1.000
            , | 1E+06          | 2          | 1000000 at 2
            , | 2.5e6          | 2          | 2500000 at 2
            ; | 5.000.000      | 1.000,25   | 5000000 at 1000.25
            ; | 5,000,000      | 99,5       | 5000000 at 99.5
            ; | 5.000.000      | 99,875     | 5000000 at 99.875
            ; | 1.000,00       | 2          | 1000 at 2
            , | 5.0E7          | 98.19999999999999 | 50000000 at 98.2
            , | 1.2345E11      | 0.30000000000000004 | 123450000000 at 0.3
            , | 5.0E+07        | 33.333333333333336 | 50000000 at 33.333333333333336
            , | 5000000.000000 | 2          | 5000000 at 2
            , | 1100000.0000000002 | 2      | 1100000 at 2
            , | "50,00,000"    | 2          | 5000000 at 2
            ; | 1\u2009000     | \u200e2\u200b | 1000 at 2
            ; | 1'000          | 2          | 1000 at 2
            ; | 1\u00a0000     | 2          | 1000 at 2
            ; | 1\u202f000     | 2          | 1000 at 2
            """)
    void readsFormattedNumbers(String separator, String lotSize, String price, String expectedRow) throws IOException {
        String text = "lot_size" + separator + "price\n" + lotSize + separator + price;

        assertThat(readRows(text.getBytes(StandardCharsets.UTF_8))).containsExactly(expectedRow);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', quoteCharacter = '`', textBlock = """
            ;  ~ 1.480     ~ 1.492,35   ~ 1   ~ 1480
            ;  ~ 1.480     ~ 99.5       ~ 1   ~ 1.480
            ;  ~ 1.480     ~ 2          ~ 0.5 ~ 1.480
            ;  ~ 1,480     ~ 1,492.35   ~ 1   ~ 1480
            ;  ~ 1,480     ~ 2          ~ 1   ~ 1.480
            ,  ~ "1.480"   ~ "1.492,35" ~ 1   ~ 1480
            ,  ~ "1,480"   ~ "1,492.35" ~ 1   ~ 1480
            ,  ~ "1,480"   ~ "99,5"     ~ 1   ~ 1.480
            ,  ~ 1.480     ~ 2.350      ~ 1   ~ 1.480
            |  ~ 1.480     ~ 2.000.000  ~ 1   ~ 1480
            ;  ~ 1.480     ~ 2.350      ~ 1   ~ ambiguous
            ;  ~ 1.480     ~ 99,5       ~ 1   ~ ambiguous
            ;  ~ 1,480     ~ 99.5       ~ 1   ~ ambiguous
            ;  ~ 1.480     ~ 1.492,35   ~ 0.5 ~ ambiguous
            |  ~ 1.480     ~ 2          ~ 2,5% ~ ambiguous
            ,  ~ 1.480     ~ 2          ~ 5.000.000 ~ ambiguous
            ;  ~ 1,480     ~ 2          ~ 5,000,000 ~ ambiguous
            """)
    void otherNumbersOfTheFileDecideAnAmbiguousMark(
            String separator, String price, String laterPrice, String laterNote, String expectedPrice)
            throws IOException {
        byte[] content = ("lot_size~price~note\n7~" + price + "\n7~" + laterPrice + "~" + laterNote)
                .replace("~", separator)
                .getBytes(StandardCharsets.UTF_8);

        if (expectedPrice.equals("ambiguous")) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> readRows(content))
                    .withMessageContainingAll("line 2: price '" + price + "' is ambiguous", price + "0 or 1480");
        } else {
            assertThat(readRows(content)).startsWith("7 at " + expectedPrice);
        }
    }

    @Test
    void namesTheEncodingUnlessOnlyAnIgnoredColumnIsNotUtf8() throws IOException {
        Path file = Files.writeString(
                directory.resolve("ansi.csv"), "symbol,issuer\nX,Z\u00fcrich", StandardCharsets.ISO_8859_1);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> CsvFile.readRows(file, List.of("symbol"), List.of("issuer"), _ -> {}))
                .withMessageContainingAll("line 2: issuer", "not valid UTF-8");
        assertThat(CsvFile.readRows(file, List.of("symbol"), List.of(), List.of("issuer"), _ -> {}))
                .isEmpty();
    }

    @Test
    void refusesAnUnclosedQuoteThatWouldHideTheLaterRows() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readRows("lot_size,price,note\n1,2,\"open\n3,4,\n".getBytes(StandardCharsets.UTF_8)))
                .withMessageContainingAll("quote", "line 2");
    }

    @Test
    void readsUtf16WithAByteOrderMark() throws IOException {
        assertThat(readRows("lot_size\tprice\n10\t1.5\n".getBytes(StandardCharsets.UTF_16)))
                .containsExactly("10 at 1.5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            lot_size,cost        | 1,2        | missing: price
            lot_size,price,Max Qty | 1,2,3    | line 1: unknown column 'max_qty'; the columns are lot_size, price, note
            lot_size,price,      | 1,2,3      | line 2: field 3 has a value, but its column has no name
            lot_size,price,price | 1,2,3      | more than one column named price
            lot_size,price       | 1.000,2    | line 2: lot_size '1.000' is ambiguous
            lot_size,price       | 1,"99,875" | line 2: price '99,875' is ambiguous
            lot_size,price       | 1.2E+11,2  | is rounded or fractional
            lot_size,price       | 1.23E+06,2 | line 2: lot_size '1.23E+06' is rounded or fractional; format the column
            lot_size,price       | 1.00E+06,2 | is rounded or fractional
            lot_size,price       | 1E+15,2    | is rounded or fractional
            lot_size,price       | 1.5E+00,2  | is rounded or fractional
            lot_size;price       | 1,000;2    | line 2: lot_size '1,000' is ambiguous
            lot_size,price       | "1,000","99,5" | write the integer without it, such as 1000
            lot_size,price       | "1,00,0",2 | lot_size '1,00,0' is not a 64-bit integer
            lot_size,price       | "1,000.50",2 | is not a 64-bit integer
            lot_size,price       | "1,000.000,000",2 | is not a 64-bit integer
            lot_size,price       | "9,999,999,999,999,999,999",2 | is not a 64-bit integer
            lot_size,price       | 1\b2,2     | 1<control character>2
            lot_size,price       | 1,99,875   | line 2: the row has 3 fields
            lot_size,price       | 1,000      | line 2: '1,000' may be one number or two fields
            lot_size,price       | 1,250,     | line 2: '1,250' may be one number or two fields
            10,99.5              | lot_size,price | line 1: this row reads as data, but is above the header in line 2
            lot_size,price       | 1          | line 2: price is empty
            """)
    void namesTheCauseOfAnError(String header, String row, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readRows((header + "\n" + row).getBytes(StandardCharsets.UTF_8)))
                .withMessageContaining(expectedMessage);
    }

    @Test
    void refusesADataRowAboveTheHeaderWhoseSecondValueIsIgnored() throws IOException {
        Path file = Files.writeString(directory.resolve("sorted.csv"), "EE,one\nsymbol,note\nTT,two\n");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> CsvFile.readRows(file, List.of("symbol"), List.of(), List.of("note"), _ -> {}))
                .withMessageContaining("line 1: this row reads as data");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "AAPL\nGILT5Y\nsymbol\nUST10Y",
                "AAPL\nsymbol\nUST10Y",
                "AAPL,\nsymbol,note\nUST10Y,x",
                "Apple\nSymbol\nTesla",
                "bund\nsymbol\nust10y"
            })
    void refusesARowOfOneValueAboveTheHeader(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readSymbols(text))
                .withMessageContaining("line 1: this row reads as data");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"Instruments\nTable 1,\n", "sep=,\n", "BONDS\n\n", "BONDS,\nQ1 2027,\n,\n", "BONDS\n=====\n"})
    void skipsATitleThatIsAValidValue(String title) throws IOException {
        assertThat(readSymbols(title + "symbol,note\nUST10Y,benchmark")).containsExactly("UST10Y");
    }

    @Test
    void skipsASeparatorHintAboveLowerCaseValues() throws IOException {
        assertThat(readSymbols("sep=,\nsymbol,note\nbund,x")).containsExactly("bund");
    }

    private List<String> readSymbols(String text) throws IOException {
        List<String> symbols = new ArrayList<>();
        Path file = Files.writeString(directory.resolve("symbols.csv"), text);
        CsvFile.readRows(file, List.of("symbol"), List.of("note"), row -> symbols.add(row.getRequiredText("symbol")));
        return symbols;
    }

    private List<String> readRows(byte[] content) throws IOException {
        List<String> rows = new ArrayList<>();
        CsvFile.readRows(
                Files.write(directory.resolve("input.csv"), content),
                List.of("lot_size", "price"),
                List.of("note"),
                row -> rows.add(row.getLong("lot_size") + " at " + row.getDecimal("price")));
        return rows;
    }
}
