package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.BustStatus;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.Party;
import dev.mulberry.client.model.Trade;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.TrailerWriter;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TradeStatus;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.Violation;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each rule fires on a scripted history, and accepts the right answer for that history. */
class BustCheckerTest {
    private static final Account OPERATOR = new Account(0, "operator", AccountRole.OPERATOR, SecretHash.hashSecret(""));
    private static final int DEALER_ID = 1;
    private static final int TRADER_ID = 2;
    private static final long QUANTITY = 10;

    private final Scheduler scheduler = new Scheduler(1);
    private final Checkers checkers = new Checkers(ClusterSettings.DEFAULT, scheduler, new Recorder(scheduler, null));
    private final CommittedLogs logs = checkers.getLogs();
    private final BustChecker checker = new BustChecker(logs, OPERATOR, /* siteCount= */ 3);
    private long lastIndex;
    private final EventId fillId = commitEvent(0, createEvent(EventType.FILL, QUANTITY));

    @Test
    void bustNeedsARequestAndEachSiteLogsOne() {
        logBust(0, QUANTITY);
        assertViolation(checker::checkFinalLogs, "no operator asked for");

        checker.recordRequest(fillId, "why");
        logBust(1, QUANTITY);
        checker.checkFinalLogs();

        logBust(1, QUANTITY);
        assertViolation(checker::checkFinalLogs, "busted a fill twice");
    }

    @Test
    void bustMustRepeatItsFill() {
        checker.recordRequest(fillId, "why");
        logBust(0, QUANTITY + 1);

        assertViolation(checker::checkFinalLogs, "differs from its fill");
    }

    @Test
    void answerNeedsACommittedBustAndItsSiteThenReportsIt() {
        assertViolation(() -> checker.recordAnswer(createStatus(fillId, false), 0), "is no committed bust");
        assertViolation(() -> checker.beginRead(0).accept(List.of(createTrade(fillId))), "is no committed bust");
        EventId bustId = logBust(0, QUANTITY);
        assertViolation(() -> checker.recordAnswer(createStatus(bustId, true), 0), "no second site");

        checker.recordAnswer(createStatus(bustId, false), 0);

        checker.beginRead(0).accept(List.of(createTrade(bustId)));
        checker.beginRead(1).accept(List.of(createTrade(null)));
        assertViolation(() -> checker.beginRead(0).accept(List.of(createTrade(null))), "is not busted at the site");
    }

    @Test
    void followerGetsOneBustOfEachFill() {
        EventId firstId = logBust(0, QUANTITY);
        EventId secondId = logBust(1, QUANTITY);
        assertThat(checker.findUnfollowedBust()).isPresent();

        checker.recordFollowedBust(createTrade(firstId));

        assertThat(checker.findUnfollowedBust()).isEmpty();
        assertViolation(() -> checker.recordFollowedBust(createTrade(secondId)), "a second bust");
    }

    @Test
    void followerGetsTheFirstSurvivingBust() {
        checker.recordRequest(fillId, "why");
        logBust(0, QUANTITY);
        checker.recordFollowedBust(createTrade(logBust(1, QUANTITY)));
        assertViolation(checker::checkFinalLogs, "is not the first surviving bust");

        logs.declareSiteLost(0);
        checker.checkFinalLogs();

        logs.declareSiteLost(1);
        assertViolation(checker::checkFinalLogs, "is not the first surviving bust");
    }

    @Test
    void eachPartyGetsItsOwnSide() {
        FillBust traderView = createTraderView(logBust(0, QUANTITY));

        BustChecker.checkNotice(logs, TRADER_ID, traderView);
        BustChecker.checkNotice(logs, DEALER_ID, traderView.toCounterpartyView());
        assertViolation(() -> BustChecker.checkNotice(logs, DEALER_ID, traderView), "was told");
    }

    @Test
    void sessionIsToldOnceOfAFillsBust() {
        SessionChecker session = checkers.createSessionChecker(TRADER_ID);
        session.onFillBusted(createTraderView(logBust(0, QUANTITY)));

        assertViolation(() -> session.onFillBusted(createTraderView(logBust(1, QUANTITY))), "was told twice");
    }

    private FillBust createTraderView(EventId bustId) {
        return new FillBust(bustId, 0, fillId, 0, false, TRADER_ID, 0, 0, Side.BUY, 0, QUANTITY, DEALER_ID, 0, "why");
    }

    private BustStatus createStatus(EventId bustId, boolean confirmed) {
        return new BustStatus(fillId, 0, 0, QUANTITY, bustId, confirmed);
    }

    private Trade createTrade(@Nullable EventId bustId) {
        Party party = new Party(0, "", "");
        TradeStatus status = bustId == null ? TradeStatus.CONFIRMED : TradeStatus.BUSTED;
        return new Trade(
                fillId,
                0,
                status,
                new Instrument(0, "BOND", 0),
                Side.BUY,
                0,
                QUANTITY,
                party,
                0,
                party,
                0,
                PriceType.NULL_VAL,
                bustId);
    }

    private EventId logBust(int site, long quantity) {
        Event bust = createEvent(EventType.FILL_BUSTED, quantity).set(EventField.FILL_POSITION, fillId.position());
        new TrailerWriter().addNote(bust, "why");
        return commitEvent(site, bust);
    }

    private EventId commitEvent(int site, Event event) {
        EventId id = new EventId(0, site, ++lastIndex);
        logs.addEvent(site, new CommittedEvent(id, lastIndex, event));
        return id;
    }

    private static Event createEvent(EventType type, long quantity) {
        return new Event()
                .reset(type)
                .set(EventField.ACCOUNT_ID, TRADER_ID)
                .set(EventField.POSTING_ACCOUNT_ID, DEALER_ID)
                .set(EventField.QUANTITY, quantity);
    }

    private static void assertViolation(Runnable check, String expectedText) {
        assertThatThrownBy(check::run).isInstanceOf(Violation.class).hasMessageContaining(expectedText);
    }
}
