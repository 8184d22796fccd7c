package dev.mulberry.node.control;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.node.reference.OperatorWatermark;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.TradingPhase;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * On a shard's leader, proposes the difference between the node's reference data and the engine's closes, halts,
 * disabled accounts and policy. Each command carries the data's version, so a leader whose node is behind cannot undo a
 * newer one. The venue is also halted while the node's {@link ControlLease} is expired, or its {@link CloseDeadline}
 * has passed.
 *
 * <p>The commands of a version are consecutive, and may span entries. The engine runs no waiting order between them. If
 * their leader is lost, the next one logs nothing until it has completed that version or a later one.
 */
final class ShardControlService implements ShardService {
    /** Covers a dropped notice from the control loop. */
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Shard shard;
    private final ControlLease lease;
    private final CloseDeadline closeDeadline;
    private final LongConsumer appliedVersionConsumer;
    private final RiskControlProposer riskControls;
    private final CommandWriter commands = new CommandWriter();
    private final CounterpartyProposer counterparties;
    private final QuoteProtectionProposer quoteProtections;
    private long proposedVersion;
    private int proposedCloseCount;
    private int proposedPostingCloseCount;
    private long proposedInstrumentsVersion;

    /** The shard's state once this leader's proposals have been applied. */
    private boolean proposedVenueHalt;

    private boolean proposedPreOpen;

    /**
     * Set for a leader whose node has started without reference data, and so may lack a change that is in force, or
     * whose halt is due.
     */
    private boolean awaitingControlState;

    ShardControlService(Shard shard, ControlLease lease, LongConsumer appliedVersionConsumer) {
        this.shard = shard;
        this.lease = lease;
        this.counterparties = new CounterpartyProposer(shard, commands);
        this.riskControls = new RiskControlProposer(shard);
        this.quoteProtections = new QuoteProtectionProposer(shard, commands);
        this.closeDeadline = new CloseDeadline(shard.getNodeContext().getClockGuard());
        this.appliedVersionConsumer = appliedVersionConsumer;
    }

    @Override
    public boolean listensAsFollower() {
        return false;
    }

    @Override
    public boolean listensAsLeader() {
        return false;
    }

    @Override
    public int getSchemaId() {
        return ControlMessage.SCHEMA_ID;
    }

    /** No request may precede the changes that the node has already reported as in force. */
    @Override
    public void onLeadershipGained() {
        proposedVenueHalt = shard.getEngine().getControls().isHalted(Protocol.ALL_INSTRUMENTS);
        proposedPreOpen = shard.getEngine().getControls().isPreOpen();
        setAwaitingControlState(!shard.getNodeContext().getReferenceData().isLoaded());
        poll(shard.getLoopContext().getTimeSource().getMonotonicNanos());
    }

    @Override
    public void onLeadershipLost() {
        proposedVersion = 0;
        proposedCloseCount = 0;
        proposedPostingCloseCount = 0;
        proposedInstrumentsVersion = 0;
        shard.setTradingEnd(Loop.NO_DEADLINE);
        counterparties.forgetProposals();
        riskControls.forgetProposals();
        quoteProtections.forgetProposals();
        appliedVersionConsumer.accept(ReferencePublisher.NOT_LEADER);
    }

