package dev.mulberry.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.protocol.TradingSchedule.Transition;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TradingScheduleTest {
    private static final ZoneId NEW_YORK = ZoneId.of("America/New_York");
    private static final TradingSchedule SCHEDULE = new TradingSchedule(
            NEW_YORK,
            TradingSchedule.WEEKDAYS,
            LocalTime.of(7, 30),
            LocalTime.of(8, 0),
            LocalTime.of(17, 0),
            true,
            Set.of(LocalDate.of(2027, 11, 25)),
            Map.of(LocalDate.of(2027, 11, 26), LocalTime.of(14, 0)));

    @Test
    void localTimesStayAcrossAWeekendWithAClockChange() {
        assertThat(listTransitions(SCHEDULE, "2027-03-12T13:00:00Z", 4))
                .containsExactly(
                        "2027-03-12T22:00:00Z CLOSED",
                        "2027-03-15T11:30:00Z PRE_OPEN",
                        "2027-03-15T12:00:00Z OPEN",
                        "2027-03-15T21:00:00Z CLOSED");
    }

    @Test
    void holidayIsSkippedAndEarlyCloseApplies() {
        assertThat(listTransitions(SCHEDULE, "2027-11-24T22:00:00Z", 4))
                .containsExactly(
                        "2027-11-26T12:30:00Z PRE_OPEN",
                        "2027-11-26T13:00:00Z OPEN",
                        "2027-11-26T19:00:00Z CLOSED",
                        "2027-11-29T12:30:00Z PRE_OPEN");
        assertThat(SCHEDULE.getPhaseAt(Instant.parse("2027-11-25T15:00:00Z"))).isEqualTo(TradingPhase.CLOSED);
    }

    @Test
    void skippedTimeBecomesTheClockChangeAndRepeatedTimeCountsOnce() {
        assertThat(listTransitions(createDaily("02:30", "03:00", "04:00"), "2027-03-14T00:00:00Z", 2))
                .containsExactly("2027-03-14T07:00:00Z OPEN", "2027-03-14T08:00:00Z CLOSED");
        assertThat(listTransitions(createDaily("02:10", "02:20", "02:30"), "2027-03-14T00:00:00Z", 1))
                .containsExactly("2027-03-15T06:10:00Z PRE_OPEN");
        assertThat(listTransitions(createDaily("01:00", "01:00", "01:30"), "2027-11-07T00:00:00Z", 3))
                .containsExactly(
                        "2027-11-07T05:00:00Z OPEN", "2027-11-07T05:30:00Z CLOSED", "2027-11-08T06:00:00Z OPEN");
    }

    @Test
    void phaseChangesExactlyAtEachTransitionInEveryTimeZone() {
        for (String zone : ZoneId.getAvailableZoneIds()) {
            TradingSchedule schedule = TradingSchedule.ofWeekdays(
                    ZoneId.of(zone), LocalTime.MIDNIGHT, LocalTime.of(0, 30), LocalTime.of(23, 30));
            Transition previous = schedule.findNextTransition(Instant.parse("2027-03-01T00:00:00Z"));
            for (int count = 0; count < 150; count++) {
                Transition next = schedule.findNextTransition(previous.time());
                assertThat(schedule.getPhaseAt(next.time().minusNanos(1))).isEqualTo(previous.phase());
                assertThat(schedule.getPhaseAt(next.time())).isEqualTo(next.phase());
                previous = next;
            }
        }
    }

    @Test
    void rowsDecodeToTheSameScheduleAndInvalidOnesAreRefused() {
        assertThat(TradingSchedule.decodeRows(SCHEDULE.encodeRows())).isEqualTo(SCHEDULE);
        List<String> header = SCHEDULE.encodeRows().get(0);
        for (List<String> row : List.of(List.of("holiday", "soon"), List.of("day"), List.of("month", "1"))) {
            assertThatThrownBy(() -> TradingSchedule.decodeRows(List.of(header, List.of("day", "MONDAY"), row)))
                    .isInstanceOf(IllegalArgumentException.class);
        }
        assertThatThrownBy(() -> TradingSchedule.decodeRows(List.of(header))).hasMessageContaining("days must name");
    }

    private static TradingSchedule createDaily(String preOpen, String open, String close) {
        return new TradingSchedule(
                NEW_YORK,
                EnumSet.allOf(DayOfWeek.class),
                LocalTime.parse(preOpen),
                LocalTime.parse(open),
                LocalTime.parse(close),
                false,
                Set.of(),
                Map.of());
    }

    private static List<String> listTransitions(TradingSchedule schedule, String afterTime, int count) {
        return Stream.iterate(
                        schedule.findNextTransition(Instant.parse(afterTime)),
                        previous -> schedule.findNextTransition(previous.time()))
                .limit(count)
                .map(transition -> transition.time() + " " + transition.phase())
                .toList();
    }
}
