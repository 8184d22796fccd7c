package dev.mulberry.engine.ledger;

import dev.mulberry.engine.command.AmendCommandDecoder;
import dev.mulberry.engine.command.OrderCommandDecoder;
import dev.mulberry.engine.command.PostCommandDecoder;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.TrailerWriter;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.state.KeyHash;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The client request being run. The instance is reused; an argument that its kind lacks is 0. */
public final class Request {
    public static final long NOT_PENDING = -1;

    public int accountId;
    public long requestId;
    public int instrumentId;
    public long targetRequestId;
    public short side;
    public short timeInForce;
    public long price;
    public long quantity;
    public long minQuantity;

    /** A posting's suspension timeout or an order's quota wait. */
    public int timeoutMillis;

    /** The suspension timeout of a posting that sets none. It is not hashed. */
    public int defaultTimeoutMillis;

    public int priceProtectionBps;

    /** See {@code Replacements}. */
    public long replacedRequestId;

    public long replacedTimestamp;

    /** See {@link Event#getSenderTag}. */
    public int senderTag;

    /** The template id of the command, or 0 for a request that is not new. */
    public int commandTemplateId;

    /** The encoded {@code ClientReference}, within the entry that is being applied. */
    private DirectBuffer clientReferenceBuffer = new UnsafeBuffer();

    private int clientReferenceOffset;
    private int clientReferenceLength;

    /** The value of the reason with which the request is rejected whatever the shard's state, or that of NONE. */
    public short rejectionReason;

    /** See {@link EventField#SENDER_ID}. */
    public long senderId;

    /** See {@link EventField#AGE_MILLIS}. */
    public long ageMillis;

    /** The timestamp of the event that made the request pending, or {@link #NOT_PENDING}. */
    public long pendingTimestamp;

    /** See {@link EventField#FORWARDER}. */
    private int forwarder;

    /** Returns whether {@code id} can be the id of an account or an instrument. */
    public static boolean isValidId(int id) {
        return id >= 0 && id <= EngineSettings.MAX_ID;
    }

    public Request reset(int newAccountId, long newRequestId, int newInstrumentId, long newTargetRequestId) {
        accountId = newAccountId;
        requestId = newRequestId;
        instrumentId = newInstrumentId;
        targetRequestId = newTargetRequestId;
        side = 0;
        timeInForce = 0;
        price = 0;
        quantity = 0;
        minQuantity = 0;
        timeoutMillis = 0;
        defaultTimeoutMillis = 0;
        priceProtectionBps = 0;
        replacedRequestId = 0;
        replacedTimestamp = 0;
        senderTag = 0;
        commandTemplateId = 0;
        clientReferenceLength = 0;
        rejectionReason = 0;
        senderId = 0;
        ageMillis = 0;
        forwarder = 0;
        pendingTimestamp = NOT_PENDING;
        return this;
    }

    public Request loadPending(PendingRequests pending, int row) {
        reset(
                pending.getAccountId(row),
                pending.getRequestId(row),
                pending.getInstrumentId(row),
                pending.getTargetRequestId(row));
        forwarder = pending.getForwarder(row);
        pendingTimestamp = pending.getTimestamp(row);
        price = pending.getPrice(row);
        quantity = pending.getQuantity(row);
        return this;
    }

    /**
     * Hashes what makes two requests with one id different. It equals {@link #hashRules4Arguments} for an amend or a
     * cancel.
     */
    public long hashArguments(int templateId) {
        long options = ((long) timeoutMillis << Integer.SIZE) | Integer.toUnsignedLong(priceProtectionBps);
        long hash = hashRules4Arguments(templateId);
        boolean hasOptions =
                templateId == PostCommandDecoder.TEMPLATE_ID || templateId == OrderCommandDecoder.TEMPLATE_ID;
        return hasOptions ? KeyHash.combine(hash, options) : hash;
    }

    /** Returns the hash that rules versions 1 to 4 record. */
    public long hashRules4Arguments(int templateId) {
        long kind = ((long) templateId << Integer.SIZE) | ((long) side << Short.SIZE) | timeInForce;
        return KeyHash.combine(
                KeyHash.combine(KeyHash.combine(kind, targetRequestId), price), KeyHash.combine(quantity, minQuantity));
    }

    /** Takes the {@code length} bytes that follow a command's block as its client reference, if they can be one. */
    public void setClientReference(DirectBuffer buffer, int offset, int length) {
        if (length > 0 && length <= TrailerWriter.MAX_CLIENT_REFERENCE_BYTES) {
            clientReferenceBuffer = buffer;
            clientReferenceOffset = offset;
            clientReferenceLength = length;
        }
    }

    /** Adds to the first event of a post, amend or order what the event's fields do not state. */
    void describeFirstAnswer(Event event, TrailerWriter trailer) {
        event.setSenderTag(senderTag);
        if (event.getType() == EventType.REJECTED) {
            boolean hasSide = commandTemplateId != AmendCommandDecoder.TEMPLATE_ID;
            trailer.addRejectedTerms(event, hasSide ? side : Side.NULL_VAL.value(), price, quantity);
        }
        if (commandTemplateId == OrderCommandDecoder.TEMPLATE_ID) {
            trailer.addOrderTerms(event, timeInForce, price);
            trailer.addOrderOptions(event, minQuantity, timeoutMillis, priceProtectionBps);
        }
        if (clientReferenceLength > 0) {
            trailer.addClientReference(event, clientReferenceBuffer, clientReferenceOffset, clientReferenceLength);
        }
    }

    public Event beginAnswer(EventLog log, EventType type, int postingSite) {
        return log.beginAnswer(type, accountId, requestId, instrumentId)
                .set(EventField.TARGET_REQUEST_ID, targetRequestId)
                .set(EventField.POSTING_SITE, postingSite)
                .set(EventField.FORWARDER, forwarder);
    }

    public void reject(EventLog log, Reason reason) {
        log.append(beginAnswer(log, EventType.REJECTED, 0).set(EventField.REASON, reason.value()));
    }
}