    @Override
    public long poll(long nowNanos) {
        if (!shard.isLeader()) {
            return Loop.NO_DEADLINE;
        }
        // Read before the data, which is published before the renewal.
        boolean isLeaseExpired = lease.isExpired(nowNanos);
        ReferenceData data = shard.getNodeContext().getReferenceData();
        boolean mustStop = closeDeadline.hasPassed(data.getScheduleState(), nowNanos) || isLeaseExpired;
        TradingPhase phase = mustStop ? TradingPhase.CLOSED : data.getPhase();
        long appliedVersion = shard.getEngine().getControls().getControlVersion();
        appliedVersionConsumer.accept(appliedVersion);
        if (data.getVersion() < shard.getEngine().getControls().getIncompleteVersion()) {
            setAwaitingControlState(true);
            return Loop.computeNextTick(nowNanos, CHECK_INTERVAL_NANOS);
        }
        // The difference is taken against applied state, so the previous one must have been applied.
        if (data.getVersion() > appliedVersion && appliedVersion >= proposedVersion) {
            proposedVersion = data.getVersion();
            if (shard.getNodeContext().getSiteState().getSiteRulesVersion() >= Controls.ATOMIC_VERSION_RULES_VERSION) {
                proposeCommand(commands.writeBeginControlVersion(proposedVersion));
            }
            proposeClose(data, shard.getEngine());
            proposeInstruments(data, shard.getEngine());
            counterparties.proposeDifference(data);
            riskControls.proposeDifference(data);
            quoteProtections.proposeSettings(data);
            proposeDisables(data, shard.getEngine());
            proposeWatermarks(data, shard.getEngine());
            proposePhase(data.getVersion(), phase);
            proposeDifference(data, shard.getEngine());
        } else if (data.getVersion() <= appliedVersion) {
            proposeInstruments(data, shard.getEngine());
            proposeClose(data, shard.getEngine());
            if (data.isLoaded() && data.getVersion() == appliedVersion) {
                // The rules version can rise without a change of the data.
                counterparties.proposeDifference(data);
                riskControls.proposePriceBands(data);
            }
            riskControls.pollUtcOffset(data, nowNanos);
        }
        // A shard without a control version has accepted nothing. Data of another version cannot end a halt.
        long shardVersion = Math.max(appliedVersion, proposedVersion);
        if (shardVersion > 0 && (mustStop || data.getVersion() == shardVersion)) {
            proposePhase(shardVersion, phase);
        }
        if (mustStop && shardVersion > 0 && !shard.getEngine().getControls().isHalted(Protocol.ALL_INSTRUMENTS)) {
            // After a pause, requests that arrived meanwhile precede the halt in the next entry.
            setAwaitingControlState(true);
        } else if (awaitingControlState && hasControlState(data, isLeaseExpired)) {
            setAwaitingControlState(false);
        }
        updateTradingEnd(phase);
        long deadlineNanos = Math.min(quoteProtections.proposeTriggers(nowNanos), closeDeadline.getNextCheckNanos());
        // A common grid lets all shards of a loop share one wake-up.
        return Math.min(Loop.computeNextTick(nowNanos, CHECK_INTERVAL_NANOS), deadlineNanos);
    }

    /**
     * Returns whether the engine has applied the node's reference data or, without any, the halt of an expired lease.
     */
    private boolean hasControlState(ReferenceData data, boolean isLeaseExpired) {
        ShardEngine engine = shard.getEngine();
        return data.isLoaded()
                ? engine.getControls().getControlVersion() >= data.getVersion()
                : isLeaseExpired
                        && engine.getControls().isHalted(Protocol.ALL_INSTRUMENTS)
                        && !engine.getControls().isPreOpen();
    }

    /** Keeps the time of a close until the engine has halted, because the loop can stall across it at any point. */
    private void updateTradingEnd(TradingPhase phase) {
        if (phase == TradingPhase.OPEN) {
            shard.setTradingEnd(closeDeadline.getMonotonicCloseNanos());
        } else if (shard.getEngine().getControls().isHalted(Protocol.ALL_INSTRUMENTS)) {
            shard.setTradingEnd(Loop.NO_DEADLINE);
        }
    }

    private void setAwaitingControlState(boolean awaiting) {
        awaitingControlState = awaiting;
        shard.setAwaitingControlState(awaiting);
    }

    /** Proposes the closes that have a number instead of an id. It precedes a resume of the same version. */
    private void proposeClose(ReferenceData data, ShardEngine engine) {
        // A repeated close keeps its number, so it can raise postingCloseCount alone.
        boolean isDue = data.getCloseCount()
                        > Math.max(proposedCloseCount, engine.getControls().getCloseCount())
                || data.getPostingCloseCount()
                        > Math.max(
                                proposedPostingCloseCount, engine.getControls().getPostingCloseCount());
        if (isDue) {
            proposedCloseCount = data.getCloseCount();
            proposedPostingCloseCount = data.getPostingCloseCount();
            proposeCommand(commands.writeClose(data.getCloseCount(), data.getPostingCloseCount()));
        }
    }

    /** Visits this shard's instruments, which {@link InstrumentCommands} assigns in turn. */
    private void proposeInstruments(ReferenceData data, ShardEngine engine) {
        if (proposedInstrumentsVersion == data.getVersion()) {
            return;
        }
        proposedInstrumentsVersion = data.getVersion();
        int shardCount = shard.getNodeContext().getTopology().getShardCount();
        int instrumentCount = data.getInstruments().size();
        for (int instrumentId = shard.getShardId(); instrumentId < instrumentCount; instrumentId += shardCount) {
            InstrumentRules rules = data.getInstrumentRules(instrumentId);
            boolean delisted = data.isDelisted(instrumentId);
            if (!engine.getControls()
                    .hasInstrumentControls(instrumentId, rules.lotSize(), rules.minFillQuantity(), delisted)) {
                proposeCommand(commands.writeInstrument(
                        data.getVersion(), instrumentId, rules.lotSize(), rules.minFillQuantity(), delisted));
            }
        }
    }

