package dev.mulberry.fix.session;

import dev.mulberry.fix.message.Framing;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.Timestamps;
import quickfix.field.SenderCompID;
import quickfix.field.SenderSubID;

/** Names a FIX session. An account has one for trading and one for its drop copy. */
public record SessionId(String account, boolean dropCopy) {
    static final String GATEWAY_COMP_ID = "MULBERRY";
    static final String DROP_COPY_SUB_ID = "DROPCOPY";

    public static SessionId of(InboundMessage logon) {
        return new SessionId(
                logon.getHeader().getText(SenderCompID.FIELD),
                logon.getHeader().getText(SenderSubID.FIELD).equals(DROP_COPY_SUB_ID));
    }

    /** Returns the header fields of an outgoing message that follow MsgType. */
    String formatHeader(int sequence, long nowMillis) {
        return "34=" + sequence + Framing.SOH + "49=" + GATEWAY_COMP_ID + Framing.SOH
                + "52=" + Timestamps.formatTimestamp(nowMillis) + Framing.SOH + "56=" + account + Framing.SOH
                + (dropCopy ? "57=" + DROP_COPY_SUB_ID + Framing.SOH : "");
    }

    /** Returns the session's key in the store, so the format must not change. */
    @Override
    public String toString() {
        return Framing.BEGIN_STRING + ":" + GATEWAY_COMP_ID + "->" + account + (dropCopy ? "/" + DROP_COPY_SUB_ID : "");
    }
}
