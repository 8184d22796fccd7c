package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.engine.PostingQuota;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.PassOverCause;
import dev.mulberry.engine.event.TrailerWriter;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.runtime.Violation;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each rule of the order record's two checkers fires on a scripted history, and accepts the right record. */
class OrderRecordCheckerTest {
    private static final Instrument BOND = new Instrument(0, "BOND", 0);
    private static final Account DEALER = new Account(1, "dealer", AccountRole.DEALER, SecretHash.hashSecret(""));
    private static final Account TRADER = new Account(2, "trader", AccountRole.TRADER, SecretHash.hashSecret(""));
    private static final long POSTING_ID = 500;
    private static final long ORDER_ID = 600;
    private static final long LIMIT = 105;
    private static final long PRICE = 100;
    private static final String TRADER_FIELDS = "{\"client_order_id\":\"x\",\"limit_price\":105}";

    private final OrderRecordChecker checker = new OrderRecordChecker();
    private final CommittedLogs logs = new CommittedLogs();
    private long lastIndex;

    @BeforeEach
    void sendRequests() {
        checker.recordRequest(
                TRADER.id(), Order.buy(ORDER_ID, BOND, LIMIT, 10).withClientReference(ClientReference.ofOrderId("x")));
        checker.recordRequest(DEALER.id(), Post.offer(POSTING_ID, BOND, PRICE, 10));
    }

    @Test
    void firstEventMustHaveWhatTheClientSent() {
        checkEvent(createFirstFill(LIMIT, 'x'));

        assertViolation(() -> checkEvent(createFirstFill(LIMIT + 1, 'x')), "price=106");
        assertViolation(() -> checkEvent(createFirstFill(LIMIT, 'y')), "clientOrderId=y");
        assertViolation(() -> checkEvent(createFill().set(EventField.FLAGS, Event.FLAG_FIRST)), "terms=null");
        assertViolation(() -> checkEvent(createEvent(EventType.REJECTED, DEALER, POSTING_ID)), "terms=null");
    }

    @Test
    void laterEventOrEarlierRulesMustHaveNoTerms() {
        Event laterFill = createFirstFill(LIMIT, 'x').set(EventField.FLAGS, 0);

        assertViolation(() -> checkEvent(laterFill), "is no first event");
        assertViolation(
                () -> checker.checkCommit(commitEvent(laterFill), /* rulesVersion= */ 5, List::of), "earlier rules");
    }

    @Test
    void fillMustNameTheBestPriceThatItPassedOver() {
        checkEvent(createFill(), PRICE, PRICE + 1);
        checkEvent(createPassingFill(PRICE - 2), PRICE - 1, PRICE - 2);

        assertViolation(() -> checkEvent(createFill(), PRICE - 1), "does not record that it passed over");
        assertViolation(() -> checkEvent(createPassingFill(PRICE - 1), PRICE - 1, PRICE - 2), "does not record");
        assertViolation(() -> checkEvent(createPassingFill(PRICE - 2), PRICE - 1), "which no posting");
    }

    @Test
    void requestHistoryMustBeTheRequestsOwnEventsOnceAndInOrder() {
        HistoryPage.Event first = readEvent(commitEvent(createFirstFill(LIMIT, 'x')), TRADER_FIELDS);
        HistoryPage.Event second = readEvent(commitEvent(createFill()), "{}");
        HistoryPage.Event foreign = readEvent(commitEvent(createEvent(EventType.REJECTED, TRADER, 1)), "{}");
        checkHistory(TRADER, ORDER_ID, second.eventId(), first, second);

        assertViolation(() -> checkHistory(TRADER, ORDER_ID, second.eventId(), second), "lacks");
        assertViolation(() -> checkHistory(TRADER, ORDER_ID, first.eventId(), first, first), "repeats");
        assertViolation(() -> checkHistory(TRADER, ORDER_ID, first.eventId(), second, first), "misorders");
        assertViolation(() -> checkHistory(TRADER, ORDER_ID, first.eventId(), first, foreign), "foreign event");
    }

