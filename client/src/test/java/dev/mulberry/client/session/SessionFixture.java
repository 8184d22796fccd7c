package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** A {@link SessionCore} on a virtual clock, with a listener that records each event as a line. */
abstract class SessionFixture implements SessionListener {
    static final Instrument BOND = new Instrument(5, "BOND", FakeSite.SHARD);
    static final SessionOptions OPTIONS = SessionOptions.of("trader-1", "secret");

    final List<String> events = new ArrayList<>();
    FakeSite site = new FakeSite(0);
    SessionCore core;

    private long nowNanos = 1;

    void startSession(SessionOptions options) {
        core = new SessionCore(site, options, this, new SessionCodecs(), () -> nowNanos, new Random(7));
        advanceMillis(5);
    }

    void advanceMillis(int millis) {
        for (int step = 0; step < millis; step++) {
            skipMillis(1);
            core.poll();
            site.deliverMessages();
        }
    }

    /** Moves the clock without running anything, as a pause of the client process does. */
    void skipMillis(int millis) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
    }

    void sendOrder(long requestId) {
        sendRequest(Order.buy(requestId, BOND, 100, 10));
    }

    void sendRequest(Request request) {
        advanceMillis(1);
        core.sendRequest(request);
        advanceMillis(1);
    }

    void killActiveNode() {
        advanceMillis(1);
        site.setActiveNodeState(FakeSite.NodeState.DOWN);
        advanceMillis(5);
    }

    void assertEvents(String... expected) {
        advanceMillis(1);
        assertThat(events).containsExactly(expected);
    }

    @Override
    public void onReport(Report report) {
        events.add(report.type() + " " + report.requestId());
    }

    @Override
    public void onRepeatedAnswer(Report report) {
        events.add("repeated " + report.requestId());
    }

    @Override
    public void onConfirmed(int shard, int origin, long position) {
        events.add("confirmed " + new EventId(shard, origin, position));
    }

    @Override
    public void onRejected(Request request, Reason reason, String detail) {
        events.add(reason + " " + request.requestId());
    }

    @Override
    public void onMassCancelAccepted(Request request) {
        events.add("accepted " + request.requestId());
    }

    @Override
    public void onCancelRelayed(Request cancel, int acceptingSite) {
        events.add("relayed " + cancel.requestId() + " to " + acceptingSite);
    }

    @Override
    public void onHistoryLost(EventId lastSurvivor) {
        events.add("lost after " + lastSurvivor);
    }

    @Override
    public void onClosed(MulberryException cause) {
        events.add(cause == null ? "closed" : "closed " + cause.getReason());
    }
}
