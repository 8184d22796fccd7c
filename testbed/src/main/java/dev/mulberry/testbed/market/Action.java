package dev.mulberry.testbed.market;

/** The kind of a request; the names are the values of the {@code action} column in {@code trace.csv}. */
public enum Action {
    POST,
    AMEND,
    ORDER,
    CANCEL;

    /** Returns whether the request names an earlier posting or order. */
    public boolean hasTarget() {
        return this == AMEND || this == CANCEL;
    }
}
