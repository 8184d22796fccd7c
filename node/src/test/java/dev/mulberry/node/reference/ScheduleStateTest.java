package dev.mulberry.node.reference;

import static dev.mulberry.protocol.TradingPhase.CLOSED;
import static dev.mulberry.protocol.TradingPhase.OPEN;
import static dev.mulberry.protocol.TradingPhase.PRE_OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.TradingPhase;
import dev.mulberry.protocol.TradingSchedule;
import dev.mulberry.protocol.TradingSchedule.Transition;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Here the pre-open is at 07:30, the open at 08:00 and the close at 17:00. Another site's data differs by an hour. */
class ScheduleStateTest {
    private static final TradingSchedule SCHEDULE = new TradingSchedule(
            ZoneOffset.UTC,
            EnumSet.allOf(DayOfWeek.class),
            LocalTime.of(7, 30),
            LocalTime.of(8, 0),
            LocalTime.of(17, 0),
            false,
            Set.of(),
            Map.of());

    private final ScheduleState night = ScheduleState.createLoaded(1, SCHEDULE, createTransition("02:00", CLOSED));

    @Test
    void latePreOpenOfAnotherSiteLeavesTheVenueOpen() {
        ScheduleState open = night.withTransition(1, createTransition("08:00", OPEN));

        assertThat(open.withTransition(1, createTransition("08:30", PRE_OPEN))).isEqualTo(open);
    }

    @Test
    void earlyTransitionOfAnotherSiteIsNotMadeAgain() {
        ScheduleState open = night.withTransition(1, createTransition("07:00", OPEN));
        ScheduleState closed = open.withTransition(1, createTransition("16:00", CLOSED));

        assertThat(SCHEDULE.findNextTransition(open.throughTime()).phase()).isEqualTo(CLOSED);
        assertThat(SCHEDULE.findNextTransition(closed.throughTime()).phase()).isEqualTo(PRE_OPEN);
    }

    @Test
    void loadInAnotherPhaseIsFollowedByTheNextPhase() {
        ScheduleState early = ScheduleState.createLoaded(1, SCHEDULE, createTransition("07:10", OPEN));
        ScheduleState late = ScheduleState.createLoaded(1, SCHEDULE, createTransition("08:40", PRE_OPEN));

        assertThat(SCHEDULE.findNextTransition(early.throughTime()).phase()).isEqualTo(CLOSED);
        assertThat(SCHEDULE.findNextTransition(late.throughTime()).phase()).isEqualTo(OPEN);
    }

    private static Transition createTransition(String time, TradingPhase phase) {
        return new Transition(Instant.parse("2030-01-07T" + time + ":00Z"), phase);
    }
}
