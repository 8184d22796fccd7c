package dev.mulberry.node.control;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.RiskCommandWriter;
import dev.mulberry.engine.allowance.Allowances;
import dev.mulberry.engine.allowance.LimitDays;
import dev.mulberry.engine.site.PriceBand;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.RiskRules;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * The part of {@link ShardControlService} that brings the price bands, the value rules, the daily limits and their time
 * zone into the engine.
 */
final class RiskControlProposer {
    private static final long OFFSET_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Shard shard;
    private final RiskCommandWriter commands = new RiskCommandWriter();

    private long nextOffsetCheckNanos;
    private long proposedBandsVersion;

    RiskControlProposer(Shard shard) {
        this.shard = shard;
    }

    void forgetProposals() {
        proposedBandsVersion = 0;
    }

    /** Proposes what the engine lacks of a new version. */
    void proposeDifference(ReferenceData data) {
        int shardCount = shard.getNodeContext().getTopology().getShardCount();
        for (int id = shard.getShardId(); id < data.getInstruments().size(); id += shardCount) {
            RiskRules rules = data.getRiskRules().getRules(id);
            if (!shard.getEngine().getControls().hasValueRules(id, rules.maxOrderValue(), rules.priceType())) {
                proposeCommand(
                        commands.writeValueRules(data.getVersion(), id, rules.maxOrderValue(), rules.priceType()));
            }
        }
        proposePriceBands(data);
        proposeUtcOffset(data);
        Allowances allowances = shard.getEngine().getControls().getAllowances();
        boolean hasCounts =
                shard.getNodeContext().getSiteState().getSiteRulesVersion() >= Allowances.COUNTING_RULES_VERSION;
        data.getDailyLimits().forEach((firmId, limit) -> {
            if (!(hasCounts ? limit : limit.withActivationCount(0)).equals(allowances.getLimit(firmId))) {
                proposeCommand(
                        commands.writeDailyLimit(data.getVersion(), firmId, limit, shard.getShardId(), shardCount));
            }
        });
    }

    /** The engine must have applied the proposals for other versions of {@code data}. */
    void proposePriceBands(ReferenceData data) {
        if (proposedBandsVersion == data.getVersion()
                || shard.getNodeContext().getSiteState().getSiteRulesVersion() < PriceBand.FIRST_RULES_VERSION) {
            return;
        }
        proposedBandsVersion = data.getVersion();
        int shardCount = shard.getNodeContext().getTopology().getShardCount();
        for (int id = shard.getShardId(); id < data.getInstruments().size(); id += shardCount) {
            PriceBand band = PriceBand.of(data.getRiskRules().getRules(id));
            if (!band.equals(shard.getEngine().getControls().getPriceBand(id))) {
                proposeCommand(commands.writePriceBand(data.getVersion(), id, band));
            }
        }
    }

    /** Follows daylight saving time, which changes the offset without a new version. */
    void pollUtcOffset(ReferenceData data, long nowNanos) {
        if (nowNanos >= nextOffsetCheckNanos) {
            nextOffsetCheckNanos = Loop.computeNextTick(nowNanos, OFFSET_CHECK_INTERVAL_NANOS);
            proposeUtcOffset(data);
        }
    }

    private void proposeUtcOffset(ReferenceData data) {
        if (!data.getFirms().hasFirms()
                || data.getVersion() < shard.getEngine().getControls().getControlVersion()) {
            return;
        }
        long wallNanos = readSeasonNanos();
        int offsetSeconds = data.getTimeZone()
                .getRules()
                .getOffset(Instant.EPOCH.plusNanos(wallNanos))
                .getTotalSeconds();
        LimitDays days = shard.getEngine().getControls().getAllowances().getDays();
        int zoneChangeCount = TimeZoneChanges.getCount(data);
        if (offsetSeconds != days.getUtcOffsetSeconds() || zoneChangeCount != days.getZoneChangeCount()) {
            proposeCommand(commands.writeTimeZone(data.getVersion(), offsetSeconds, zoneChangeCount));
        }
    }

    /**
     * A shard needs the offset before its next fill, even if its clock fails the check. A wrong season can start a day.
     */
    private long readSeasonNanos() {
        long checkedNanos = shard.getNodeContext().getClockGuard().readCheckedWallNanos();
        if (checkedNanos != HybridTimestamp.UNSTAMPED) {
            return checkedNanos;
        }
        long lastTimestamp =
                shard.getEngine().getLastTimestamp(shard.getNodeContext().getSite());
        return lastTimestamp > 0
                ? lastTimestamp
                : shard.getLoopContext().getTimeSource().getWallNanos();
    }

    private void proposeCommand(int length) {
        shard.propose(commands.getBuffer(), 0, length);
    }
}
