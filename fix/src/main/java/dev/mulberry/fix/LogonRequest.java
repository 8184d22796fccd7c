package dev.mulberry.fix;

import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import quickfix.FixVersions;
import quickfix.MessageUtils;
import quickfix.SessionID;
import quickfix.field.HeartBtInt;
import quickfix.field.NewPassword;
import quickfix.field.Password;
import quickfix.field.SenderCompID;
import quickfix.field.SenderSubID;
import quickfix.field.TargetCompID;
import quickfix.field.Username;

/** The first message of a connection, read before the client is authenticated and QuickFIX/J may see it. */
final class LogonRequest {
    private static final String GATEWAY_COMP_ID = "MULBERRY";
    private static final String DROP_COPY_SUB_ID = "DROPCOPY";
    private static final Duration VENUE_CONNECT_TIMEOUT = Duration.ofSeconds(10);
    private static final int REPORT_WINDOW_BYTES = 1 << 20;

    /** Bounds how long a dead client escapes cancel-on-disconnect. */
    private static final int MAX_HEARTBEAT_SECONDS = 60;

    private final String text;
    private final Duration cancelOnDisconnect;

    LogonRequest(String text, Duration gatewayCancelOnDisconnect) {
        this.text = text;
        this.cancelOnDisconnect = isDropCopy() ? Duration.ZERO : gatewayCancelOnDisconnect;
    }

    SessionID getSessionId() {
        return new SessionID(
                FixVersions.BEGINSTRING_FIX44,
                GATEWAY_COMP_ID,
                "",
                readField(SenderCompID.FIELD),
                isDropCopy() ? DROP_COPY_SUB_ID : "");
    }

    void requireValid() throws RequestRefusal {
        String username = readField(Username.FIELD);
        if (!MessageUtils.isLogon(text)
                || !readField(TargetCompID.FIELD).equals(GATEWAY_COMP_ID)
                || !(username.isEmpty() || username.equals(readField(SenderCompID.FIELD)))) {
            throw new RequestRefusal(
                    Reason.PROTOCOL_VIOLATION,
                    "expected a Logon with TargetCompID " + GATEWAY_COMP_ID
                            + ", and the account as SenderCompID and Username");
        }
        if (!readField(NewPassword.FIELD).isEmpty()) {
            throw new RequestRefusal(Reason.NOT_PERMITTED, "NewPassword is not supported; an operator rotates secrets");
        }
        if (!readField(HeartBtInt.FIELD).matches("0*[0-9]{1,5}")) {
            throw new RequestRefusal(Reason.INVALID_ARGUMENT, "HeartBtInt must be 0 to 99999");
        }
        int heartbeatSeconds = Integer.parseInt(readField(HeartBtInt.FIELD));
        if (!cancelOnDisconnect.isZero() && (heartbeatSeconds == 0 || heartbeatSeconds > MAX_HEARTBEAT_SECONDS)) {
            throw new RequestRefusal(
                    Reason.INVALID_ARGUMENT,
                    "cancel-on-disconnect needs a HeartBtInt of 1 to " + MAX_HEARTBEAT_SECONDS);
        }
    }

    SessionOptions createVenueOptions() {
        SessionOptions options = SessionOptions.of(readField(SenderCompID.FIELD), readField(Password.FIELD))
                .withConnectTimeout(VENUE_CONNECT_TIMEOUT)
                .withReportWindow(REPORT_WINDOW_BYTES);
        if (isDropCopy()) {
            return options.withDropCopy();
        }
        return cancelOnDisconnect.isZero() ? options : options.withCancelOnDisconnect(cancelOnDisconnect);
    }

    private boolean isDropCopy() {
        return readField(SenderSubID.FIELD).equals(DROP_COPY_SUB_ID);
    }

    private String readField(int tag) {
        return InboundMessage.readField(text, tag);
    }
}