    @Test
    void onlyTheTraderReadsTheRecordOfItsOrder() {
        CommittedEvent fill = commitEvent(createFirstFill(LIMIT, 'x'));
        checkHistory(DEALER, POSTING_ID, fill.id(), readEvent(fill, "{}"));

        assertViolation(
                () -> checkHistory(DEALER, POSTING_ID, fill.id(), readEvent(fill, TRADER_FIELDS)), "dealer read");
        assertViolation(() -> checkHistory(TRADER, ORDER_ID, fill.id(), readEvent(fill, "{}")), "trader read");
    }

    @Test
    void accessLogMustHaveOnlyTheReadersRecordsInOrder() {
        RecordReadChecker reads = new RecordReadChecker(logs, TRADER);
        String first = "{\"account\":\"trader\",\"timestamp\":1}";
        String second = "{\"account\":\"trader\",\"timestamp\":2}";
        reads.checkAccessLog("", List.of(first, second));

        assertViolation(() -> reads.checkAccessLog("", List.of(second, first)), "misorders");
        assertViolation(() -> reads.checkAccessLog("", List.of(first.replace("trader", "dealer"))), "must not see");
        assertViolation(() -> reads.checkAccessLog("", List.of("{\"account")), "is not JSON");
    }

    private void checkEvent(Event event, long... offeredPrices) {
        checker.checkCommit(
                commitEvent(event),
                /* rulesVersion= */ 6,
                () -> Arrays.stream(offeredPrices)
                        .mapToObj(price -> new PostingQuota(
                                DEALER.id(),
                                price,
                                0,
                                Side.SELL,
                                PostingState.ACTIVE,
                                price,
                                1,
                                0,
                                0,
                                List.of(),
                                List.of(),
                                0,
                                0,
                                0))
                        .toList());
    }

    private void checkHistory(Account reader, long requestId, EventId seenId, HistoryPage.Event... events) {
        new RecordReadChecker(logs, reader)
                .checkRequestHistory(reader.id(), requestId, List.of(events), seenId, /* mayBeArchived= */ false);
    }

    private CommittedEvent commitEvent(Event event) {
        lastIndex++;
        CommittedEvent committed =
                new CommittedEvent(new EventId(0, 0, lastIndex), lastIndex, event.setTime(lastIndex, lastIndex));
        logs.addEvent(0, committed);
        return committed;
    }

    private static HistoryPage.Event readEvent(CommittedEvent committed, String fieldsJson) {
        Event event = committed.event();
        return new HistoryPage.Event(
                committed.id(), event.getTimestamp(), event.getType().name(), fieldsJson);
    }

    private static Event createFirstFill(long limit, char clientOrderId) {
        Event fill = createFill().set(EventField.FLAGS, Event.FLAG_FIRST);
        TrailerWriter trailer = new TrailerWriter();
        trailer.addOrderTerms(fill, TimeInForce.IOC.value(), limit);
        trailer.addClientReference(fill, new UnsafeBuffer(new byte[] {1, (byte) clientOrderId, 0, 0}), 0, 4);
        return fill;
    }

    private static Event createPassingFill(long bestPrice) {
        Event fill = createFill();
        new TrailerWriter().addPassedPrice(fill, bestPrice, PassOverCause.WITHIN_BOUND);
        return fill;
    }

    private static Event createFill() {
        return createEvent(EventType.FILL, TRADER, ORDER_ID)
                .set(EventField.SIDE, Side.BUY.value())
                .set(EventField.PRICE, PRICE)
                .set(EventField.FILLED_QUANTITY, 10)
                .set(EventField.POSTING_ACCOUNT_ID, DEALER.id())
                .set(EventField.POSTING_REQUEST_ID, POSTING_ID);
    }

    private static Event createEvent(EventType type, Account account, long requestId) {
        return new Event().reset(type).set(EventField.ACCOUNT_ID, account.id()).set(EventField.REQUEST_ID, requestId);
    }

    private static void assertViolation(Runnable check, String expectedText) {
        assertThatThrownBy(check::run).isInstanceOf(Violation.class).hasMessageContaining(expectedText);
    }
}
