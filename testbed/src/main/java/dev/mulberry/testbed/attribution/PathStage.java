package dev.mulberry.testbed.attribution;

import java.util.Locale;

/** The time between two consecutive points on a fill's path whose times are known. */
enum PathStage {
    /** From the intended send time until the generator sends the order. */
    GENERATOR_LAG,
    TO_GATEWAY,
    /** From the arrival at the gateway until the leader proposes the entry. */
    TO_PROPOSAL,
    /** From the proposal until the leader has applied the entry. */
    COMMIT,
    /** From there until the gateway reports the fill. */
    TO_REPORT,
    TO_CLIENT,
    /** The three stages from gateway to gateway, if the entry was too fast to be recorded. */
    GATEWAY_AND_FEED,
    /**
     * Several stages, if the fill was too fast within the cluster for the gateway to record it, or the record is lost.
     */
    UNDIVIDED;

    String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }
}
