package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.simulator.check.CounterpartyChecker.Pair;
import dev.mulberry.simulator.runtime.Violation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The planted bugs {@code book-shows-blocked-postings} and {@code report-names-own-firm} fire the other rules. */
class CounterpartyCheckerTest {
    private static final long ANSWER_NANOS = 10_000_000;
    private static final int DEALER = 1;
    private static final int TRADER = 2;
    private static final int OWN_TRADER = 3;
    private static final Pair BY_DEALER = new Pair("Bank", "Fund", /* byDealer= */ true);
    private static final Pair BY_OPERATOR = new Pair("Bank", "Fund", /* byDealer= */ false);

    private final CounterpartyChecker checker = new CounterpartyChecker(
            _ -> false, () -> ANSWER_NANOS, fill -> fill.event().getWallNanos());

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

    private static Account createAccount(int id, String firm) {
        return new Account(
                        id, "account-" + id, id == DEALER ? AccountRole.DEALER : AccountRole.TRADER, new SecretHash(""))
                .withFirm(new Firm(id, firm));
    }
}
