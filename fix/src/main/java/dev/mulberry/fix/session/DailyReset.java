package dev.mulberry.fix.session;

import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;

/**
 * The time of day at which sequence numbers may start again at 1 without ResetSeqNumFlag, as engines with a daily
 * schedule do.
 *
 * @param enforced whether every session resets then. Otherwise only one whose next Logon has MsgSeqNum 1 does
 */
public record DailyReset(LocalTime time, ZoneId timeZone, boolean enforced) {
    /** Any daily schedule has a UTC midnight between two resets, and a session without one is not disturbed. */
    public static final DailyReset ON_REQUEST = new DailyReset(LocalTime.MIDNIGHT, ZoneOffset.UTC, false);

    /** Returns whether a session whose numbers began at {@code startTime} must be logged out at {@code now}. */
    public boolean endsSession(Instant startTime, Instant now) {
        return enforced && hasPassed(startTime, now);
    }

    /** Both times are SendingTimes, so the client's clock decides which day a Logon belongs to. */
    boolean resetsAtLogon(Instant startTime, Instant logonTime, int logonSequence) {
        // Release 0.6.0 stored no start, so its sessions are reset only on request until their next Logon.
        boolean isRequired = enforced && !startTime.equals(Instant.EPOCH);
        return (isRequired || logonSequence == 1) && hasPassed(startTime, logonTime);
    }

    private boolean hasPassed(Instant startTime, Instant now) {
        ZonedDateTime start = startTime.atZone(timeZone);
        ZonedDateTime reset = start.toLocalDate().atTime(time).atZone(timeZone);
        if (!reset.isAfter(start)) {
            reset = start.toLocalDate().plusDays(1).atTime(time).atZone(timeZone);
        }
        return !now.isBefore(reset.toInstant());
    }
}
