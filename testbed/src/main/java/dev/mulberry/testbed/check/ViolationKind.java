package dev.mulberry.testbed.check;

/** The ways in which a run can break a promise. */
public enum ViolationKind {
    /** A posting's fills at all sites exceeded its last final quantity. */
    OVERSELL,
    /** An order's fills exceeded its quantity. */
    OVERFILLED_ORDER,
    /** A fill's price was outside the order's limit, or the dealer never quoted it. */
    WRONG_PRICE,
    /** A FOK order filled partly, or a fill broke the order's or the posting's minimum. */
    MINIMUM_QUANTITY,
    /** A dealer traded with a firm that it blocks. */
    BLOCKED_COUNTERPARTY,
    /** One connection received a fill twice. */
    DUPLICATE_FILL,
    /** An accepted fill of a surviving site, or any confirmed fill, is missing from the history. */
    LOST_FILL,
    /** No site answered after the load, so the fills could not be compared with the history. */
    UNREADABLE_HISTORY,
    /** A fill never reached a trader or dealer who was connected to a surviving site. */
    UNREPORTED_FILL,
    /** The trader, the dealer and the history disagree about a fill or a total. */
    INCONSISTENT_REPORTS,
    /** A fill followed a final cancel, a local pending cancel, a rejection or an order's final outcome. */
    FILL_AFTER_CLOSE,
    /** A response matches no request that was sent. */
    UNEXPECTED_RESPONSE,
    /** A connection received a position or timestamp below an earlier one of the same origin log. */
    HISTORY_REGRESSION,
    /** Surviving sites did not converge to one history. */
    DIVERGED_HISTORY,
    /** A site refused a valid cancel. */
    REFUSED_CANCEL,
    /** A site whose nodes were all running took over 5 s to answer a cancel. */
    LATE_CANCEL,
    /** An event's timestamp is further ahead than any legal clock can be. */
    FUTURE_TIMESTAMP,
    /** A node exited, a session ended or a site stayed unavailable, although no fault explains it. */
    CLUSTER_FAILURE
}
