package dev.mulberry.testbed.market;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CentralBookTest {
    private final List<String> fills = new ArrayList<>();
    private final CentralBook book = new CentralBook((_, price, quantity) -> fills.add(quantity + "@" + price));
    private int requestCount;

    @Test
    void matchesByPriceThenTimeWithinTheLimit() {
        int older = postOffer(101, 10, 0);
        int newer = postOffer(101, 10, 0);
        postOffer(102, 10, 0);
        postOffer(100, 10, 0);
        sendBuy(TimeInForce.IOC, 101, 15);
        assertThat(book.getOpenQuantity(0, older)).isEqualTo(5);
        assertThat(book.getOpenQuantity(0, newer)).isEqualTo(10);
        sendBuy(TimeInForce.IOC, 101, 100);
        assertThat(fills).containsExactly("10@100", "5@101", "5@101", "10@101");
    }

    @Test
    void sellsToTheHighestBidFirst() {
        applyTerms(Terms.createPost(Side.BUY, 98, 10, 0));
        applyTerms(Terms.createPost(Side.BUY, 99, 10, 0));
        applyTerms(Terms.createOrder(Side.SELL, TimeInForce.IOC, 98, 15, 0));
        assertThat(fills).containsExactly("10@99", "5@98");
    }

    @Test
    void fillsFokAndMinimumOrdersOverSeveralPostingsOrNotAtAll() {
        postOffer(100, 10, 0);
        postOffer(100, 10, 0);
        sendBuy(TimeInForce.FOK, 100, 21);
        applyTerms(Terms.createOrder(Side.BUY, TimeInForce.IOC, 100, 30, 21));
        assertThat(fills).isEmpty();
        sendBuy(TimeInForce.FOK, 100, 20);
        assertThat(fills).containsExactly("10@100", "10@100");
    }

    @Test
    void tradesRemainderBelowThePostingMinimumOnlyInFull() {
        postOffer(100, 100, 60);
        for (long quantity : new long[] {59, 70, 29, 30}) {
            sendBuy(TimeInForce.IOC, 100, quantity);
        }
        assertThat(fills).containsExactly("70@100", "30@100");
    }

    @Test
    void increaseLosesPriorityAndAmendedQuantityIncludesFills() {
        int increased = postOffer(100, 10, 0);
        int reduced = postOffer(100, 10, 0);
        applyTerms(Terms.createAmend(increased, 0, 20));
        sendBuy(TimeInForce.IOC, 100, 4);
        applyTerms(Terms.createAmend(reduced, 0, 5));
        sendBuy(TimeInForce.IOC, 100, 100);
        assertThat(fills).containsExactly("4@100", "1@100", "20@100");
    }

    @Test
    void restingOrderMatchesNewAndRepricedPostingsUntilCancelled() {
        int order = sendBuy(TimeInForce.DAY, 100, 30);
        postOffer(99, 10, 0);
        applyTerms(Terms.createAmend(postOffer(101, 10, 0), 100, 0));
        applyTerms(Terms.createCancel(order));
        postOffer(99, 10, 0);
        assertThat(fills).containsExactly("10@99", "10@100");
    }

    @Test
    void orderPassesOverADealerThatBlocksItsFirm() {
        CentralBook restricted =
                new CentralBook(Relationships.SOME_BLOCKED, (_, price, quantity) -> fills.add(quantity + "@" + price));
        restricted.applyRequest(0, new Request(0, 0, /* account= */ 0, 1, 0, Terms.createPost(Side.SELL, 99, 10, 0)));
        restricted.applyRequest(1, new Request(0, 0, 1, 1, 0, Terms.createPost(Side.SELL, 100, 10, 0)));
        restricted.applyRequest(
                2, new Request(0, 0, 2, 1, 0, Terms.createOrder(Side.BUY, TimeInForce.IOC, 100, 15, 0)));
        assertThat(fills).containsExactly("10@100");
    }

    private int postOffer(long price, long quantity, long minQuantity) {
        return applyTerms(Terms.createPost(Side.SELL, price, quantity, minQuantity));
    }

    private int sendBuy(TimeInForce timeInForce, long price, long quantity) {
        return applyTerms(Terms.createOrder(Side.BUY, timeInForce, price, quantity, 0));
    }

    private int applyTerms(Terms terms) {
        requestCount++;
        book.applyRequest(requestCount, new Request(0, 0, 0, requestCount, 0, terms));
        return requestCount;
    }
}
