package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Book;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Report;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import dev.mulberry.simulator.check.CounterpartyChecker.Pair;
import dev.mulberry.simulator.runtime.Violation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CounterpartyCheckerTest {
    private static final long ANSWER_NANOS = 10_000_000;
    private static final long PRICE = 99;
    private static final int DEALER = 1;
    private static final int TRADER = 2;
    private static final int OWN_TRADER = 3;
    private static final Pair BY_DEALER = new Pair("Bank", "Fund", /* byDealer= */ true);
    private static final Pair BY_OPERATOR = new Pair("Bank", "Fund", /* byDealer= */ false);

    private final CommittedLogs logs = new CommittedLogs();
    private final CounterpartyChecker checker = new CounterpartyChecker(
            logs, () -> ANSWER_NANOS, fill -> fill.event().getWallNanos());

    @BeforeEach
    void defineFirms() {
        checker.confirmFirms(List.of(
                createAccount(DEALER, "Bank"), createAccount(TRADER, "Fund"), createAccount(OWN_TRADER, "Bank")));
    }

    @Test
    void firmMustNotTradeWithItself() {
        commitFill(0, TRADER);
        assertFillIsViolation(0, OWN_TRADER);
    }

    @Test
    void blockBindsTheSitesThatHaveAcknowledgedItUntilItsOwnUnblock() {
        checker.beginAttempt(0, BY_DEALER, /* blocks= */ true).accept(List.of("c"));
        checker.beginAttempt(0, BY_OPERATOR, /* blocks= */ false).accept(List.of());
        commitFill(2, TRADER);
        assertFillIsViolation(1, TRADER);

        checker.beginAttempt(0, BY_DEALER, /* blocks= */ false).accept(List.of("c"));

        commitFill(1, TRADER);
        assertThat(checker.mayBeBlocked(1, DEALER, TRADER)).isFalse();
        assertThat(checker.mayBeBlocked(2, DEALER, TRADER)).isTrue();
    }

    @Test
    void blockOfAllFirmsSparesOneThatIsAllowed() {
        checker.beginAttempt(0, new Pair("Bank", "*", /* byDealer= */ false), /* blocks= */ true)
                .accept(List.of());
        assertFillIsViolation(0, TRADER);

        checker.beginAttempt(0, BY_OPERATOR, /* blocks= */ false).accept(List.of());

        commitFill(0, TRADER);
    }

    @Test
    void fillOfAFailedLeaderIsJudgedByItsStamp() {
        checker.beginAttempt(0, BY_DEALER, /* blocks= */ true).accept(List.of());

        commitFill(0, TRADER, ANSWER_NANOS - 1_000_000, /* isAtLeader= */ false);
        assertThatThrownBy(() -> commitFill(0, TRADER, ANSWER_NANOS + 1_000_000, /* isAtLeader= */ false))
                .isInstanceOf(Violation.class);
    }

    @Test
    void unblockCountsAfterTheLossOfAnotherSite() {
        checker.beginAttempt(0, BY_DEALER, /* blocks= */ true).accept(List.of());
        logs.declareSiteLost(2);
        assertThat(checker.mayBeBlocked(1, DEALER, TRADER)).isTrue();

        checker.beginAttempt(0, BY_DEALER, /* blocks= */ false).accept(List.of());
        assertThat(checker.mayBeBlocked(1, DEALER, TRADER)).isFalse();
        assertThat(checker.mayBeBlocked(2, DEALER, TRADER)).isTrue();

        logs.recordSiteReplacement(2);
        assertThat(checker.mayBeBlocked(2, DEALER, TRADER)).isFalse();
    }

    @Test
    void replacementMustEnforceTheBlocksThatBothSurvivorsHad() {
        checker.beginAttempt(2, BY_OPERATOR, /* blocks= */ true).accept(List.of("a", "b"));
        logs.declareSiteLost(2);
        logs.recordSiteReplacement(2);
        commitFill(2, TRADER);

        checker.beginAttempt(0, BY_DEALER, /* blocks= */ true).accept(List.of());
        assertFillIsViolation(2, TRADER);

        logs.declareSiteLost(2);
        commitFill(2, TRADER);
        logs.recordSiteReplacement(2);
        assertFillIsViolation(2, TRADER);
    }

    @Test
    void bookMustOmitAPriceThatOnlyBlockedDealersHavePosted() {
        Book book = new Book(
                new Instrument(0, "BOND", 0),
                Cursor.START,
                /* halted= */ false,
                List.of(),
                List.of(new Book.Level(PRICE, 1, 1, 1)));
        commitPrice(EventType.POSTED, DEALER);
        commitPrice(EventType.ORDER_EXPIRED, TRADER);
        checker.beginBookRead(0, TRADER).accept(book);

        checker.beginAttempt(0, BY_DEALER, /* blocks= */ true).accept(List.of());

        assertThatThrownBy(() -> checker.beginBookRead(0, TRADER).accept(book))
                .hasMessageContaining("which only blocked dealers have posted");
    }

    @Test
    void fillReportMustNameTheCounterpartysFirm() {
        checker.checkReport(createFillReport("Bank"));

        assertThatThrownBy(() -> checker.checkReport(createFillReport("Fund")))
                .hasMessageContaining("does not name the firm 'Bank'");
    }

    private void commitPrice(EventType type, int accountId) {
        Event event =
                new Event().reset(type).set(EventField.ACCOUNT_ID, accountId).set(EventField.PRICE, PRICE);
        checker.checkCommit(new CommittedEvent(new EventId(0, 0, 1), 0, event), /* isAtLeader= */ true);
    }

    private void assertFillIsViolation(int site, int traderId) {
        assertThatThrownBy(() -> commitFill(site, traderId))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("blocked counterparties trade");
    }

    private void commitFill(int site, int traderId) {
        commitFill(site, traderId, /* wallNanos= */ 0, /* isAtLeader= */ true);
    }

    private void commitFill(int site, int traderId, long wallNanos, boolean isAtLeader) {
        Event fill = new Event()
                .reset(EventType.FILL)
                .setTime(wallNanos, wallNanos)
                .set(EventField.ACCOUNT_ID, traderId)
                .set(EventField.POSTING_ACCOUNT_ID, DEALER);
        checker.checkCommit(new CommittedEvent(new EventId(0, site, 1), 0, fill), isAtLeader);
    }

    private static Report createFillReport(String counterpartyFirm) {
        return new Report(
                new EventId(0, 0, 1),
                /* timestamp= */ 0,
                ReportType.FILL,
                Reason.NONE,
                /* terminal= */ true,
                /* queued= */ false,
                /* maker= */ false,
                TRADER,
                /* instrumentId= */ 0,
                /* requestId= */ 1,
                /* targetRequestId= */ 0,
                Side.BUY,
                PRICE,
                /* quantity= */ 1,
                /* filledQuantity= */ 1,
                /* remainingQuantity= */ 0,
                DEALER,
                /* counterpartyRequestId= */ 1,
                counterpartyFirm);
    }

    private static Account createAccount(int id, String firm) {
        return new Account(
                        id, "account-" + id, id == DEALER ? AccountRole.DEALER : AccountRole.TRADER, new SecretHash(""))
                .withFirm(new Firm(id, firm));
    }
}
