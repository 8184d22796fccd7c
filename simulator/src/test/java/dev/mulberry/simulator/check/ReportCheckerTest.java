package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.OpenRequest;
import dev.mulberry.client.model.Party;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.model.Trade;
import dev.mulberry.client.report.TradeSelection;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.RequestKind;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TradeStatus;
import dev.mulberry.simulator.runtime.Violation;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Each rule fires on a scripted history, and accepts the right answer for that history. */
class ReportCheckerTest {
    private static final int SITE_A = 0;
    private static final int SITE_B = 1;
    private static final int SITE_COUNT = 3;
    private static final long POSTING_ID = 500;
    private static final long ORDER_ID = 600;
    private static final long PRICE = 99;
    private static final long POSTED_QUANTITY = 100;
    private static final long FILL_QUANTITY = 10;
    private static final long NOT_COMPLETE = 0;
    private static final Instrument BOND = new Instrument(0, "BOND", 0);
    private static final Instrument NOTE = new Instrument(1, "NOTE", 0);
    private static final Account OPERATOR = createAccount(0, "operator", AccountRole.OPERATOR, Firm.NONE);
    private static final Account DEALER = createAccount(1, "dealer", AccountRole.DEALER, new Firm(1, "Bank"));
    private static final Account TRADER = createAccount(2, "trader", AccountRole.TRADER, new Firm(2, "Fund"));
    private static final Account OUTSIDER = createAccount(3, "outsider", AccountRole.TRADER, new Firm(3, "Other"));
    private static final Party SELLER = new Party(DEALER.id(), "dealer", "Bank");
    private static final Party BUYER = new Party(TRADER.id(), "trader", "Fund");
    private static final OpenRequest OFFER = createRequest(RequestKind.POSTING, SELLER, Side.SELL, POSTED_QUANTITY);
    private static final List<ReportFilter> EXCLUDING_FILTERS = List.of(
            ReportFilter.ALL.withAccount("outsider"),
            ReportFilter.ALL.withFirm("Other"),
            ReportFilter.ALL.withInstrument(NOTE));

    private final CommittedLogs logs = new CommittedLogs();
    private final ReportChecker checker = createChecker(OPERATOR);
    private long lastIndex;

    @Test
    void listedRequestMustMatchItsFirstEvent() {
        assertViolation(() -> checkList(OFFER), "differs from its first event null");
        logPosting();
        checkList(OFFER);

        assertViolation(() -> checkList(OFFER, OFFER), "is listed twice");
        assertViolation(
                () -> checkList(createRequest(RequestKind.POSTING, SELLER, Side.BUY, POSTED_QUANTITY)),
                "differs from its first event");
        assertViolation(
                () -> checkList(createRequest(RequestKind.ORDER, SELLER, Side.SELL, POSTED_QUANTITY)),
                "differs from its first event");
        assertViolation(
                () -> checkList(createRequest(
                        RequestKind.POSTING, new Party(DEALER.id(), "dealer", "Fund"), Side.SELL, POSTED_QUANTITY)),
                "has a wrong owner");
        assertViolation(
                () -> checkList(createRequest(RequestKind.POSTING, SELLER, Side.SELL, POSTED_QUANTITY + 1)),
                "exceeds its quantity");
    }

    @Test
    void listedRequestOutsideTheFilterOrOfAnotherAccountIsCaught() {
        logPosting();
        createChecker(DEALER).beginList(ReportFilter.ALL).accept(List.of(OFFER));

        assertViolation(() -> createChecker(TRADER).beginList(ReportFilter.ALL).accept(List.of(OFFER)), "must not see");
        for (ReportFilter filter : EXCLUDING_FILTERS) {
            assertViolation(() -> checker.beginList(filter).accept(List.of(OFFER)), "must not see");
        }
    }

    @Test
    void listMustReflectTheReportsThatPrecededIt() {
        CommittedEvent posted = logPosting();
        checkList();
        recordReport(posted, ReportType.POSTED);
        assertViolation(this::checkList, "the list of operator lacks");

        CommittedEvent cancelled = commitEvent(
                SITE_A, createEvent(EventType.CANCELLED, DEALER, 1).set(EventField.TARGET_REQUEST_ID, POSTING_ID));
        checkList();
        checkList(OFFER);
        recordReport(cancelled, ReportType.CANCELLED);
        assertViolation(() -> checkList(OFFER), "after the report of its end");

        logs.declareSiteLost(SITE_A);
        checkList(OFFER);
        importEvent(SITE_B, posted);
        importEvent(SITE_B, cancelled);
        assertViolation(() -> checkList(OFFER), "after the report of its end");
    }

