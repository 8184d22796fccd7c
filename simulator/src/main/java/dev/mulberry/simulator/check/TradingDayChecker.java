package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.ScheduleState;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TradingPhase;
import dev.mulberry.protocol.TradingSchedule;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Checks that each site accepts what the pre-open, the schedule and the operators' halts permit, and nothing else. */
public final class TradingDayChecker {
    /** The error of a timestamp, plus that of the reference time at which a site makes a transition. */
    private static final Duration MAX_TIME_ERROR = Duration.ofMillis(1200);

    /** The final verification trades for less than this. */
    private static final Duration MIN_REMAINING_DAY = Duration.ofMinutes(10);

    private TradingDayChecker() {}

    /** Names a node that has not reached the schedule's open, which every workload ends with. */
    public static Optional<String> findUnopenedNode(List<SimulatedNode> nodes, long trueWallNanos) {
        Instant now = Instant.EPOCH.plusNanos(trueWallNanos);
        return nodes.stream()
                .filter(node -> !node.isRunning()
                        || !isOpenAt(node.getNode().getContext().getReferenceData(), now))
                .map(node -> node.getName() + " has not followed the schedule to its open")
                .findFirst();
    }

    /** {@code isPosting} tells whether the request of a REJECTED event is a posting. */
    static void checkCommit(CommittedEvent committed, Shard shard, BooleanSupplier isPosting) {
        Event event = committed.event();
        ShardEngine engine = shard.getEngine();
        if (event.getType() == EventType.REJECTED
                && event.getReason() == Reason.HALTED
                && engine.getControls().isPreOpen()) {
            require(
                    !isPosting.getAsBoolean()
                            || hasOwnHalt(engine, event)
                            || shard.getNodeContext().getReferenceData().isDelisted(event.getInstrumentId()),
                    "the pre-open refused a posting: %s",
                    committed);
        }
        if (event.getType() != EventType.FILL && !RequestChecker.isStart(event)) {
            return;
        }
        boolean isPosted = event.getType() == EventType.POSTED;
        require(
                !engine.getControls().isHalted(event.getInstrumentId())
                        || (isPosted && engine.getControls().isPreOpen() && !hasOwnHalt(engine, event)),
                "a halt or the pre-open admitted %s",
                committed);
        ReferenceData data = shard.getNodeContext().getReferenceData();
        if (engine.getControls().getControlVersion() == data.getVersion()) {
            checkPhase(committed, data, isPosted ? TradingPhase.PRE_OPEN : TradingPhase.OPEN);
        }
    }

    private static boolean isOpenAt(ReferenceData data, Instant now) {
        ScheduleState state = data.getScheduleState();
        return state == null
                ? data.isLoaded()
                : state.phase() == TradingPhase.OPEN
                        && state.schedule().findNextClose(state.throughTime()).isAfter(now.plus(MIN_REMAINING_DAY));
    }

    static void checkPhase(CommittedEvent committed, ReferenceData data, TradingPhase minPhase) {
        ScheduleState state = data.getScheduleState();
        if (state == null) {
            return;
        }
        require(
                data.getOperatorPhase().compareTo(minPhase) >= 0,
                "the schedule lifted an operator's restriction: %s",
                committed);
        Instant time = Instant.EPOCH.plusNanos(committed.event().getTimestamp());
        require(
                reachesPhase(state.schedule(), time.minus(MAX_TIME_ERROR), time.plus(MAX_TIME_ERROR), minPhase),
                "%s is outside the scheduled hours %s",
                committed,
                state.schedule().formatSummary());
    }

    private static boolean reachesPhase(TradingSchedule schedule, Instant from, Instant to, TradingPhase minPhase) {
        for (Instant time = from;
                !time.isAfter(to);
                time = schedule.findNextTransition(time).time()) {
            if (schedule.getPhaseAt(time).compareTo(minPhase) >= 0) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasOwnHalt(ShardEngine engine, Event event) {
        return Arrays.stream(engine.getControls().getHaltedInstrumentIds())
                .anyMatch(id -> id == event.getInstrumentId());
    }
}
