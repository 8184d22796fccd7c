package dev.mulberry.csv;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpreadsheetArtifactsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Total          | footer
            Grand total: 3 | footer
            3 rows         | footer
            '#N/A'         | error value
            Err:502        | error value
            9.12828E+11    | scientific notation
            9,12828E+11    | scientific notation
            912828000.0    | reformatted number
            1-Mar          | date
            NULL           | missing value
            ACME.          | stray punctuation
            =A1            | formula
            """)
    void describesAnArtifact(String text, String expectedDescription) {
        assertThat(SpreadsheetArtifacts.describeArtifact(text).orElseThrow()).contains(expectedDescription);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UST10Y",
                "912828E12",
                "037833100",
                "US91282CJL63",
                "T 4.25 11/34",
                "BRK.B",
                "BP.",
                "7203.T",
                "SUMO",
                "TOTALENERGIES"
            })
    void acceptsASymbol(String symbol) {
        assertThat(SpreadsheetArtifacts.describeArtifact(symbol)).isEmpty();
    }
}
