package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.EventId;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Checks closes and disables against the operators' commands. Commands with one scope and id are one change. It ends
 * what each site accepted before that site had any of them, and nothing later. A site runs it before any event that
 * followed it elsewhere.
 */
final class OperatorChangeChecker {
    private static final int FIRST_RULES_VERSION = 5;

    /**
     * The first event of a posting or order.
     *
     * @param minVersion the changes that its shard had certainly run
     * @param maxVersion the changes that its site may have had
     */
    private record Start(
            CommittedEvent committed,
            long trueWallNanos,
            int rulesVersion,
            RestrictionVersion minVersion,
            RestrictionVersion maxVersion) {
        int getSite() {
            return committed.id().origin();
        }

        boolean isInScope(OperatorCommand command) {
            Event event = committed.event();
            return command.scope.coversRequest(event.getAccountId(), event.getType() == EventType.POSTED);
        }
    }

    private record AccountLog(int accountId, int shard, int origin) {}

    private final Map<RequestKey, Start> starts = new HashMap<>();
    private final Set<RequestKey> operatorCancelTargets = new HashSet<>();
    private final Set<RequestKey> restingOrders = new HashSet<>();
    private final Map<EventId, RestrictionVersion> versionsByEvent = new HashMap<>();

    /** The changes that each shard has run, or that preceded an event which it has applied. */
    private final Map<ViewKey, RestrictionVersion> dueVersions = new HashMap<>();

    private final Map<ViewKey, Long> closeTimestamps = new HashMap<>();

    /** The last index that any site has had while the account was disabled there. */
    private final Map<AccountLog, Long> lastDisabledIndexes = new HashMap<>();

    private final OperatorCommands commands;
    private final MassCancelModel massCancels;
    private final DisconnectChecker disconnects;
    private final CommittedLogs logs;

    OperatorChangeChecker(
            OperatorCommands commands, MassCancelModel massCancels, DisconnectChecker disconnects, CommittedLogs logs) {
        this.commands = commands;
        this.massCancels = massCancels;
        this.disconnects = disconnects;
        this.logs = logs;
    }

    void checkCommit(ViewKey view, CommittedEvent committed, Shard shard, long trueWallNanos) {
        Event event = committed.event();
        ShardEngine engine = shard.getEngine();
        RequestKey request = new RequestKey(event.getAccountId(), event.getRequestId());
        RestrictionVersion version = commands.getAppliedVersion(view);
        recordDisabledAccounts(view, engine);
        if (engine.getRulesVersion() < FIRST_RULES_VERSION) {
            return;
        }
        versionsByEvent.put(committed.id(), version);
        dueVersions.merge(view, version, OperatorCommand::mergeVersions);
        if (RequestChecker.isStart(event)) {
            starts.put(
                    request,
                    new Start(
                            committed,
                            trueWallNanos,
                            engine.getRulesVersion(),
                            version,
                            commands.readVersion(view.site())));
        }
        switch (event.getType()) {
            case FILL -> checkFill(view, committed, engine);
            case VENUE_CLOSED -> closeTimestamps.put(view, event.getTimestamp());
            case OPERATOR_CANCEL ->
                operatorCancelTargets.add(new RequestKey(event.getAccountId(), event.getTargetRequestId()));
            case ORDER_RESTING -> restingOrders.add(request);
            case ORDER_EXPIRED -> {
                // A halt alone expires a queued order.
                if (event.getReason() == Reason.HALTED
                        && (restingOrders.contains(request)
                                || !engine.getControls().isHalted(event.getInstrumentId()))) {
                    checkEnd(committed, request, shard);
                }
            }
            case CANCEL_PENDING, CANCELLED, ORDER_CANCELLED -> {
                if (event.getRequestId() == 0) {
                    checkEnd(committed, new RequestKey(event.getAccountId(), event.getTargetRequestId()), shard);
                }
            }
            default -> {}
        }
    }

    /** Sees each event of any origin at every replica that applies it. */
    void checkApplication(ViewKey view, CommittedEvent committed, ShardEngine engine) {
        RestrictionVersion version = versionsByEvent.get(committed.id());
        RestrictionVersion dueVersion = dueVersions.getOrDefault(view, RestrictionVersion.INITIAL);
        if (version == null || engine.getRulesVersion() < FIRST_RULES_VERSION) {
            return;
        }
        RestrictionVersion mergedVersion = OperatorCommand.mergeVersions(dueVersion, version);
        if (!mergedVersion.equals(dueVersion)) {
            dueVersions.put(view, mergedVersion);
            RestrictionVersion siteVersion = commands.readVersion(view.site());
            for (OperatorCommand command : commands.listChangesAt(view.site())) {
                require(
                        command.hasFailed || !command.isIncludedIn(version) || !command.isAbsentFrom(siteVersion),
                        "%s applied %s before %s, which preceded it",
                        view,
                        committed,
                        command);
            }
        }
    }

