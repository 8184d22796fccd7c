package dev.mulberry.csv;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CsvTextTest {
    @ParameterizedTest
    @CsvSource(delimiter = '~', quoteCharacter = '`', textBlock = """
            =SUM(1)        ~ '=SUM(1)
            ` =SUM(1)`     ~ `' =SUM(1)`
            \uFF1DSUM(1)   ~ '\uFF1DSUM(1)
            'quoted        ~ ''quoted
            A-17;=SUM(1);x ~ A-17;'=SUM(1);x
            x; @A1;+1      ~ x;' @A1;'+1
            x;"=1"         ~ x;'"=1"
            x;'y           ~ x;''y
            x|-1           ~ x|'-1
            a0-1-7         ~ a0-1-7
            desk 1;book=2  ~ desk 1;book=2
            """)
    void escapesEveryStartOfAFormula(String text, String expectedCell) {
        assertThat(CsvText.escapeFormula(text)).isEqualTo(expectedCell);
    }
}
