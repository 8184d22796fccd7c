package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.EventId;
import dev.mulberry.fix.loop.PagedTasks;
import dev.mulberry.fix.recovery.ReportCursor;
import dev.mulberry.fix.session.MessageStore;
import dev.mulberry.fix.session.SessionId;
import dev.mulberry.fix.store.SessionProperties;
import dev.mulberry.fix.store.Store;
import dev.mulberry.fix.store.StoreFixtures;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Side;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway of each release wrote a fixture. It was killed at a partitioned site, with its last request unanswered. */
class ReleasedDirectoryTest {
    private static final String DEALER = new SessionId("dealer-1", /* dropCopy= */ false).toString();
    private static final String TRADER = new SessionId("trader-1", /* dropCopy= */ false).toString();

    /** Release 0.6.0 keeps an accepted mass cancel open, so that it can repeat it at another site. */
    @ParameterizedTest
    @CsvSource({
        "gateway-0.5.0.zip, '', raise PENDING_REPLACE 50@91, 0",
        "gateway-0.6.0.zip, mass, raise ACCEPTED 50@91;unanswered PENDING_NEW 50@92, 0",
        "gateway-0.7.0.zip, mass, raise ACCEPTED 50@91;unanswered PENDING_NEW 50@92, 2"
    })
    void opensWholeAtEveryStart(
            String fixture, String openDealerRequests, String openTraderOrders, int newsCount, @TempDir Path directory)
            throws IOException {
        StoreFixtures.unpackFixture(fixture, directory);

        for (int start = 0; start < 2; start++) {
            try (Store store = new Store(directory)) {
                assertDealerState(store, openDealerRequests, newsCount);
                assertTraderState(store, openTraderOrders.split(";"));
            }
        }
    }

    /** A second dealer's offer of 1,500 was reduced for the side that it replaced, whose cancel is pending. */
    @Test
    void keepsTheSizeOfAReducedQuote(@TempDir Path directory) throws IOException {
        String session = new SessionId("dealer-2", /* dropCopy= */ false).toString();
        try (Store store = new Store(StoreFixtures.unpackFixture("gateway-0.7.0.zip", directory))) {
            OrderStore orders = new OrderStore(store, session);

            assertThat(describeOpenOrders(orders))
                    .containsExactly("reprice PENDING_CANCEL 900@104", "reduced ACCEPTED 900@103");
            assertThat(PagedTasks.collectRows(orders::scanOpenOrders))
                    .map(order -> order.quote().size())
                    .containsExactly(900L, 1500L);
            assertThat(PagedTasks.collectRows(orders::scanOpenRequests))
                    .map(FixRequest::kind)
                    .containsExactly(FixRequest.Kind.CANCEL);
            assertThat(String.join(
                            "",
                            new MessageStore(store, session, new SessionProperties(store, session)).readMessagePage(7)))
                    .contains("34=7", "117=reduced");
        }
    }

    private static void assertDealerState(Store store, String expectedOpenRequests, int newsCount) {
        OrderStore orders = new OrderStore(store, DEALER);
        assertThat(describeOpenOrders(orders))
                .containsExactly("offer ACCEPTED 896@100", "quote ACCEPTED 600@98", "quote ACCEPTED 300@101");
        assertThat(orders.findOrder("offer").map(FixOrder::booking))
                .contains(new Booking(
                        "BOOK", List.of(new Booking.Party("alice", "D", "11", List.of())), /* route= */ null));
        for (Side side : List.of(Side.BUY, Side.SELL)) {
            assertThat(orders.findQuote("BOND2", side).filter(FixOrder::isCurrentQuote))
                    .isPresent();
        }
        assertThat(orders.findRequest("mass").map(FixRequest::kind)).contains(FixRequest.Kind.MASS_CANCEL);
        // Release 0.7.0 added the hash to the key.
        String termsHash = ""
                + QuoteParser.hashTerms(
                        OrderEntryFixture.parseMessage("S", "117=quote|55=BOND2|132=98|134=600|133=101|135=300"));
        assertThat(orders.findRequest("S\u0001quote")
                        .or(() -> orders.findRequest("S\u0001quote\u0001" + termsHash))
                        .orElseThrow()
                        .quotes()
                        .entries())
                .hasSize(1);
        assertThat(PagedTasks.collectRows(orders::scanOpenRequests).stream()
                        .map(FixRequest::clOrdId)
                        .collect(Collectors.joining()))
                .isEqualTo(expectedOpenRequests);
        assertThat(describeUnconfirmedFills(orders)).containsExactly("offer 4");
        assertSession(store, DEALER, 5, newsCount, "531=7", "150=0", "297=0", "150=F");
    }

    private static void assertTraderState(Store store, String[] expectedOpenOrders) {
        OrderStore orders = new OrderStore(store, TRADER);
        assertThat(describeOpenOrders(orders)).containsExactly(expectedOpenOrders);
        assertThat(orders.findOrder("rest")).isEqualTo(orders.findOrder("raise"));
        assertThat(orders.findOrder("buy").map(FixOrder::filledQuantity)).contains(4L);
        assertThat(PagedTasks.collectRows(orders::scanOpenRequests))
                .map(FixRequest::clOrdId)
                .containsExactly("unanswered");
        assertThat(describeUnconfirmedFills(orders)).containsExactly("buy 4");
        assertSession(store, TRADER, 7, /* newsCount= */ 0, "150=0", "150=5", "150=F", "150=I");
    }

    /** @param sentFields one field of each message between the Logon and the News, which are not stored */
    private static void assertSession(
            Store store, String session, int nextInboundSequence, int newsCount, String... sentFields) {
        SessionProperties properties = new SessionProperties(store, session);
        MessageStore messages = new MessageStore(store, session, properties);
        assertThat(new ReportCursor(properties).readResumePoint().token().getStartedShardMask())
                .isNotZero();
        assertThat(messages.getNextInboundSequence()).isEqualTo(nextInboundSequence);
        assertThat(messages.getNextOutboundSequence()).isEqualTo(sentFields.length + newsCount + 2);
        for (int index = 0; index < sentFields.length; index++) {
            assertThat(String.join("", messages.readMessagePage(index + 2)))
                    .contains("34=" + (index + 2), sentFields[index]);
        }
    }

    private static List<String> describeOpenOrders(OrderStore orders) {
        return PagedTasks.collectRows(orders::scanOpenOrders).stream()
                .map(order -> order.clOrdId() + " " + order.state() + " " + order.computeLeavesQuantity() + "@"
                        + Prices.format(order.terms().price()))
                .toList();
    }

    private static List<String> describeUnconfirmedFills(OrderStore orders) {
        List<Fill> fills = PagedTasks.collectRows(visitor ->
                orders.getUnconfirmedFills().removeFillsThrough(new EventId(0, 0, Integer.MAX_VALUE), visitor));
        return fills.stream()
                .map(fill -> fill.clOrdId() + " " + fill.quantity())
                .toList();
    }
}
