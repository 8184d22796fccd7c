package dev.mulberry.engine.ledger;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.TrailerWriter;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.WorkBudget;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.RunningHash;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The one way into the ledger. It stamps and encodes local events, and applies and publishes events of any origin. */
public final class EventLog {
    private static final long NOTHING_IMPORTED = 0;

    /** Only IMPORTED events arrived. Acknowledging those at once would never end. */
    private static final long ACKNOWLEDGE_BEFORE_NEXT_EVENT = 1;

    private static final long ACKNOWLEDGE_NOW = 2;

    private final OriginLogs logs;
    private final ShardClock clock;
    private final Controls controls;
    private final Membership membership;
    private final Ledger ledger;
    private final EngineListener listener;
    private final WorkBudget budget;
    private final int localSite;
    private long acknowledgementUrgency;
    private final Event sharedEvent = new Event();
    private final Event acknowledgement = new Event();
    private final TrailerWriter trailerWriter = new TrailerWriter();
    private final UnsafeBuffer encoding = new UnsafeBuffer(new byte[EventCodec.MAX_EVENT_BYTES]);

    /** Valid during one entry, so not part of the state. */
    private boolean originVerified;

    /** The request whose first answer is yet to be logged. Valid during one command, so not part of the state. */
    private @Nullable Request unansweredRequest;

    public EventLog(ShardState state, EngineListener listener) {
        logs = state.logs();
        clock = state.clock();
        controls = state.controls();
        membership = state.membership();
        ledger = new Ledger(state);
        this.listener = listener;
        budget = state.budget();
        localSite = state.getLocalSite();
        state.store()
                .addScalar(
                        "eventLog.acknowledgementUrgency",
                        () -> acknowledgementUrgency,
                        value -> acknowledgementUrgency = value);
    }

    public void beginEntry(long wallNanos, long shardTimeNanos, boolean entryOriginVerified) {
        clock.beginEntry(wallNanos, shardTimeNanos);
        originVerified = entryOriginVerified;
    }

    /** Returns why this site may append no event in the current entry, or {@code NONE}. */
    public Reason getRefusalReason() {
        if (membership.isLocalSiteRetired()) {
            return Reason.SITE_RETIRED;
        }
        if (!originVerified || membership.isJoining()) {
            return Reason.UNAVAILABLE;
        }
        return clock.getWallNanos() == HybridTimestamp.UNSTAMPED ? Reason.CLOCK_UNSYNCHRONIZED : Reason.NONE;
    }

    public boolean canAppend() {
        return getRefusalReason() == Reason.NONE;
    }

    /** Returns a reused event to fill in and {@link #append}. It is valid until the next call. */
    public Event beginEvent(EventType type) {
        return sharedEvent.reset(type);
    }

    public Event beginAnswer(EventType type, int accountId, long requestId, int instrumentId) {
        return beginEvent(type)
                .set(EventField.ACCOUNT_ID, accountId)
                .set(EventField.REQUEST_ID, requestId)
                .set(EventField.INSTRUMENT_ID, instrumentId);
    }

    /** Has the next event that answers {@code request} carry its tag, terms and client reference. Null ends that. */
    public void setUnansweredRequest(@Nullable Request request) {
        unansweredRequest = hasTrailers() ? request : null;
    }

    /** Returns whether the rules of the current entry record trailers. */
    public boolean hasTrailers() {
        return controls.getRulesVersion() >= EventCodec.EXTENDED_LAYOUT_RULES_VERSION;
    }

    public TrailerWriter getTrailerWriter() {
        return trailerWriter;
    }

    /** Appends a local event, after an IMPORTED event if it depends on imports that the log does not name yet. */
    public void append(Event event) {
        acknowledgeImports();
        appendBeforeAcknowledgement(event);
    }

    /** Appends a local event whose effect depends on no unacknowledged import, so that peers see it first. */
    public void appendBeforeAcknowledgement(Event event) {
        if (clock.getWallNanos() == HybridTimestamp.UNSTAMPED || !originVerified) {
            throw new IllegalStateException("event appended in an unstamped or unverified entry: " + event);
        }
        Request request = unansweredRequest;
        if (request != null && event.getRequestId() == request.requestId && event.getAccountId() == request.accountId) {
            request.describeFirstAnswer(event, trailerWriter);
            unansweredRequest = null;
        }
        budget.spendRows(WorkBudget.ROWS_PER_EVENT * (1L + event.getItemCount()));
        boolean extended = controls.getRulesVersion() >= EventCodec.EXTENDED_LAYOUT_RULES_VERSION;
        int length =
                EventCodec.encode(event.setTime(clock.issueTimestamp(), clock.getWallNanos()), extended, encoding, 0);
        applyAndPublish(localSite, event, RunningHash.extend(logs.getRunningHash(localSite), encoding, 0, length));
    }

    /** Logs an IMPORTED event unless the last one is current. */
    public void acknowledgeImports() {
        if (acknowledgementUrgency == NOTHING_IMPORTED) {
            return;
        }
        acknowledgementUrgency = NOTHING_IMPORTED;
        acknowledgement.reset(EventType.IMPORTED);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            acknowledgement.set(EventField.getIndexField(site), site == localSite ? 0 : logs.getLastIndex(site));
        }
        appendBeforeAcknowledgement(acknowledgement);
    }

    /** Has an IMPORTED event logged as soon as possible, for events that came in a snapshot. */
    public void requireAcknowledgement() {
        acknowledgementUrgency = ACKNOWLEDGE_NOW;
    }

    public boolean isAcknowledgementDue() {
        return acknowledgementUrgency == ACKNOWLEDGE_NOW;
    }

    /** Applies the next event of another origin, whose dependencies this site has. */
    public void importEvent(int origin, Event event, long runningHash) {
        clock.mergeTimestamp(event.getTimestamp());
        long urgency = event.getType() == EventType.IMPORTED ? ACKNOWLEDGE_BEFORE_NEXT_EVENT : ACKNOWLEDGE_NOW;
        acknowledgementUrgency = Math.max(acknowledgementUrgency, urgency);
        applyAndPublish(origin, event, runningHash);
    }

    private void applyAndPublish(int origin, Event event, long runningHash) {
        long index = logs.append(origin, event, runningHash);
        ledger.apply(origin, index, event);
        listener.onEvent(origin, index, runningHash, event);
    }
}
