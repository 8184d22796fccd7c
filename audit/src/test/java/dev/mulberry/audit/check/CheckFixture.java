package dev.mulberry.audit.check;

import dev.mulberry.audit.record.ArchiveRead;
import dev.mulberry.audit.record.Incidents;
import dev.mulberry.audit.record.Incidents.Retirement;
import dev.mulberry.audit.record.Incidents.SiteUpgrade;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.TimeInForce;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A valid record of one posting that an order has sold out, and the steps that several tests add to it. */
abstract class CheckFixture {
    static final int SITE_A = 0;
    static final int SITE_B = 1;
    static final int SITE_C = 2;
    static final long READ_ID = 1;

    final RecordBuilder builder = new RecordBuilder();
    final Post soldOutPosting = builder.addPosting(SITE_A, 100);
    final Order order = builder.sendOrder(SITE_B, 100);
    final Report fill = builder.addFill(SITE_B, order, soldOutPosting);

    /**
     * Parks a better offer at site a, waits until its links count as healthy, and then runs {@code action} once a
     * second.
     */
    final void holdParkedOffer(int secondCount, Runnable action) {
        builder.shareOfSiteA = 5;
        builder.postedPrice--;
        Post parked = builder.addPosting(SITE_A, 5);
        builder.postedPrice++;
        builder.addPark(SITE_A, parked);
        for (int second = -7; second < secondCount; second++) {
            builder.exchangeAcknowledgementsForOneSecond();
            if (second >= 0) {
                action.run();
            }
        }
        builder.nowNanos += TimeUnit.SECONDS.toNanos(3);
        builder.answerCancel(SITE_A, builder.sendCancel(SITE_A, parked), ReportType.CANCELLED, 0);
    }

    final Order sendDayOrder(int site) {
        return builder.sendRequest(
                builder.trader,
                site,
                Order.buy(builder.nowNanos, RecordBuilder.BOND, RecordBuilder.PRICE, 5)
                        .withTimeInForce(TimeInForce.DAY));
    }

    final void expireOrderBesidePosting(long localShare, Reason reason) {
        builder.shareOfSiteA = localShare;
        builder.expiryReason = reason;
        Post post = builder.addPosting(SITE_A, 5);
        builder.addEvent(
                builder.addUnshippedOrderReport(SITE_A, builder.sendOrder(SITE_A, 5), ReportType.EXPIRED, 0),
                "ORDER_EXPIRED");
        builder.answerCancel(SITE_A, builder.sendCancel(SITE_A, post), ReportType.CANCELLED, 0);
    }

    final void fillSecondPostingFirst(long firstPrice) {
        builder.shareOfSiteA = 5;
        builder.postedPrice = firstPrice;
        Post first = builder.addPosting(SITE_A, 5);
        builder.postedPrice = RecordBuilder.PRICE;
        fillFromNewPosting(SITE_A, builder.sendOrder(SITE_A, 5));
        builder.answerCancel(SITE_A, builder.sendCancel(SITE_A, first), ReportType.CANCELLED, 0);
    }

    final void cancelWithReason(Request target, Reason reason, long filledQuantity) {
        builder.dealerReason = reason;
        Cancel cancel = new Cancel(++builder.nowNanos, RecordBuilder.BOND, target.requestId());
        builder.answerCancel(
                SITE_C, builder.sendRequest(builder.dealer, SITE_C, cancel), ReportType.CANCELLED, filledQuantity);
    }

    final void rejectAmend(Reason reason) {
        builder.dealerReason = reason;
        Amend amend =
                builder.sendRequest(builder.dealer, SITE_A, Amend.ofQuantity(++builder.nowNanos, soldOutPosting, 5));
        builder.addDealerReport(
                SITE_A, ReportType.REJECTED, amend.requestId(), amend.targetRequestId(), 0, Protocol.UNKNOWN_QUANTITY);
    }

    final void limitTrader(long maxQuantity, long maxRequestsPerSecond) {
        builder.incidents
                .limits()
                .add(new Incidents.Limit(builder.trader.accountId(), maxQuantity, maxRequestsPerSecond));
    }

    final void disconnectDealer() {
        builder.dealer.observations().add(new Observation.Disconnected(++builder.nowNanos));
    }

