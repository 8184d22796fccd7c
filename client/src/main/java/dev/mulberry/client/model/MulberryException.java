package dev.mulberry.client.model;

import dev.mulberry.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * A failed logon or query, or a request whose outcome is unknown. It has no stack trace, which would show only the
 * event loop and would slow down a failover of many sessions.
 */
public final class MulberryException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final Reason reason;

    public MulberryException(Reason reason, String detail) {
        this(reason, detail, null);
    }

    public MulberryException(Reason reason, String detail, @Nullable Throwable cause) {
        super(
                detail.isEmpty() ? reason.name() : reason + ": " + detail,
                cause,
                /* enableSuppression= */ true,
                /* writableStackTrace= */ false);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