    @Test
    void tradeMustMatchItsFill() {
        CommittedEvent fill = logFill(SITE_A);
        checkTrades(createTrade(fill, TradeStatus.ACCEPTED));

        for (Trade trade : List.of(
                createTrade(fill, TradeStatus.ACCEPTED, BOND, FILL_QUANTITY + 1, BUYER, SELLER),
                createTrade(fill, TradeStatus.ACCEPTED, BOND, FILL_QUANTITY, SELLER, BUYER),
                createTrade(fill, TradeStatus.ACCEPTED, new Instrument(0, "NOTE", 0), FILL_QUANTITY, BUYER, SELLER),
                createTrade(fill, TradeStatus.ACCEPTED, NOTE, FILL_QUANTITY, BUYER, SELLER))) {
            assertViolation(() -> checkTrades(trade), "differs from");
        }
    }

    @Test
    void tradeMustHaveItsInstrumentsPriceType() {
        Trade trade = createTrade(logFill(SITE_A), TradeStatus.ACCEPTED);
        checker.recordPriceType(NOTE, PriceType.PERCENT);
        checkTrades(trade);

        checker.recordPriceType(BOND, PriceType.PERCENT);
        assertViolation(() -> checkTrades(trade), "differs from");
    }

    @Test
    void onlyABustedTradeNamesABustWhichMustBeItsOwn() {
        CommittedEvent fill = logFill(SITE_A);
        EventId bustId = logBust(fill).id();
        EventId foreignBustId = logBust(logFill(SITE_A)).id();
        checkTrades(createTrade(fill, fill, TradeStatus.BUSTED, bustId));

        assertViolation(() -> checkTrades(createTrade(fill, fill, TradeStatus.ACCEPTED, bustId)), "differs from");
        assertViolation(
                () -> checkTrades(createTrade(fill, fill, TradeStatus.BUSTED, foreignBustId)), "is no committed bust");
        assertViolation(() -> checkTrades(createTrade(fill, TradeStatus.BUSTED)), "is no committed bust");
    }

    @Test
    void bustedTradeOfACompleteReadNeedsASecondSite() {
        CommittedEvent fill = logFill(SITE_A);
        Trade trade = createTrade(fill, fill, TradeStatus.BUSTED, logBust(fill).id());
        ThrowingCallable read = () -> checker.checkTrades(TradeSelection.ALL, List.of(trade), trade.timestamp());
        assertViolation(read, "a complete read has the unconfirmed");

        importEvent(SITE_B, fill);
        assertThatCode(read).doesNotThrowAnyException();
    }

    @Test
    void followedBustRepeatsAnEarlierRowWithTheBustsIdAndTimestamp() {
        CommittedEvent fill = logFill(SITE_A);
        CommittedEvent bust = logBust(fill);
        Trade bustRow = createTrade(fill, bust, TradeStatus.BUSTED, bust.id());
        assertViolation(() -> checker.recordFollowedTrade(bustRow), "precedes its trade");
        assertViolation(
                () -> checker.recordFollowedTrade(createTrade(fill, TradeStatus.BUSTED)), "is no committed bust");

        checker.recordFollowedTrade(createTrade(fill, TradeStatus.ACCEPTED));
        checker.recordFollowedTrade(bustRow);

        assertThat(checker.findUnfollowedTrade()).isEmpty();
        assertViolation(
                () -> checker.recordFollowedTrade(createTrade(fill, fill, TradeStatus.BUSTED, bust.id())),
                "differs from");
    }

    @Test
    void traderMustNotGetTheCounterpartysAccountName() {
        CommittedEvent fill = logFill(SITE_A);
        ReportChecker traderChecker = createChecker(TRADER);
        traderChecker.recordFollowedTrade(createTrade(
                fill, TradeStatus.ACCEPTED, BOND, FILL_QUANTITY, BUYER, new Party(DEALER.id(), "", "Bank")));

        assertViolation(
                () -> traderChecker.recordFollowedTrade(createTrade(fill, TradeStatus.ACCEPTED)), "differs from");
    }

    @Test
    void tradeOutsideTheSelectionOrOfOtherAccountsIsCaught() {
        CommittedEvent posted = logPosting();
        List<Trade> trades = List.of(createTrade(logFill(SITE_A), TradeStatus.ACCEPTED));
        long timestamp = trades.getFirst().timestamp();
        checker.checkTrades(new TradeSelection(ReportFilter.ALL, timestamp, timestamp), trades, NOT_COMPLETE);

        assertViolation(() -> checkTrades(createTrade(posted, TradeStatus.ACCEPTED)), "must not see");
        assertViolation(
                () -> createChecker(OUTSIDER).checkTrades(TradeSelection.ALL, trades, NOT_COMPLETE), "must not see");
        for (ReportFilter filter : EXCLUDING_FILTERS) {
            assertViolation(
                    () -> checker.checkTrades(TradeSelection.ALL.withFilter(filter), trades, NOT_COMPLETE),
                    "must not see");
        }
        for (long otherTimestamp : new long[] {timestamp - 1, timestamp + 1}) {
            TradeSelection period = new TradeSelection(ReportFilter.ALL, otherTimestamp, otherTimestamp);
            assertViolation(() -> checker.checkTrades(period, trades, NOT_COMPLETE), "must not see");
        }
    }

