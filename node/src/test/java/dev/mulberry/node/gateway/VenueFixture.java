package dev.mulberry.node.gateway;

import static dev.mulberry.node.gateway.FakeVenue.SECRET;
import static dev.mulberry.node.gateway.FakeVenue.SITE_A;

/** A venue in which {@code dealer-1} has posted instrument 0 as request 1, and {@code trader-1} is logged on. */
abstract class VenueFixture {
    static final long POSTED_QUANTITY = 3_000_000;

    final FakeVenue venue = new FakeVenue(1);
    final FakeLeader leader = venue.getLeader(SITE_A, 0);
    final FakeClient dealer = venue.connect("a1", "dealer-1");
    final FakeClient trader = venue.connect("a2", "trader-1");

    VenueFixture() {
        dealer.post(1, 0, POSTED_QUANTITY);
        venue.runMillis(30);
    }

    /** Buys one unit per request id, ten orders per millisecond. */
    void buyUnits(FakeClient client, int firstRequestId, int orderCount) {
        for (int requestId = firstRequestId; requestId < firstRequestId + orderCount; requestId++) {
            client.buy(requestId, 0, 1);
            venue.runMillis(requestId % 10 == 0 ? 1 : 0);
        }
        venue.runMillis(30);
    }

    FakeClient reconnect(FakeClient previous, String nodeName, String account) {
        previous.disconnect();
        return venue.openConnection(nodeName).logOn(account, SECRET).resumeFrom(previous);
    }
}
