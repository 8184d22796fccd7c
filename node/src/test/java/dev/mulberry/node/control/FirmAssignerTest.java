package dev.mulberry.node.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.reference.Firms;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.protocol.AccountRole;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirmAssignerTest {
    private static final SecretHash SECRET = SecretHash.hashSecret("secret");
    private static final Account NEW_ACCOUNT = new Account(9, "new", AccountRole.TRADER, SECRET);
    private static final String COMPOSED = "Cr\u00e9dit";
    private static final String DECOMPOSED = "Cre\u0301dit";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            Cr\u00e9dit   | Cre\u0301dit
            Cre\u0301dit  | Cr\u00e9dit
            O'Neil        | O\u2019Neil
            O\u2019Neil   | O\u02bcNeil
            A-B           | A\u2013B
            AB            | \uff21\uff22
            Profit        | Pro\ufb01t
            North Bank    | North\u00a0 Bank
            Nordbank      | Nord\u00adbank
            """)
    void anotherEncodingOfANameIsTheSameFirm(String storedName, String spelling) {
        Firms firms = createFirms(storedName);

        assertThat(assignFirm(firms, NEW_ACCOUNT, spelling)).isEqualTo(new Firm(1, storedName));
        assertThat(firms.findFirm(spelling)).isEqualTo(new Firm(1, storedName));
    }

    @Test
    void newFirmIsStoredComposedAndOnce() {
        FirmAssigner assigner = new FirmAssigner(createFirms());

        for (String spelling : List.of(DECOMPOSED, COMPOSED)) {
            assertThat(assigner.assignFirm(NEW_ACCOUNT, new Arguments(List.of(spelling)), 0)
                            .firm())
                    .isEqualTo(new Firm(1, COMPOSED));
        }
    }

    @Test
    void anotherLetterCaseFindsTheFirmAndCreatesNone() {
        Firms firms = createFirms(COMPOSED);

        assertThat(firms.findFirm("CRE\u0301DIT")).isEqualTo(new Firm(1, COMPOSED));
        assertThatThrownBy(() -> assignFirm(firms, NEW_ACCOUNT, "CRE\u0301DIT"))
                .hasMessageContaining("only in letter case");
    }

    @Test
    void twoStoredFormsOfOneNameStayTwoFirms() {
        Firms firms = createFirms(COMPOSED, DECOMPOSED);
        Firm second = new Firm(2, DECOMPOSED);

        assertThat(firms.findFirm(DECOMPOSED)).isEqualTo(second);
        assertThat(assignFirm(firms, NEW_ACCOUNT, DECOMPOSED)).isEqualTo(second);
        assertThat(assignFirm(firms, NEW_ACCOUNT.withFirm(second), COMPOSED)).isEqualTo(second);
        assertThat(assignFirm(firms, NEW_ACCOUNT, "Other").id()).isEqualTo(3);
        assertThatThrownBy(() -> assignFirm(firms, NEW_ACCOUNT, "\uff23r\u00e9dit"))
                .hasMessageContaining("any of 2 firms");
    }

    private static Firm assignFirm(Firms firms, Account account, String spelling) {
        return new FirmAssigner(firms)
                .assignFirm(account, new Arguments(List.of(spelling)), 0)
                .firm();
    }

    private static Firms createFirms(String... names) {
        return ReferenceData.createInitial(1, SECRET)
                .withAccounts(IntStream.rangeClosed(1, names.length)
                        .mapToObj(id -> new Account(id, "account-" + id, AccountRole.TRADER, SECRET)
                                .withFirm(new Firm(id, names[id - 1])))
                        .toList())
                .getFirms();
    }
}
