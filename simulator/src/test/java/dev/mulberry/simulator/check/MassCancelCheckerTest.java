package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each of the four properties fires on a scripted history, and each limit excuses only its own case. */
class MassCancelCheckerTest {
    private static final int SITE_A = 0;
    private static final int SITE_B = 1;
    private static final int SITE_C = 2;
    private static final int DEALER = 1;
    private static final int TRADER = 2;
    private static final int RETAINED_ID_COUNT = 16;
    private static final long POSTING_ID = 500;
    private static final long SESSION = 7;
    private static final long NO_SENDER = 0;
    private static final Instrument BOND = new Instrument(0, "BOND", 0);

    private final CommittedLogs logs = new CommittedLogs();
    private final MassCancelModel model = new MassCancelModel(RETAINED_ID_COUNT);
    private final MassCancelChecker checker = new MassCancelChecker(model, logs);
    private long lastIndex;

    @Test
    void fillOfAPostingWhoseSiteLackedTheMassCancelIsCaught() {
        CommittedEvent copy = logMassCancel(SITE_A, 1, SESSION, SESSION);
        logPosting(SITE_B);
        logFill(SITE_B);

        assertThatThrownBy(() -> logFill(SITE_A)).hasMessageContaining("which ends");
        importEvent(SITE_B, copy);
        assertThatThrownBy(() -> logFill(SITE_B)).hasMessageContaining("which ends");
    }

    @Test
    void importedPostingThatStaysFillableIsCaught() {
        logMassCancel(SITE_A, 1, SESSION, SESSION);
        CommittedEvent posted = commitEvent(SITE_B, createEvent(EventType.POSTED, DEALER, POSTING_ID));

        checker.checkImport(createView(SITE_C), posted, () -> true);
        assertThatThrownBy(() -> checker.checkImport(createView(SITE_A), posted, () -> true))
                .hasMessageContaining("has not stopped");
    }

    @Test
    void fillAfterAnAcceptanceWithoutAnEventIsCaught() {
        logPosting(SITE_A);
        checker.recordSend(DEALER, new MassCancel(1, BOND), SESSION);
        checker.recordAcceptance(createView(SITE_A), new RequestKey(DEALER, 1), BOND.id(), true);

        assertThatThrownBy(() -> logFill(SITE_A)).hasMessageContaining("which ends");
    }

    @Test
    void fillAfterACloseThatCancelsPostingsIsCaught() {
        commitEvent(
                SITE_A,
                createEvent(EventType.MASS_CANCEL_APPLIED, Event.NO_ID, -5)
                        .set(EventField.INSTRUMENT_ID, Protocol.ALL_INSTRUMENTS));
        logPosting(SITE_B);

        assertThatThrownBy(() -> logFill(SITE_A)).hasMessageContaining("which ends");
    }

    @Test
    void copyOfRulesVersion5MustEndOnlyWhatPrecedesItsSend() {
        logPosting(SITE_B);
        logDatedMassCancel(SITE_A, 1);
        assertThatThrownBy(() -> logFill(SITE_A)).hasMessageContaining("which ends");

        logPosting(SITE_B);
        assertThatCode(() -> logFill(SITE_A)).doesNotThrowAnyException();
    }

    @Test
    void cancelOfAPostingThatFollowsAnyCopyIsCaught() {
        logMassCancel(SITE_A, 1, SESSION, SESSION);
        importEvent(SITE_B, logMassCancel(SITE_C, 1, SESSION, SESSION));
        logPosting(SITE_B);
        logFill(SITE_A);

        assertThatThrownBy(() -> logCancel(1)).hasMessageContaining("follows that mass cancel");
    }

    @Test
    void cancelOfALaterPostingOfTheSameSessionIsCaughtUnlessAnotherProcessResentIt() {
        logMassCancel(SITE_A, 1, SESSION, SESSION);
        checker.recordSend(DEALER, Post.offer(POSTING_ID, BOND, 100, 10), SESSION);
        logPosting(SITE_B);
        assertThatThrownBy(() -> logCancel(1)).hasMessageContaining("its session sent after that mass cancel");

        checker.recordResend(new RequestKey(DEALER, POSTING_ID));
        logCancel(1);
    }

