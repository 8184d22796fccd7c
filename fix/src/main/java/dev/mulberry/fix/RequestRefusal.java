package dev.mulberry.fix;

import dev.mulberry.protocol.Reason;
import java.util.Objects;
import quickfix.field.OrdRejReason;

/** The gateway refuses a client's message without involving the venue. It is thrown before any state changes. */
final class RequestRefusal extends Exception {
    /** OrdRejReason and CxlRejReason agree on these two values. */
    static final int DUPLICATE = OrdRejReason.DUPLICATE_ORDER;

    static final int OTHER = OrdRejReason.OTHER;

    private static final long serialVersionUID = 1L;

    private final int code;

    /** @param code the OrdRejReason or CxlRejReason, whichever the answer has */
    RequestRefusal(int code, Reason reason, String detail) {
        super(
                detail.isEmpty() ? reason.name() : reason + ": " + detail,
                null,
                /* enableSuppression= */ false,
                /* writableStackTrace= */ false);
        this.code = code;
    }

    RequestRefusal(Reason reason, String detail) {
        this(OTHER, reason, detail);
    }

    int getCode() {
        return code;
    }

    String getText() {
        return Objects.requireNonNull(getMessage());
    }
}
