package dev.mulberry.node.reference;

import dev.mulberry.protocol.TradingPhase;
import dev.mulberry.protocol.TradingSchedule;
import dev.mulberry.protocol.TradingSchedule.Transition;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * The loaded schedule, and how far the sites have followed it.
 *
 * <p>Another site's time zone data can give a transition another time. It counts as this node's transition of that
 * phase and day, so that the later copy of an earlier phase changes nothing.
 *
 * @param scheduleId the id of the change that loaded it
 * @param throughTime the time of the load or of the latest committed transition, at which {@code phase} began
 */
public record ScheduleState(long scheduleId, TradingSchedule schedule, Instant throughTime, TradingPhase phase) {
    /** Above any difference between two versions of a zone's rules, and below half of a day. */
    private static final Duration MAX_ZONE_DATA_DIFFERENCE = Duration.ofHours(3);

    /** Returns the state after {@code load}, which has the phase that the loading site found for its time. */
    public static ScheduleState createLoaded(long scheduleId, TradingSchedule schedule, Transition load) {
        // If this node's data gives another phase, the nearest moment of the loaded one.
        Instant time = streamNearbyTransitions(schedule, load.time())
                .flatMap(local -> Stream.of(local.time().minusNanos(1), local.time()))
                .filter(candidate -> schedule.getPhaseAt(candidate) == load.phase())
                .min(compareByDistanceFrom(load.time()))
                .filter(_ -> schedule.getPhaseAt(load.time()) != load.phase())
                .orElse(load.time());
        return new ScheduleState(scheduleId, schedule, time, load.phase());
    }

    /**
     * Returns the state after a transition. Copies, and transitions of another schedule, change nothing, so all
     * commute.
     */
    public ScheduleState withTransition(long transitionScheduleId, Transition transition) {
        if (transitionScheduleId != scheduleId) {
            return this;
        }
        Instant time = streamNearbyTransitions(schedule, transition.time())
                .filter(local -> local.phase() == transition.phase())
                .map(Transition::time)
                .min(compareByDistanceFrom(transition.time()))
                .orElse(transition.time());
        return time.isAfter(throughTime) ? new ScheduleState(scheduleId, schedule, time, transition.phase()) : this;
    }

    private static Comparator<Instant> compareByDistanceFrom(Instant time) {
        return Comparator.comparing(other -> Duration.between(other, time).abs());
    }

    private static Stream<Transition> streamNearbyTransitions(TradingSchedule schedule, Instant time) {
        return Stream.iterate(
                schedule.findNextTransition(time.minus(MAX_ZONE_DATA_DIFFERENCE)),
                transition -> transition.time().isBefore(time.plus(MAX_ZONE_DATA_DIFFERENCE)),
                transition -> schedule.findNextTransition(transition.time()));
    }
}