    @Test
    void repeatedOrReorderedTradeIsCaught() {
        Trade first = createTrade(logFill(SITE_A), TradeStatus.ACCEPTED);
        Trade second = createTrade(logFill(SITE_B), TradeStatus.ACCEPTED);
        checkTrades(first, second);

        assertViolation(() -> checkTrades(first, first), "is repeated or out of order");
        assertViolation(() -> checkTrades(second, first), "is repeated or out of order");
    }

    @Test
    void confirmedTradeNeedsASecondSite() {
        CommittedEvent fill = logFill(SITE_A);
        Trade trade = createTrade(fill, TradeStatus.CONFIRMED);
        assertViolation(() -> checkTrades(trade), "no second site has");

        importEvent(SITE_B, fill);
        checkTrades(trade);
    }

    @Test
    void completeReadMustHaveEveryTradeThroughItsTimestampAsConfirmed() {
        Trade trade = createTrade(logFill(SITE_A), TradeStatus.ACCEPTED);
        checker.checkTrades(TradeSelection.ALL, List.of(), trade.timestamp() - 1);
        checker.checkFinalLogs();

        assertViolation(
                () -> checker.checkTrades(TradeSelection.ALL, List.of(trade), trade.timestamp()),
                "a complete read has the unconfirmed");
        checker.checkTrades(TradeSelection.ALL, List.of(), trade.timestamp());
        assertViolation(checker::checkFinalLogs, "the trades through " + trade.timestamp() + " lack");
    }

    @Test
    void followerMustGetEachTradeOnce() {
        Trade trade = createTrade(logFill(SITE_A), TradeStatus.ACCEPTED);
        assertThat(checker.findUnfollowedTrade()).get().asString().contains("the follower operator lacks");

        checker.recordFollowedTrade(trade);
        assertThat(checker.findUnfollowedTrade()).isEmpty();

        checker.recordFollowedTrade(trade);
        assertViolation(checker::findUnfollowedTrade, "is repeated or void");
    }

    @Test
    void followedTradeThatIsLostWithItsSiteIsCaught() {
        checker.recordFollowedTrade(createTrade(logFill(SITE_A), TradeStatus.ACCEPTED));
        logs.declareSiteLost(SITE_A);

        assertViolation(checker::findUnfollowedTrade, "is repeated or void");
    }

    @Test
    void acceptedCancelStopsFillsAtItsOwnSite() {
        logFill(SITE_A);
        checker.recordCancelAnswer(OFFER, SITE_A, /* isFinal= */ false);
        logFill(SITE_B);
        checker.checkFinalLogs();

        logFill(SITE_A);
        assertViolation(checker::checkFinalLogs, "follows the operator's cancel at site 0");
    }

    @Test
    void finalCancelStopsFillsAtEverySite() {
        checker.recordCancelAnswer(OFFER, SITE_A, /* isFinal= */ true);
        checker.checkFinalLogs();

        logFill(SITE_B);
        assertViolation(checker::checkFinalLogs, "follows the operator's cancel at site 0");
    }

    @Test
    void operatorCancelNeedsARequestOfItsSender() {
        logOperatorCancel(OPERATOR);
        assertViolation(checker::checkFinalLogs, "no operator asked for");

        checker.recordCancel(OFFER);
        checker.checkFinalLogs();

        logOperatorCancel(OUTSIDER);
        assertViolation(checker::checkFinalLogs, "no operator asked for");
    }

    private ReportChecker createChecker(Account reader) {
        return new ReportChecker(
                logs, reader, List.of(OPERATOR, DEALER, TRADER, OUTSIDER), List.of(BOND, NOTE), SITE_COUNT);
    }

    private void checkList(OpenRequest... requests) {
        checker.beginList(ReportFilter.ALL).accept(List.of(requests));
    }

    private void checkTrades(Trade... trades) {
        checker.checkTrades(TradeSelection.ALL, List.of(trades), NOT_COMPLETE);
    }

