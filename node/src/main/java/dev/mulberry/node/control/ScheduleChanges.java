package dev.mulberry.node.control;

import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.node.control.codec.EnterPhaseDecoder;
import dev.mulberry.node.control.codec.EnterPhaseEncoder;
import dev.mulberry.node.control.codec.LoadScheduleDecoder;
import dev.mulberry.node.control.codec.LoadScheduleEncoder;
import dev.mulberry.node.reference.ScheduleState;
import dev.mulberry.protocol.CommandBody;
import dev.mulberry.protocol.TradingPhase;
import dev.mulberry.protocol.TradingSchedule;
import dev.mulberry.protocol.TradingSchedule.Transition;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes and decodes the control changes of the schedule. See journal/decisions/trading-day.md. */
final class ScheduleChanges {
    private static final List<TradingPhase> PHASES_BY_CODE =
            List.of(TradingPhase.CLOSED, TradingPhase.PRE_OPEN, TradingPhase.OPEN);

    /**
     * A decoded {@code LoadSchedule} or {@code EnterPhase}.
     *
     * @param schedule null for an {@code EnterPhase}, and for a load that removes the schedule
     * @param closes whether the shards must run a close
     */
    record Step(
            boolean isLoad,
            long scheduleId,
            @Nullable TradingSchedule schedule,
            Transition transition,
            boolean closes,
            boolean cancelPostings) {
        @Nullable
        ScheduleState applyTo(@Nullable ScheduleState state) {
            if (!isLoad) {
                return state == null ? null : state.withTransition(scheduleId, transition);
            }
            return schedule == null ? null : ScheduleState.createLoaded(scheduleId, schedule, transition);
        }

        long computeWithdrawalId() {
            return WithdrawalIds.computeId(Withdrawals.ALL_ACCOUNTS, cancelPostings, formatCloseId(transition.time()));
        }

        String describeAction() {
            if (isLoad) {
                return schedule == null ? "clear schedule" : "load schedule";
            }
            return "scheduled " + (closes ? "close" : transition.phase().formatName());
        }

        String describeDetail() {
            String close = (cancelPostings ? "cancel postings, id " : "id ") + formatCloseId(transition.time());
            if (schedule != null) {
                return schedule.formatSummary() + (closes ? "; closes at once, " + close : "");
            }
            return closes ? close : isLoad ? "" : "due " + transition.time();
        }
    }

    private ScheduleChanges() {}

    /** Every site derives the same id from the time of a close, so its copies count once. */
    private static String formatCloseId(Instant time) {
        return "schedule:" + time;
    }

    static Step decodeStep(Change change) {
        ControlMessage message = change.getMessage();
        if (message.getTemplateId() == EnterPhaseDecoder.TEMPLATE_ID) {
            EnterPhaseDecoder enter = message.decode(new EnterPhaseDecoder());
            Transition transition = decodeTransition(enter.timeNanos(), enter.phase());
            return new Step(
                    /* isLoad= */ false,
                    enter.scheduleId(),
                    null,
                    transition,
                    transition.phase() == TradingPhase.CLOSED,
                    enter.cancelPostings() != 0);
        }
        LoadScheduleDecoder load = message.decode(new LoadScheduleDecoder());
        byte[] rows = ControlMessage.copyField(load::wrapRows);
        TradingSchedule schedule = rows.length == 0 ? null : TradingSchedule.decodeRows(CommandBody.decodeRows(rows));
        return new Step(
                /* isLoad= */ true,
                change.getId(),
                schedule,
                decodeTransition(load.timeNanos(), load.phase()),
                load.closes() != 0,
                schedule != null && schedule.cancelPostings());
    }

    /** Returns false for a phase or a time zone that only a newer release or Java version knows. */
    static boolean isReadable(Change change) {
        try {
            var _ = decodeStep(change);
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    /** Returns the time of a load or a transition, or 0 for any other change. */
    static long readStepNanos(Change change) {
        int templateId = change.getMessage().getTemplateId();
        return templateId == EnterPhaseDecoder.TEMPLATE_ID || templateId == LoadScheduleDecoder.TEMPLATE_ID
                ? toNanos(decodeStep(change).transition().time())
                : 0;
    }

    /** Adds a load that enters the phase of {@code time}. If that ends a trading day, it is a close too. */
    static void addLoad(ChangeSet changes, TradingSchedule schedule, Instant time, TradingPhase previousPhase) {
        TradingPhase phase = schedule.getPhaseAt(time);
        boolean closes = phase == TradingPhase.CLOSED && previousPhase != TradingPhase.CLOSED;
        addLoad(changes, CommandBody.encodeRows(schedule.encodeRows()), new Transition(time, phase), closes);
    }

    static void addRemoval(ChangeSet changes) {
        addLoad(changes, new byte[0], new Transition(Instant.EPOCH, TradingPhase.OPEN), /* closes= */ false);
    }

    /**
     * Adds the transitions that are due at {@code now}, and returns the state after them. A site that has missed
     * several days adds every close: one that it left out would run when it arrives from another site, and end newer
     * postings.
     */
    static ScheduleState addDueTransitions(ChangeSet changes, ScheduleState state, Instant now) {
        TradingSchedule schedule = state.schedule();
        ScheduleState result = state;
        Transition transition = schedule.findNextTransition(state.throughTime());
        while (!transition.time().isAfter(now)) {
            Transition next = schedule.findNextTransition(transition.time());
            if (transition.phase() == TradingPhase.CLOSED || next.time().isAfter(now)) {
                changes.endChange(changes.beginChange(new EnterPhaseEncoder())
                        .scheduleId(state.scheduleId())
                        .timeNanos(toNanos(transition.time()))
                        .phase((short) PHASES_BY_CODE.indexOf(transition.phase()))
                        .cancelPostings((short) (schedule.cancelPostings() ? 1 : 0)));
                result = result.withTransition(state.scheduleId(), transition);
            }
            transition = next;
        }
        return result;
    }

    static long toNanos(Instant time) {
        return ChronoUnit.NANOS.between(Instant.EPOCH, time);
    }

    private static void addLoad(ChangeSet changes, byte[] rows, Transition transition, boolean closes) {
        changes.endChange(changes.beginChange(new LoadScheduleEncoder())
                .timeNanos(toNanos(transition.time()))
                .phase((short) PHASES_BY_CODE.indexOf(transition.phase()))
                .closes((short) (closes ? 1 : 0))
                .putRows(rows, 0, rows.length));
    }

    private static Transition decodeTransition(long timeNanos, int phase) {
        if (phase >= PHASES_BY_CODE.size()) {
            throw new IllegalArgumentException("unknown phase " + phase);
        }
        return new Transition(Instant.EPOCH.plusNanos(timeNanos), PHASES_BY_CODE.get(phase));
    }
}