    /**
     * Precedes a resume of the same version, which would fill the accounts' orders. A numbered disable that has ended
     * cancels them too, unless it is older than this shard's state.
     */
    private void proposeDisables(ReferenceData data, ShardEngine engine) {
        Map<Integer, Boolean> differences = findDifferences(
                data.getDisabledAccountIds(), engine.getControls().getDisabledAccountIds());
        if (engine.getControls().getControlVersion() > 0) {
            data.getAccountIdsDisabledAfter(engine.getControls().getControlVersion())
                    .filter(accountId -> !data.isDisabled(accountId))
                    .forEach(accountId -> {
                        proposeCommand(
                                commands.writeDisableAccount(data.getVersion(), accountId, /* disabled= */ true));
                        differences.put(accountId, false);
                    });
        }
        differences.forEach((accountId, disabled) ->
                proposeCommand(commands.writeDisableAccount(data.getVersion(), accountId, disabled)));
    }

    /** Proposes the new closes and disables, oldest first. A shard without a control version has accepted nothing. */
    private void proposeWatermarks(ReferenceData data, ShardEngine engine) {
        long appliedVersion = engine.getControls().getControlVersion();
        if (appliedVersion == 0) {
            return;
        }
        for (OperatorWatermark watermark :
                data.getWatermarksAfter(appliedVersion).toList().reversed()) {
            proposeCommand(
                    watermark.withdrawalId() == WithdrawalIds.NONE
                            ? commands.writeOperatorWatermark(
                                    watermark.version(),
                                    watermark.accountId(),
                                    watermark.cancelPostings(),
                                    watermark.wallNanos(),
                                    watermark.operatorSite(),
                                    watermark.sequence())
                            : commands.writeOperatorWithdrawal(
                                    watermark.version(),
                                    watermark.accountId(),
                                    watermark.cancelPostings(),
                                    watermark.withdrawalId()));
        }
    }

    private void proposePhase(long version, TradingPhase phase) {
        if ((phase == TradingPhase.PRE_OPEN) != proposedPreOpen) {
            proposedPreOpen = !proposedPreOpen;
            proposeCommand(commands.writePreOpen(version, proposedPreOpen));
        }
        boolean halted = phase != TradingPhase.OPEN;
        if (halted != proposedVenueHalt) {
            proposedVenueHalt = halted;
            proposeCommand(commands.writeHalt(version, Protocol.ALL_INSTRUMENTS, halted));
        }
    }

    private void proposeDifference(ReferenceData data, ShardEngine engine) {
        long version = data.getVersion();
        IntStream haltedHere = IntStream.concat(data.getHaltedInstrumentIds(), data.getDelistedInstrumentIds())
                .filter(instrumentId -> data.getInstruments().get(instrumentId).shard() == shard.getShardId());
        findDifferences(haltedHere, engine.getControls().getHaltedInstrumentIds())
                .forEach((instrumentId, halted) -> proposeCommand(commands.writeHalt(version, instrumentId, halted)));
        PolicySettings policy =
                PolicyKeys.readPolicy(data.getSettings(), engine.getControls().getPolicySettings());
        if (!policy.equals(engine.getControls().getPolicySettings())) {
            proposeCommand(commands.writePolicy(
                    version,
                    policy.policy(),
                    policy.disabledFeatures(),
                    policy.parkPercent(),
                    policy.parkIdleMillis()));
        }
        proposeCommand(commands.writeControlVersion(version));
    }

    /** Maps each id that only one of the two sets has to whether it is expected. */
    private static Map<Integer, Boolean> findDifferences(IntStream expectedIds, int[] actualIds) {
        Map<Integer, Boolean> differences = new TreeMap<>();
        expectedIds.forEach(id -> differences.put(id, true));
        for (int id : actualIds) {
            if (differences.remove(id) == null) {
                differences.put(id, false);
            }
        }
        return differences;
    }

    private void proposeCommand(int length) {
        shard.propose(commands.getBuffer(), 0, length);
    }
}