    private void recordReport(CommittedEvent committed, ReportType type) {
        Event event = committed.event();
        checker.recordReport(new Report(
                committed.id(),
                event.getTimestamp(),
                type,
                Reason.NONE,
                /* terminal= */ false,
                /* queued= */ false,
                /* maker= */ false,
                event.getAccountId(),
                BOND.id(),
                event.getRequestId(),
                /* targetRequestId= */ 0,
                Side.SELL,
                PRICE,
                POSTED_QUANTITY,
                /* filledQuantity= */ 0,
                POSTED_QUANTITY,
                /* counterpartyAccountId= */ 0,
                /* counterpartyRequestId= */ 0));
    }

    private CommittedEvent logPosting() {
        return commitEvent(
                SITE_A, createEvent(EventType.POSTED, DEALER, POSTING_ID).set(EventField.SIDE, Side.SELL.value()));
    }

    private CommittedEvent logFill(int site) {
        return commitEvent(
                site,
                createEvent(EventType.FILL, TRADER, ORDER_ID)
                        .set(EventField.SIDE, Side.BUY.value())
                        .set(EventField.PRICE, PRICE)
                        .set(EventField.QUANTITY, FILL_QUANTITY)
                        .set(EventField.POSTING_ACCOUNT_ID, DEALER.id())
                        .set(EventField.POSTING_REQUEST_ID, POSTING_ID));
    }

    private CommittedEvent logBust(CommittedEvent fill) {
        return commitEvent(
                SITE_A,
                createEvent(EventType.FILL_BUSTED, TRADER, ORDER_ID)
                        .set(EventField.SITE, fill.id().origin())
                        .set(EventField.FILL_POSITION, fill.id().position()));
    }

    private void logOperatorCancel(Account sender) {
        commitEvent(
                SITE_A,
                createEvent(EventType.OPERATOR_CANCEL, DEALER, 0)
                        .set(EventField.TARGET_REQUEST_ID, POSTING_ID)
                        .set(EventField.SENDER_ID, sender.id()));
    }

    /** Timestamps rise with the index, which is also the running hash. */
    private CommittedEvent commitEvent(int site, Event event) {
        long index = ++lastIndex;
        CommittedEvent committed =
                new CommittedEvent(new EventId(0, site, index), index, event.setTime(1000 + index, 0));
        logs.addEvent(site, committed);
        return committed;
    }

    private void importEvent(int site, CommittedEvent committed) {
        assertThat(logs.recordApplication(
                        site, 0, committed.id().origin(), committed.getIndex(), committed.runningHash()))
                .isSameAs(committed);
    }

    private static Event createEvent(EventType type, Account account, long requestId) {
        return new Event()
                .reset(type)
                .set(EventField.ACCOUNT_ID, account.id())
                .set(EventField.REQUEST_ID, requestId)
                .set(EventField.INSTRUMENT_ID, BOND.id());
    }

    private static Trade createTrade(CommittedEvent fill, TradeStatus status) {
        return createTrade(fill, status, BOND, FILL_QUANTITY, BUYER, SELLER);
    }

    private static Trade createTrade(
            CommittedEvent fill, TradeStatus status, Instrument instrument, long quantity, Party buyer, Party seller) {
        return new Trade(
                fill.id(),
                fill.event().getTimestamp(),
                status,
                instrument,
                Side.BUY,
                PRICE,
                quantity,
                buyer,
                ORDER_ID,
                seller,
                POSTING_ID,
                PriceType.UNIT,
                /* bustId= */ null);
    }

    private static Trade createTrade(
            CommittedEvent fill, CommittedEvent timestampSource, TradeStatus status, EventId bustId) {
        return new Trade(
                fill.id(),
                timestampSource.event().getTimestamp(),
                status,
                BOND,
                Side.BUY,
                PRICE,
                FILL_QUANTITY,
                BUYER,
                ORDER_ID,
                SELLER,
                POSTING_ID,
                PriceType.UNIT,
                bustId);
    }

    private static OpenRequest createRequest(RequestKind kind, Party owner, Side side, long remainingQuantity) {
        return new OpenRequest(
                kind,
                owner,
                POSTING_ID,
                BOND,
                SITE_A,
                side,
                PostingState.ACTIVE,
                PRICE,
                POSTED_QUANTITY,
                /* filledQuantity= */ 0,
                remainingQuantity);
    }

    private static Account createAccount(int id, String name, AccountRole role, Firm firm) {
        return new Account(id, name, role, SecretHash.hashSecret("a-secret-for-the-test-accounts")).withFirm(firm);
    }

    private static void assertViolation(ThrowingCallable check, String expectedMessage) {
        assertThatThrownBy(check).isInstanceOf(Violation.class).hasMessageContaining(expectedMessage);
    }
}
