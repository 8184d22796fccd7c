package dev.mulberry.fix.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InboundMessageTest {
    @ParameterizedTest
    @CsvSource({
        "55=BOND1|48=BOND1|22=8,BOND1",
        "55=[N/A]|48=91282CJK8|22=1,91282CJK8",
        "55=91282CJK8|48=US91282CJK80|22=4,91282CJK8",
        "55=BZZZZZ4|48=GB00BZZZZZ43|22=4,BZZZZZ4",
        "55=0263494|48=GB0002634946|22=4,0263494",
        "55=A9ZZZ1|48=DE000A9ZZZ14|22=4,A9ZZZ1",
        "55=US91282CJK80|48=91282CJK8|22=1,US91282CJK80"
    })
    void acceptsASecurityIdThatAgreesWithTheSymbol(String fields, String expectedSymbol) throws RequestRefusal {
        assertThat(parseOrder(fields).parseSymbol()).isEqualTo(expectedSymbol);
    }

    @ParameterizedTest
    @ValueSource(strings = {"55=BOND1|48=BOND2", "55=282CJK8|48=US91282CJK80", "55=91282CJK8|48=US91282CJL63|22=4"})
    void refusesASecurityIdThatMayNameAnotherInstrument(String fields) {
        assertThatThrownBy(parseOrder(fields)::parseSymbol).hasMessageContaining("does not match Symbol");
    }

    @Test
    void doesNotTakeTheContentOfADataFieldForFields() {
        List<String> symbols = new ArrayList<>();

        parseOrder("354=14|355=|35=F|55=OTHER|55=BOND1").collectSymbols(symbols);

        assertThat(symbols).containsExactly("BOND1");
    }

    private static InboundMessage parseOrder(String fields) {
        return InboundMessage.parseMessage(FixText.frameBody("35=D|" + fields + "|"), Instant.EPOCH);
    }
}
