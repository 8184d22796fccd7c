package dev.mulberry.node.control;

import dev.mulberry.protocol.Reason;
import java.util.Objects;

/** An operator command failed in a way that the operator is told about. Any other exception is a broken invariant. */
public final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** A detail may quote an argument of any length. */
    private static final int MAX_DETAIL_LENGTH = 2000;

    private final Reason reason;

    public CommandException(Reason reason, String detail) {
        super(detail.substring(0, Math.min(detail.length(), MAX_DETAIL_LENGTH)));
        this.reason = reason;
    }

    /** Creates an {@code INVALID_ARGUMENT} failure. */
    public CommandException(String detail) {
        this(Reason.INVALID_ARGUMENT, detail);
    }

    public Reason getReason() {
        return reason;
    }

    public String getDetail() {
        return Objects.requireNonNull(getMessage());
    }
}
