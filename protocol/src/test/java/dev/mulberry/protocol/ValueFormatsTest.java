package dev.mulberry.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValueFormatsTest {
    @ParameterizedTest
    @CsvSource({"99.875,9987500000", "100,10000000000", "0.00390625,390625", "92233720368.54775807,9223372036854775807"
    })
    void pricesRoundTripExactly(String text, long scaledPrice) {
        assertThat(Prices.parse(text)).isEqualTo(scaledPrice);
        assertThat(Prices.format(scaledPrice)).isEqualTo(text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "abc", "99,5", "0.000000001", "92233720368.54775808", "1e999999999", "1e-999999999"})
    void pricesAreRefusedRatherThanRounded(String text) {
        assertThatThrownBy(() -> Prices.parse(text))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("price");
    }

    @Test
    void aReplacementSiteFollowsTheIndexesThatItsPredecessorLost() {
        long position = LogPosition.pack(1, 91);

        assertThat(position).isGreaterThan(LogPosition.pack(0, 100));
        assertThat(LogPosition.getIncarnation(position)).isEqualTo(1);
        assertThat(LogPosition.getIndex(position)).isEqualTo(91);
    }

    @Test
    void commandRowsKeepEmptyArguments() {
        List<List<String>> rows = List.of(List.of("dealer-1", "", "5", ""), List.of(""), List.of("é ,\""));

        assertThat(CommandBody.decodeRows(CommandBody.encodeRows(rows))).isEqualTo(rows);
    }

    @Test
    void anArgumentCannotAddARow() {
        assertThatThrownBy(() -> CommandBody.encodeRows(List.of(List.of("a", "b\nc"))))
                .hasMessage("argument 2 of row 1 contains a control character");
    }
}
