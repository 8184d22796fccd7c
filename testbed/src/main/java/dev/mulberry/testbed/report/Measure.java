package dev.mulberry.testbed.report;

import java.util.Locale;

/** The latencies that are reported separately. Each runs from the request's intended send time. */
enum Measure {
    /** To the first fill of an order that neither queued nor rested first. Includes unanswered orders. */
    FILL,
    /** To the end of an order that filled nothing and did not queue. */
    REFUSAL,
    /** To the final outcome of an order that queued for quota. */
    QUEUED,
    /** To the acknowledgement of a DAY order that rested unfilled. */
    RESTING,
    POST,
    /** To the first answer, pending or final. */
    AMEND,
    /** To the first answer, pending or final. */
    CANCEL,
    CANCEL_FINAL,
    /** To the first answer of any request. */
    RESPONSE,
    /** To the confirmation of an order's first fill, whether or not the order queued. */
    CONFIRMED,
    /** To the moment when the generator passed the request to the client library. */
    GENERATOR_LAG;

    String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }
}
