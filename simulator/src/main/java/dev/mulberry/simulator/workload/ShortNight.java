package dev.mulberry.simulator.workload;

import dev.mulberry.protocol.TradingSchedule;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/**
 * A schedule whose close, pre-open and next open are seconds apart. Its time zone puts midnight a second after the
 * close.
 *
 * @param closeTime a whole second
 * @param closedSeconds at least 1
 */
public record ShortNight(Instant closeTime, int closedSeconds, int preOpenSeconds, boolean cancelPostings) {
    public static ShortNight startingIn(
            long nowWallNanos, int delaySeconds, int closedSeconds, int preOpenSeconds, boolean cancelPostings) {
        Instant closeTime = Instant.ofEpochSecond(Duration.ofNanos(nowWallNanos).toSeconds() + 1 + delaySeconds);
        return new ShortNight(closeTime, closedSeconds, preOpenSeconds, cancelPostings);
    }

    public Instant getPreOpenTime() {
        return closeTime.plusSeconds(closedSeconds);
    }

    public Instant getOpenTime() {
        return getPreOpenTime().plusSeconds(preOpenSeconds);
    }

    public TradingSchedule createSchedule() {
        long daySeconds = Duration.ofDays(1).toSeconds();
        long offsetSeconds =
                Math.floorMod(daySeconds / 2 - closeTime.getEpochSecond() - 1, daySeconds) - daySeconds / 2;
        ZoneOffset zone = ZoneOffset.ofTotalSeconds((int) offsetSeconds);
        return new TradingSchedule(
                zone,
                EnumSet.allOf(DayOfWeek.class),
                LocalTime.ofInstant(getPreOpenTime(), zone),
                LocalTime.ofInstant(getOpenTime(), zone),
                LocalTime.ofInstant(closeTime, zone),
                cancelPostings,
                Set.of(),
                Map.of());
    }
}
