package dev.mulberry.fix.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quickfix.field.BusinessRejectReason;
import quickfix.field.MsgType;
import quickfix.field.RefMsgType;
import quickfix.field.RefSeqNum;
import quickfix.field.Text;

/** A FIX message under construction. */
public final class OutboundMessage {
    private static final int TYPICAL_BODY_LENGTH = 320;

    private final String type;
    private final OutboundFields fields = new OutboundFields();

    /** Written last, because a parser would take a later field for part of the group if the group allows that tag. */
    private @Nullable OutboundFields groups;

    private @Nullable Route route;
    private boolean resendable = true;
    private boolean possibleResend;

    private OutboundMessage(String type) {
        this.type = type;
    }

    public static OutboundMessage ofType(String messageType) {
        return new OutboundMessage(messageType);
    }

    /** Refuses {@code request} with a BusinessMessageReject. */
    public static OutboundMessage createBusinessReject(InboundMessage request, int reason, String text) {
        return ofType(MsgType.BUSINESS_MESSAGE_REJECT)
                .reverseRoute(request)
                .set(RefSeqNum.FIELD, request.getSequence())
                .set(RefMsgType.FIELD, request.getType())
                .set(BusinessRejectReason.FIELD, reason)
                .set(Text.FIELD, text);
    }

    /** Addresses the third party for which {@code request} was sent, if any. */
    public OutboundMessage reverseRoute(InboundMessage request) {
        return setRoute(Route.reverse(request));
    }

    public OutboundMessage setRoute(@Nullable Route newRoute) {
        route = newRoute;
        return this;
    }

    /** Sets {@code tag}, unless the text of {@code value} is empty. */
    public OutboundMessage set(int tag, Object value) {
        fields.set(tag, value);
        return this;
    }

    /** See {@link OutboundFields#setGroup}. */
    public OutboundMessage setGroup(int countTag, List<OutboundFields> entries) {
        if (!entries.isEmpty()) {
            groups = (groups == null ? new OutboundFields() : groups).setGroup(countTag, entries);
        }
        return this;
    }

    public OutboundMessage copyFields(InboundFields source, int... tags) {
        for (int tag : tags) {
            set(tag, source.getText(tag));
        }
        return this;
    }

    /** Marks a message that would be stale in a resend. It is not stored, and a gap fill replaces it. */
    public OutboundMessage excludeFromResends() {
        resendable = false;
        return this;
    }

    /** Sets PossResend, because the content may have been sent under another sequence number. */
    public OutboundMessage markAsPossibleResend() {
        possibleResend = true;
        return this;
    }

    public boolean isResendable() {
        return resendable;
    }

    /** Returns the whole message. {@code headerFields} follow MsgType, and each ends with a delimiter. */
    public String formatMessage(String headerFields) {
        StringBuilder body = new StringBuilder(TYPICAL_BODY_LENGTH)
                .append("35=")
                .append(type)
                .append(Framing.SOH)
                .append(headerFields);
        if (possibleResend) {
            body.append("97=Y").append(Framing.SOH);
        }
        if (route != null) {
            body.append(route.headerFields());
        }
        fields.appendFields(body);
        if (groups != null) {
            groups.appendFields(body);
        }
        return Framing.frameBody(body);
    }
}
