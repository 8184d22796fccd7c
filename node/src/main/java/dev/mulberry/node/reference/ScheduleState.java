package dev.mulberry.node.reference;

import dev.mulberry.protocol.TradingPhase;
import dev.mulberry.protocol.TradingSchedule;
import java.time.Instant;

/**
 * The loaded schedule, and how far the sites have followed it.
 *
 * @param scheduleId the id of the change that loaded it
 * @param throughTime the time of the load or of the latest committed transition, at which {@code phase} began
 */
public record ScheduleState(long scheduleId, TradingSchedule schedule, Instant throughTime, TradingPhase phase) {
    /**
     * Returns the state after a transition. Copies, and transitions of another schedule, change nothing, so all
     * commute.
     */
    public ScheduleState withTransition(long transitionScheduleId, TradingSchedule.Transition transition) {
        return transitionScheduleId == scheduleId && transition.time().isAfter(throughTime)
                ? new ScheduleState(scheduleId, schedule, transition.time(), transition.phase())
                : this;
    }
}
