package dev.mulberry.clock;

import java.util.concurrent.TimeUnit;

/**
 * A node's clock health, for operators.
 *
 * @param source where reference time comes from; with {@link ReferenceSource#NONE} the two figures are zero
 * @param offsetNanos wall time minus reference time
 * @param uncertaintyNanos the bound on the error of reference time
 * @param mayStamp whether the node passes the clock check
 */
public record ClockStatus(ReferenceSource source, long offsetNanos, long uncertaintyNanos, boolean mayStamp) {
    /** Returns why the check fails and what corrects it, for a node that may not stamp. */
    public String describeFailure() {
        if (source == ReferenceSource.NONE) {
            return "it has no reference time and stamps nothing. A majority of its NTP servers or, without any, of the sites must answer and agree. Run `mulberry doctor` on its host.";
        }
        long uncertaintyMillis = TimeUnit.NANOSECONDS.toMillis(uncertaintyNanos);
        if (Math.abs(offsetNanos) > uncertaintyNanos) {
            return "its clock is " + TimeUnit.NANOSECONDS.toMillis(offsetNanos) + " ms off, with an uncertainty of "
                    + uncertaintyMillis
                    + " ms, so it stamps nothing. Correct the clock; the node then resumes by itself.";
        }
        return "its reference time is uncertain by " + uncertaintyMillis
                + " ms, so it cannot check its clock and stamps nothing. "
                + switch (source) {
                    case NTP ->
                        "Its NTP servers are imprecise, or disagree with the other nodes. Run `mulberry doctor` on its host.";
                    case HOLDOVER ->
                        "Its NTP servers or, without any, the other sites have long been unreachable or in disagreement. Run `mulberry doctor` on its host.";
                    default ->
                        "The sites' clocks are far apart, or their links are slow. Correct that, or set ntp_servers.";
                };
    }
}
