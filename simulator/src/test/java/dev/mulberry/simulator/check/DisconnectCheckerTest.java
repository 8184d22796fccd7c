package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each rule of cancel-on-disconnect fires on a scripted history. */
class DisconnectCheckerTest {
    private static final int SITE_A = 0;
    private static final int SITE_B = 1;
    private static final int DEALER = 1;
    private static final int TRADER = 2;
    private static final long POSTING_ID = 500;

    private final MassCancelModel model = new MassCancelModel(16);
    private final DisconnectChecker checker = new DisconnectChecker(model, new CommittedLogs(), _ -> false);
    private long lastIndex;
    private CommittedEvent posted;

    @BeforeEach
    void logPosting() {
        checker.recordSession(DEALER, () -> SITE_B);
        posted = commitEvent(SITE_A, createEvent(EventType.POSTED, DEALER).set(EventField.REQUEST_ID, POSTING_ID));
    }

    @Test
    void withdrawalOfAnAccountWithoutTheOptionIsCaught() {
        assertThatThrownBy(() -> logWithdrawal(TRADER, 2)).hasMessageContaining("no session asked");
    }

    @Test
    void watermarkBeforeOrBeyondTheEndOfALogIsCaught() {
        assertThatThrownBy(() -> logWithdrawal(DEALER, 1)).hasMessageContaining("spares a part of log 0");
        assertThatThrownBy(() -> logWithdrawal(DEALER, 3)).hasMessageContaining("covers more of log 0");
        assertThat(checker.isWithdrawn(posted)).isFalse();
    }

    @Test
    void fillIsCaughtOnlyAtASiteThatHasTheWithdrawal() {
        CommittedEvent withdrawal = logWithdrawal(DEALER, 2);
        logFill(SITE_B);

        checker.recordApplication(createView(SITE_B), withdrawal);

        assertThatThrownBy(() -> logFill(SITE_B)).hasMessageContaining("which ends");
    }

    @Test
    void livePostingIsCaughtAfterTheHeal() {
        logWithdrawal(DEALER, 2);

        assertThat(checker.findUnendedRequest(model.findStart(new RequestKey(DEALER, POSTING_ID)).stream()))
                .get()
                .asString()
                .contains("is live after");
    }

    @Test
    void cancelAheadOfADeferredWithdrawalIsCaughtUntilThatIsLogged() {
        assertThat(checker.isWithdrawalExpected(posted)).isFalse();
        checker.expectWithdrawal(commitEvent(SITE_A, createEvent(EventType.CANCEL_PENDING, DEALER)), posted);
        assertThat(checker.isWithdrawalExpected(posted)).isTrue();
        assertThat(checker.findMissingWithdrawal()).isPresent();

        logWithdrawal(DEALER, 2);

        assertThat(checker.findMissingWithdrawal()).isEmpty();
    }

    @Test
    void timeoutIsCaughtOnlyAtASiteThatTheSessionHasLeft() {
        assertThat(checker.findUnexpiredTimeout(SITE_A, new int[] {DEALER})).isPresent();
        assertThat(checker.findUnexpiredTimeout(SITE_B, new int[] {DEALER})).isEmpty();
    }

    /** Site a has no event of another log. */
    private CommittedEvent logWithdrawal(int accountId, long watermark) {
        return commitEvent(
                SITE_A,
                createEvent(EventType.ACCOUNT_WITHDRAWN, accountId)
                        .set(EventField.getTimestampField(0), watermark)
                        .set(EventField.getTimestampField(1), 1)
                        .set(EventField.getTimestampField(2), 1));
    }

    private void logFill(int site) {
        commitEvent(
                site,
                createEvent(EventType.FILL, TRADER)
                        .set(EventField.POSTING_ACCOUNT_ID, DEALER)
                        .set(EventField.POSTING_REQUEST_ID, POSTING_ID));
    }

    private CommittedEvent commitEvent(int site, Event event) {
        event.setTime(++lastIndex, 0);
        CommittedEvent committed = new CommittedEvent(new EventId(0, site, lastIndex), lastIndex, event);
        model.recordApplication(createView(site), committed);
        checker.checkCommit(createView(site), committed);
        checker.recordApplication(createView(site), committed);
        return committed;
    }

    private static Event createEvent(EventType type, int accountId) {
        return new Event().reset(type).set(EventField.ACCOUNT_ID, accountId);
    }

    private static ViewKey createView(int site) {
        return new ViewKey(site, 0, 0);
    }
}