    @Test
    void resendByALaterSessionMayPrecedeTheMassCancelOfAClosedOne() {
        logMassCancel(SITE_A, 1, SESSION, SESSION);
        checker.recordSend(DEALER, Post.offer(POSTING_ID, BOND, 100, 10), SESSION);
        checker.recordSend(DEALER, Post.offer(POSTING_ID, BOND, 100, 10), SESSION + 1);
        logPosting(SITE_B);

        logCancel(1);
    }

    @Test
    void resendAfterTheStartExcusesNothing() {
        logMassCancel(SITE_A, 1, SESSION, SESSION);
        checker.recordSend(DEALER, Post.offer(POSTING_ID, BOND, 100, 10), SESSION);
        checker.recordSend(DEALER, Post.offer(POSTING_ID, BOND, 100, 10), SESSION);
        logPosting(SITE_B);
        checker.recordSend(DEALER, Post.offer(POSTING_ID, BOND, 100, 10), SESSION + 1);

        assertThatThrownBy(() -> logCancel(1)).hasMessageContaining("its session sent after that mass cancel");
    }

    @Test
    void copyWithoutASenderExcusesOnlyAMassCancelThatTheSessionNoLongerRepeats() {
        logMassCancel(SITE_A, 1, SESSION, SESSION);
        logMassCancel(SITE_C, 1, SESSION + 1, NO_SENDER);
        checker.recordSend(DEALER, Post.offer(POSTING_ID, BOND, 100, 10), SESSION);
        logPosting(SITE_B);
        assertThatThrownBy(() -> logCancel(1)).hasMessageContaining("its session sent after that mass cancel");

        logMassCancel(SITE_A, 2, SESSION, SESSION);
        logCancel(1);

        checker.recordSend(DEALER, new MassCancel(1, BOND, SESSION), SESSION + 1);
        assertThatThrownBy(() -> logCancel(1)).hasMessageContaining("its session sent after that mass cancel");
    }

    @Test
    void laterMassCancelSupersedesOnlyCopiesOfItsSender() {
        logMassCancel(SITE_A, 1, SESSION, SESSION);
        logMassCancel(SITE_A, 2, SESSION + 1, SESSION + 1);
        logMassCancel(SITE_B, 3, SESSION, SESSION);
        logPosting(SITE_B);

        assertThatThrownBy(() -> logFill(SITE_A)).hasMessageContaining("follows mass cancel 2");
        logCancel(2);
        assertThatThrownBy(() -> logCancel(1)).hasMessageContaining("follows that mass cancel");
        logMassCancel(SITE_C, 1, SESSION, NO_SENDER);
        logCancel(1);
    }

    @Test
    void onlyMoreSendersThanTheShardHasSlotsExcuseTheOldestMassCancel() {
        logMassCancel(SITE_A, 1, SESSION, SESSION);
        logMassCancel(SITE_B, 1, SESSION, SESSION);
        logPosting(SITE_B);
        LongStream.rangeClosed(2, RETAINED_ID_COUNT)
                .forEach(id -> logMassCancel(SITE_A, id, SESSION + id, SESSION + id));
        assertThatThrownBy(() -> logCancel(1)).hasMessageContaining("follows that mass cancel");

        logMassCancel(SITE_A, RETAINED_ID_COUNT + 1, SESSION - 1, SESSION - 1);
        logCancel(1);
    }

    @Test
    void onlyTheEvictionOfItsIdExcusesASecondRun() {
        logMassCancel(SITE_A, 1, SESSION, SESSION);
        logPosting(SITE_A);
        LongStream.rangeClosed(2, RETAINED_ID_COUNT).forEach(id -> logMassCancel(SITE_A, id, SESSION, SESSION));
        assertThatThrownBy(() -> logCancel(1)).hasMessageContaining("follows that mass cancel");

        logMassCancel(SITE_A, RETAINED_ID_COUNT + 1, SESSION, SESSION);
        logCancel(1);
    }

    @Test
    void livePostingIsCaughtAfterTheHealUnlessTheMassCancelIsLost() {
        logPosting(SITE_B);
        logMassCancel(SITE_A, 1, SESSION, SESSION);
        assertThat(checker.findUnendedRequest()).get().asString().contains("is live after mass cancel 1");

        logs.declareSiteLost(SITE_A);
        assertThat(checker.findUnendedRequest()).isEmpty();
    }

