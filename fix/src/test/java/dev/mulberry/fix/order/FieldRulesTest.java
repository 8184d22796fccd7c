package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.Timestamps;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ReportType;
import java.util.Currency;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A field that would change a trade's meaning is honoured or refused, never ignored. */
class FieldRulesTest extends OrderEntryTestBase {
    private static final String TERMS = "55=BOND|54=1|40=2|44=99|38=100";
    private static final String REFUSAL = "58=INVALID_ARGUMENT: ";

    FieldRulesTest() {
        super(AccountRole.DEALER);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "423=2;PriceType must be 1 (percent of par), got 2",
                "15=EUR;Currency must be USD (the venue's currency), got EUR",
                "63=1;SettlType must be 0 (regular), got 1",
                "64=20300105;tag 64 (SettlDate) is not supported",
                "12=5|13=3;tag 12 (Commission) is not supported",
                "202=100;tag 202 (StrikePrice) is not supported",
                "167=REPO;SecurityType REPO is not supported",
                "461=FFDPSX|200=203003;CFICode FFDPSX is not supported",
                "461=OCADPS;CFICode OCADPS is not supported",
                "460=13;Product 13 is not supported",
                "231=1000;ContractMultiplier must be 1 (quantities are units), got 1000",
                "221=Treasury;tag 221 (BenchmarkCurveName) is not supported",
                "917=20300201;tag 917 (EndDate) is not supported"
            })
    void aFieldIsRefusedInAnOrderAReplaceAndAQuote(String fields, String expectedText) {
        session.receiveRequest("D", "11=live|" + TERMS);
        session.deliverReport(session.takeRequest(Post.class), ReportType.POSTED);

        session.receiveRequest("D", "11=order|" + TERMS + "|" + fields);
        session.receiveQuote("S", "117=quote|55=BOND|132=99|134=100|" + fields);
        session.receiveRequest("G", "11=replace|41=live|" + TERMS + "|" + fields);

        session.expectNoRequest();
        session.expectMessages("150=0", "150=8|" + REFUSAL + expectedText, "297=5|" + REFUSAL + expectedText, "35=9");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "120=EUR",
                "854=1",
                "232=1|233=MAT",
                "75=20200101",
                "78=1|79=FUND|80=100",
                "386=1|336=CLOSE",
                "544=2",
                "121=Y",
                "114=Y",
                "117=quote",
                "18=G",
                "111=10",
                "126=20300102-04:00:00"
            })
    void anInstructionOfAnOrderIsRefused(String fields) {
        session.receiveRequest("D", "11=order|" + TERMS + "|" + fields);

        session.expectNoRequest();
        session.expectMessages("150=8");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "131=request|296=1|302=set|304=1|295=1|299=entry|55=BOND",
                "296=1|302=set|367=20300102-04:00:00|304=1|295=1|299=entry|55=BOND",
                "296=1|302=set|304=1|295=1|299=entry|55=BOND|132=99|134=100|64=20300105",
                "296=1|302=set|304=1|295=1|299=entry|55=BOND|132=99|134=100|15=EUR"
            })
    void eachLevelOfAMassQuoteIsChecked(String fields) {
        session.receiveQuote("i", "117=mass|" + fields);

        session.expectNoRequest();
        session.expectMessages("35=b|297=5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UST", "USTB", "CORP"})
    void whatOrdinaryClientsSendIsAccepted(String securityType) {
        String description =
                "|423=1|15=USD|63=0|460=6|167=" + securityType + "|541=20350215|223=4.5|107=A bond|58=text";

        session.receiveRequest(
                "D",
                "11=order|21=1|528=P|854=0|100=MLBY|75=" + Timestamps.formatDate(System.currentTimeMillis()) + "|"
                        + TERMS + description);
        session.receiveQuote("S", "117=quote|537=1|55=BOND|132=99|134=100" + description);

        session.takeRequest(Post.class);
        session.takeRequest(Post.class);
        session.expectMessages();
    }

    @ParameterizedTest
    @ValueSource(strings = {"231=1.0", "231=1.000000", "78=0", "386=0", "461=DBFTFR"})
    void anEmptyGroupOrAnotherSpellingOfTheImpliedValueIsAccepted(String fields) {
        session.receiveRequest("D", "11=order|" + TERMS + "|" + fields);

        session.takeRequest(Post.class);
        session.expectMessages();
    }

    @Test
    void aCancelRunsWhateverItsOtherFields() {
        session.receiveRequest("D", "11=order|" + TERMS);
        session.takeRequest(Post.class);

        session.receiveRequest("F", "11=cancel|41=order|55=BOND|54=1|152=5000|202=100");

        session.takeRequest(Cancel.class);
    }

    @Test
    void aReplaceMayRepeatOrOmitItsPartiesButNotChangeThem() {
        session.receiveRequest("D", "11=order|453=2|448=alice|452=11|448=firm|452=1|" + TERMS);
        session.deliverReport(session.takeRequest(Post.class), ReportType.POSTED);

        session.receiveRequest("G", "11=changed|41=order|453=2|448=bob|452=11|448=firm|452=1|" + TERMS);
        session.expectNoRequest();
        session.expectMessages("150=0", "35=9|" + REFUSAL + "Parties cannot change");

        session.receiveRequest("G", "11=reordered|41=order|453=2|448=firm|452=1|448=alice|452=11|" + TERMS);
        session.receiveRequest("G", "11=omitted|41=order|" + TERMS);
        session.takeRequest(Amend.class);
        session.takeRequest(Amend.class);
    }

    @Test
    void theSettingsSelectThePriceUnitAndTheCurrency() {
        FieldRules rules = new FieldRules(FieldRules.PriceUnit.PER_UNIT, Currency.getInstance("EUR"));

        assertThatCode(() -> rules.requireSupportedQuote(parseQuote("423=2|15=EUR")))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> rules.requireSupportedQuote(parseQuote("423=1")))
                .hasMessageContaining("2 (per unit)");
        assertThatThrownBy(() -> rules.requireSupportedQuote(parseQuote("15=USD")))
                .hasMessageContaining("must be EUR");
    }

    private static InboundMessage parseQuote(String fields) {
        return OrderEntryFixture.parseMessage("S", "117=quote|55=BOND|" + fields);
    }
}