    /** Sees every replica after each entry too, because a shard that may not stamp logs no event for a disable. */
    void recordDisabledAccounts(ViewKey view, ShardEngine engine) {
        for (int accountId : engine.getControls().getDisabledAccountIds()) {
            for (int origin = 0; origin < NodeId.MAX_SITE_COUNT; origin++) {
                lastDisabledIndexes.merge(
                        new AccountLog(accountId, view.shard(), origin), engine.getLastIndex(origin), Math::max);
            }
        }
    }

    private void checkFill(ViewKey view, CommittedEvent fill, ShardEngine engine) {
        Event event = fill.event();
        require(!engine.getControls().isHalted(event.getInstrumentId()), "fill during a halt: %s", fill);
        require(
                Arrays.stream(engine.getControls().getDisabledAccountIds())
                        .noneMatch(id -> id == event.getAccountId() || id == event.getPostingAccountId()),
                "fill of a disabled account: %s",
                fill);
        Start order = starts.get(new RequestKey(event.getAccountId(), event.getRequestId()));
        Start posting =
                starts.get(new RequestKey(event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID)));
        require(
                order == null || order.committed().event().getTimestamp() > closeTimestamps.getOrDefault(view, 0L),
                "order filled after the close: %s",
                fill);
        RestrictionVersion dueVersion = dueVersions.getOrDefault(view, RestrictionVersion.INITIAL);
        for (OperatorCommand command : commands.listChangesAt(view.site())) {
            if (!command.hasFailed && command.isIncludedIn(dueVersion)) {
                Stream.of(order, posting)
                        .filter(Objects::nonNull)
                        .forEach(start -> require(
                                !mustEnd(command, start),
                                "%s follows %s, which ends %s",
                                fill,
                                command,
                                start.committed()));
            }
        }
    }

    /** Rules version 5 numbers and dates its changes, and promises only to end what was accepted before the command. */
    private boolean mustEnd(OperatorCommand command, Start start) {
        boolean hasId = command.hasId && start.rulesVersion() >= OperatorCommand.ID_RULES_VERSION;
        return start.isInScope(command)
                && commands.findSameChange(command, start.getSite())
                        .allMatch(same -> start.trueWallNanos() < same.sendNanos
                                || (hasId && same.isAbsentFrom(start.maxVersion())));
    }

    private boolean mayEnd(OperatorCommand command, Start start) {
        return start.isInScope(command)
                && !command.isIncludedIn(start.minVersion())
                && commands.findSameChange(command, start.getSite())
                        .noneMatch(same -> !same.hasFailed && same.isIncludedIn(start.minVersion()));
    }

    private void checkEnd(CommittedEvent end, RequestKey target, Shard shard) {
        Start start = starts.get(target);
        boolean mayBeDisconnect =
                end.event().getType() != EventType.ORDER_EXPIRED && disconnects.hasSession(target.accountId());
        List<OperatorCommand> changes = commands.listChangesAt(end.id().origin());
        if (start == null
                || (!mayBeDisconnect && changes.stream().noneMatch(start::isInScope))
                || changes.stream().anyMatch(command -> mayEnd(command, start))
                || hasOtherCause(target, start.committed(), shard)) {
            return;
        }
        // A withdrawal takes effect at once, even if its event is deferred.
        require(
                mayBeDisconnect
                        && shard.getEngine().getMemory().deferredCancels().getCount() > 0,
                "%s ends %s, which its site accepted after every close, disable and cancel-on-disconnect",
                end,
                start.committed());
        disconnects.expectWithdrawal(end, start.committed());
    }

    /**
     * Requests also end with an operator's cancel, with a delisting, with cancel-on-disconnect, with the retirement of
     * the site of a posting that has a suspension timeout, at a site where the account is still disabled, and beyond
     * the limits of mass cancels.
     */
    private boolean hasOtherCause(RequestKey target, CommittedEvent start, Shard shard) {
        Event event = start.event();
        AccountLog log = new AccountLog(
                target.accountId(), start.id().shard(), start.id().origin());
        MassCancelModel.Start modelStart = massCancels.findStart(target).orElseThrow();
        return operatorCancelTargets.contains(target)
                || shard.getNodeContext().getReferenceData().isDelisted(event.getInstrumentId())
                || (event.getType() == EventType.POSTED
                        && event.get(EventField.SUSPEND_AFTER_MILLIS) > 0
                        && logs.isFromLostSite(start))
                || (disconnects.hasSession(target.accountId()) && disconnects.isWithdrawn(start))
                || disconnects.isWithdrawalExpected(start)
                || start.getIndex() <= lastDisabledIndexes.getOrDefault(log, 0L)
                || massCancels
                        .findMassCancels(modelStart)
                        .anyMatch(massCancel ->
                                massCancel.id < 0 && massCancels.mayEndBeyondLimits(massCancel, modelStart));
    }
}