    @Test
    void requestThatItsSessionsMassCancelOvertookIsCaught() {
        checker.recordSend(DEALER, Post.offer(POSTING_ID, BOND, 100, 10), SESSION);
        importEvent(SITE_B, logMassCancel(SITE_A, POSTING_ID + 1, SESSION, SESSION));
        checker.recordAcceptance(createView(SITE_A), new RequestKey(DEALER, POSTING_ID + 1), BOND.id(), true);
        logPosting(SITE_B);

        assertThat(checker.findUnendedRequest()).get().asString().contains("its session's later mass cancel");
        assertThatThrownBy(() -> logFill(SITE_A)).hasMessageContaining("which its session sent after");
        assertThatThrownBy(() -> logPosting(SITE_A)).hasMessageContaining("which its session sent after");
        logCancel(POSTING_ID + 1);
    }

    @Test
    void massCancelMayNameAnEarlierSessionsRequestOnlyOnceItsOwnSessionHasResentIt() {
        Post post = Post.offer(POSTING_ID, BOND, 100, 10);
        checker.recordSend(DEALER, post, SESSION - 1);
        logMassCancel(SITE_A, POSTING_ID + 1, SESSION, SESSION);
        assertThatThrownBy(() -> logCancel(POSTING_ID + 1)).hasMessageContaining("is outside of its scope");

        checker.recordSend(DEALER, post, SESSION);
        logCancel(POSTING_ID + 1);
    }

    @Test
    void massCancelMustNotNameALowerIdThatWasFirstSentAfterIt() {
        logMassCancel(SITE_A, POSTING_ID + 1, SESSION, SESSION);
        checker.recordSend(DEALER, Post.offer(POSTING_ID, BOND, 100, 10), SESSION);

        assertThatThrownBy(() -> logCancel(POSTING_ID + 1)).hasMessageContaining("is outside of its scope");
    }

    private CommittedEvent logMassCancel(int site, long id, long sessionId, long senderId) {
        checker.recordSend(DEALER, new MassCancel(id, BOND), sessionId);
        return commitEvent(
                site, createEvent(EventType.MASS_CANCEL_APPLIED, DEALER, id).set(EventField.SENDER_ID, senderId));
    }

    private void logDatedMassCancel(int site, long id) {
        checker.recordSend(DEALER, new MassCancel(id, BOND), SESSION);
        commitEvent(site, createEvent(EventType.MASS_CANCELLED, DEALER, id));
    }

    private void logPosting(int site) {
        commitEvent(site, createEvent(EventType.POSTED, DEALER, POSTING_ID));
    }

    private void logCancel(long massCancelId) {
        commitEvent(
                SITE_C,
                createEvent(EventType.CANCEL_PENDING, DEALER, massCancelId)
                        .set(EventField.TARGET_REQUEST_ID, POSTING_ID));
    }

    private void logFill(int site) {
        commitEvent(
                site,
                createEvent(EventType.FILL, TRADER, lastIndex)
                        .set(EventField.FLAGS, Event.FLAG_FIRST)
                        .set(EventField.POSTING_ACCOUNT_ID, DEALER)
                        .set(EventField.POSTING_REQUEST_ID, POSTING_ID));
    }

    private CommittedEvent commitEvent(int site, Event event) {
        CommittedEvent committed = new CommittedEvent(new EventId(0, site, ++lastIndex), lastIndex, event);
        importEvent(site, committed);
        checker.checkCommit(createView(site), committed);
        return committed;
    }

    private void importEvent(int site, CommittedEvent committed) {
        model.recordApplication(createView(site), committed);
    }

    private static Event createEvent(EventType type, int accountId, long requestId) {
        return new Event()
                .reset(type)
                .set(EventField.ACCOUNT_ID, accountId)
                .set(EventField.REQUEST_ID, requestId)
                .set(EventField.INSTRUMENT_ID, BOND.id());
    }

    private static ViewKey createView(int site) {
        return new ViewKey(site, 0, 0);
    }
}
