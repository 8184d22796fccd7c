package dev.mulberry.node.control;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.site.PreOpen;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.control.ReferenceState.Restriction;
import dev.mulberry.node.control.codec.RestrictionKind;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.ScheduleState;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TradingPhase;
import dev.mulberry.protocol.TradingSchedule;
import dev.mulberry.protocol.TradingSchedule.Transition;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The operator commands for the pre-open and the schedule. The stricter of the operators' and the schedule's phase
 * applies.
 */
final class TradingDayCommands {
    static final Restriction PRE_OPEN = new Restriction(RestrictionKind.PRE_OPEN, Protocol.ALL_INSTRUMENTS);
    private static final Restriction HALT = new Restriction(RestrictionKind.VENUE_HALT, Protocol.ALL_INSTRUMENTS);

    private TradingDayCommands() {}

    static void registerCommands(ControlLoop control, NodeContext node) {
        control.registerEdit("pre-open", Scope.SITE_LEADER, (_, changes) -> startPreOpen(changes, node));
        control.registerEdit("schedule.load", Scope.WRITER, (rows, changes) -> loadSchedule(rows, changes, node));
        control.registerEdit("schedule.clear", Scope.WRITER, (_, changes) -> clearSchedule(changes, node));
        control.registerCommand(
                "schedule.show",
                Scope.NODE,
                _ -> CompletableFuture.completedFuture(createStatus(control.getLoadedData())));
    }

    /** Returns the end of a command's summary, which leaves the operators' restrictions at {@code operatorPhase}. */
    static String describeSchedule(TradingPhase operatorPhase, @Nullable ScheduleState state) {
        return state == null ? "" : ". " + describePhase(operatorPhase, state);
    }

    private static String startPreOpen(ChangeSet changes, NodeContext node) {
        requireUpgrade("pre-open", node);
        // In this order, no prefix of the changes opens the venue.
        changes.addRestriction(PRE_OPEN);
        changes.removeRestriction(HALT);
        ScheduleState state = changes.getData().getScheduleState();
        return state == null
                ? "started the pre-open: postings are accepted and orders are refused until `mulberry resume --all`"
                : "limited the venue to the pre-open. " + describePhase(TradingPhase.PRE_OPEN, state);
    }

    private static String loadSchedule(List<Arguments> rows, ChangeSet changes, NodeContext node) {
        requireUpgrade("a schedule", node);
        TradingSchedule schedule = parseSchedule(rows);
        TradingPhase operatorPhase = changes.getData().getOperatorPhase();
        Instant now = readReferenceTime(node);
        ScheduleState previous = changes.getData().getScheduleState();
        if (previous != null) {
            previous = ScheduleChanges.addDueTransitions(changes, previous, now);
            if (previous.schedule().equals(schedule)) {
                return "the schedule is unchanged. " + describePhase(operatorPhase, previous);
            }
            // Another site's clock may lead. A day that was opened again must not end with the id of its first close.
            now = Collections.max(List.of(now, previous.throughTime()));
        }
        ScheduleChanges.addLoad(changes, schedule, now, previous == null ? TradingPhase.OPEN : previous.phase());
        TimeZoneChanges.recordZone(
                changes, schedule.timeZone(), node.getSiteState().getSiteRulesVersion());
        return "loaded the schedule. "
                + describePhase(operatorPhase, new ScheduleState(0, schedule, now, schedule.getPhaseAt(now)));
    }

    /** The phase passes to the operators, so that removing a schedule at night does not open the venue. */
    private static String clearSchedule(ChangeSet changes, NodeContext node) {
        ScheduleState previous = changes.getData().getScheduleState();
        if (previous == null) {
            return "there is no schedule; nothing changed";
        }
        TradingPhase phase = ScheduleChanges.addDueTransitions(changes, previous, readReferenceTime(node))
                .phase();
        if (phase != TradingPhase.OPEN) {
            changes.addRestriction(phase == TradingPhase.CLOSED ? HALT : PRE_OPEN);
        }
        ScheduleChanges.addRemoval(changes);
        TimeZoneChanges.recordZone(changes, ZoneOffset.UTC, node.getSiteState().getSiteRulesVersion());
        return "removed the schedule. "
                + describePhase(Collections.min(List.of(phase, changes.getData().getOperatorPhase())), null);
    }

    private static TradingDayStatus createStatus(ReferenceData data) {
        ScheduleState state = data.getScheduleState();
        String summary = describePhase(data.getOperatorPhase(), state);
        return state == null
                ? new TradingDayStatus("There is no schedule. " + summary, List.of(), 0)
                : new TradingDayStatus(
                        summary, state.schedule().encodeRows(), ScheduleChanges.toNanos(state.throughTime()));
    }

    private static String describePhase(TradingPhase operatorPhase, @Nullable ScheduleState state) {
        String restriction = switch (operatorPhase) {
            case CLOSED -> "An operator's halt or close stops trading until `mulberry resume --all`";
            case PRE_OPEN -> "An operator's pre-open refuses orders until `mulberry resume --all`";
            case OPEN -> "";
        };
        if (state == null) {
            return restriction.isEmpty() ? "The venue is open" : restriction;
        }
        Transition next = state.schedule().findNextTransition(state.throughTime());
        return "The scheduled phase is " + state.phase().formatName() + " until "
                + DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                        next.time().atZone(state.schedule().timeZone()))
                + (restriction.isEmpty() ? "" : ". " + restriction + ", whatever the schedule says");
    }

    private static TradingSchedule parseSchedule(List<Arguments> rows) {
        try {
            return TradingSchedule.decodeRows(
                    rows.stream().map(Arguments::values).toList());
        } catch (IllegalArgumentException e) {
            throw new CommandException("invalid schedule: " + e.getMessage());
        }
    }

    private static Instant readReferenceTime(NodeContext node) {
        long referenceNanos = node.getClockGuard().readReferenceNanos();
        if (referenceNanos == HybridTimestamp.UNSTAMPED || node.getClockGuard().readReachedNanos() < referenceNanos) {
            throw new CommandException(
                    Reason.CLOCK_UNSYNCHRONIZED,
                    NodeId.formatName(node.getNodeId())
                            + " has no reference time, or one that is ahead of its clock, and so cannot tell the phase. Nothing changed; see `mulberry status`");
        }
        return Instant.EPOCH.plusNanos(referenceNanos).truncatedTo(ChronoUnit.MILLIS);
    }

    /** Release 0.6.0 stops importing changes at the first one that it does not know. */
    private static void requireUpgrade(String feature, NodeContext node) {
        if (node.getSiteState().getSiteRulesVersion() < PreOpen.FIRST_RULES_VERSION) {
            throw new CommandException(
                    Reason.UNSUPPORTED_VERSION,
                    feature
                            + " needs every node of every site to be upgraded from 0.6.0, and the venue still runs rules version "
                            + node.getSiteState().getSiteRulesVersion()
                            + ". Nothing changed; finish the upgrade first");
        }
    }
}
