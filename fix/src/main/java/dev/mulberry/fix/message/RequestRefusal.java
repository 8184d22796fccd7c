package dev.mulberry.fix.message;

import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Reason;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import quickfix.field.OrdRejReason;

/** The gateway refuses a client's message without involving the venue. It is thrown before any state changes. */
public final class RequestRefusal extends Exception {
    /** OrdRejReason and CxlRejReason agree on these two values. */
    public static final int DUPLICATE = OrdRejReason.DUPLICATE_ORDER;

    public static final int OTHER = OrdRejReason.OTHER;

    private static final long serialVersionUID = 1L;

    private final int code;
    private final Reason reason;
    private final String detail;

    /** Creates a refusal whose {@code code} is the OrdRejReason, CxlRejReason or MDReqRejReason of its answer. */
    public RequestRefusal(int code, Reason reason, String detail) {
        super(
                detail.isEmpty() ? reason.name() : reason + ": " + detail,
                null,
                /* enableSuppression= */ false,
                /* writableStackTrace= */ false);
        this.code = code;
        this.reason = reason;
        this.detail = detail;
    }

    public RequestRefusal(Reason reason, String detail) {
        this(OTHER, reason, detail);
    }

    /** Creates the refusal of a resend whose first copy may have reached another connection. */
    public static RequestRefusal createForUnknownResend() {
        return new RequestRefusal(Reason.OUTCOME_UNKNOWN, "this copy was not placed, because the first may have run");
    }

    /** Converts the failure of a future of the client library. Its message is a reason and a detail. */
    public static RequestRefusal fromFailure(Throwable failure) {
        return switch (failure instanceof CompletionException ? failure.getCause() : failure) {
            case RequestRefusal refusal -> refusal;
            case MulberryException venueFailure ->
                new RequestRefusal(
                        venueFailure.getReason(),
                        String.valueOf(venueFailure.getMessage()).replaceFirst("^\\w+(: )?", ""));
            case null, default -> new RequestRefusal(Reason.UNAVAILABLE, "");
        };
    }

    public Reason getReason() {
        return reason;
    }

    public String getDetail() {
        return detail;
    }

    public int getCode() {
        return code;
    }

    public String getText() {
        return Objects.requireNonNull(getMessage());
    }
}