    final void cancelWithoutRequest() {
        builder.addDealerReport(SITE_A, ReportType.CANCELLED, 0, soldOutPosting.requestId(), 0, 100);
    }

    final void addArchiveRead(ArchiveRead.Kind kind, int startIndex, int endIndex) {
        List<EventId> events = RecordBuilder.OLD_EVENTS;
        builder.archiveReads.add(new ArchiveRead(kind, SITE_A, events, events.subList(startIndex, endIndex), false));
    }

    final void cancelPostingByEarlierMassCancel() {
        builder.addMassCancel(SITE_A, 1, 0);
        Post post = builder.addPosting(SITE_A, 5);
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, 5), post);
        builder.addCancelEvent(SITE_A, 1, post);
    }

    final void fillFromNewPosting(int site, Order newOrder) {
        builder.addFill(site, newOrder, builder.addPosting(SITE_A, newOrder.quantity()));
    }

    final void fillQueuedOrder(int delaySeconds) {
        Order queued = builder.sendOrder(SITE_B, 5);
        builder.addEventWithoutReport(
                SITE_B, "ORDER_QUEUED", builder.trader.accountId(), queued.requestId(), RecordBuilder.PRICE);
        builder.nowNanos += TimeUnit.SECONDS.toNanos(delaySeconds);
        fillFromNewPosting(SITE_B, queued);
    }

    final Post addImportedPostingWithSuspensionTimeout() {
        Post post = builder.sendRequest(
                builder.dealer,
                SITE_A,
                Post.offer(++builder.nowNanos, RecordBuilder.BOND, RecordBuilder.PRICE, 5)
                        .withSuspendAfterSilence(Duration.ofSeconds(2)));
        builder.addDealerReport(SITE_A, ReportType.POSTED, post.requestId(), 0, 5, Protocol.UNKNOWN_QUANTITY);
        builder.addSiteEvent(SITE_B, "IMPORTED", List.of());
        return post;
    }

    final void fillWithoutLastEventOfHome(int delaySeconds) {
        Post post = addImportedPostingWithSuspensionTimeout();
        builder.addSiteEvent(SITE_A, "IMPORTED", List.of());
        // The import at site c proves that the home has logged the event.
        builder.addSiteEvent(SITE_C, "IMPORTED", List.of());
        builder.nowNanos += TimeUnit.SECONDS.toNanos(delaySeconds);
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, 5), post);
    }

    /** Upgrades site a and then site c. Between the two, both log an event, and only {@code importingSites} import. */
    final void upgradeSites(List<Integer> importingSites) {
        builder.incidents.siteUpgrades().add(new SiteUpgrade(SITE_A, builder.nowNanos));
        builder.nowNanos += TimeUnit.SECONDS.toNanos(2);
        builder.exchangeAcknowledgementsForOneSecond();
        builder.addSiteEvent(SITE_A, "PARK", List.of());
        builder.addSiteEvent(SITE_C, "PARK", List.of());
        builder.nowNanos += TimeUnit.SECONDS.toNanos(31);
        importingSites.forEach(site -> builder.addSiteEvent(site, "IMPORTED", List.of()));
        builder.incidents.siteUpgrades().add(new SiteUpgrade(SITE_C, ++builder.nowNanos));
        builder.exchangeAcknowledgementsForOneSecond();
    }

    final Order restOrderAtRetiredSite() {
        Order restingOrder = sendDayOrder(SITE_C);
        builder.addEvent(builder.addUnshippedOrderReport(SITE_C, restingOrder, ReportType.RESTING, 0));
        builder.incidents.retirements().add(new Retirement(SITE_C, 0));
        return restingOrder;
    }

    final void addUnfilledOrder(TimeInForce timeInForce, ReportType answer) {
        Order unfilled = Order.buy(builder.nowNanos, RecordBuilder.BOND, RecordBuilder.PRICE, 5)
                .withTimeInForce(timeInForce);
        builder.sendRequest(builder.trader, SITE_A, unfilled);
        builder.expiryReason = Reason.NO_LOCAL_QUOTA;
        builder.addEvent(builder.addUnshippedOrderReport(SITE_A, unfilled, answer, 0), "ORDER_" + answer);
    }
}
