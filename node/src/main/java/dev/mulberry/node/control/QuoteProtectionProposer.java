package dev.mulberry.node.control;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.site.QuoteProtections;
import dev.mulberry.node.reference.QuoteProtectionSetting;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.ProtectedDealers;
import dev.mulberry.node.runtime.ProtectedDealers.Dealer;
import dev.mulberry.node.shard.Shard;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Proposes the quote protections, and the site's triggers, that the engine of a shard's leader lacks. */
final class QuoteProtectionProposer {
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int UNSEEN = -1;

    private final Shard shard;
    private final CommandWriter commands;
    private final ProtectedDealers dealers;
    private Map<Integer, QuoteProtectionSetting> proposedSettings = Map.of();
    private int seenTriggerVersion = UNSEEN;
    private long retryNanos = Loop.NO_DEADLINE;

    QuoteProtectionProposer(Shard shard, CommandWriter commands) {
        this.shard = shard;
        this.commands = commands;
        dealers = shard.getNodeContext().getProtectedDealers();
    }

    void forgetProposals() {
        proposedSettings = Map.of();
        seenTriggerVersion = UNSEEN;
    }

    /** The engine must have applied the proposals for other versions of {@code data}. */
    @SuppressWarnings("ReferenceEquality") // Unchanged settings are the same object.
    void proposeSettings(ReferenceData data) {
        if (data.getQuoteProtections() == proposedSettings) {
            return;
        }
        QuoteProtections applied = shard.getEngine().getControls().getQuoteProtections();
        data.getQuoteProtections().forEach((accountId, setting) -> {
            if (setting != proposedSettings.get(accountId)
                    && !applied.hasLimit(accountId, setting.maxValue(), setting.intervalMillis())) {
                proposeCommand(commands.writeQuoteProtection(
                        data.getVersion(), accountId, setting.maxValue(), setting.intervalMillis()));
            }
        });
        proposedSettings = data.getQuoteProtections();
    }

    /**
     * Also tells the node the triggers that only the engine has, so one that any shard has committed reaches the others
     * through every restart. Returns when to call it again.
     */
    long proposeTriggers(long nowNanos) {
        int triggerVersion = dealers.getTriggerVersion();
        if (triggerVersion == seenTriggerVersion && nowNanos < retryNanos) {
            return retryNanos;
        }
        seenTriggerVersion = triggerVersion;
        retryNanos = Loop.NO_DEADLINE;
        QuoteProtections applied = shard.getEngine().getControls().getQuoteProtections();
        int shardCount = shard.getNodeContext().getTopology().getShardCount();
        for (Dealer dealer : dealers.getDealers()) {
            int accountId = dealer.getAccountId();
            dealers.raiseTriggerCount(dealer, applied.getTriggerCount(accountId));
            int triggerCount = dealer.getTriggerCount();
            boolean reports = accountId % shardCount == shard.getShardId();
            if (triggerCount > (reports ? applied.getReportedCount(accountId) : applied.getTriggerCount(accountId))) {
                proposeCommand(commands.writeProtectionTrigger(accountId, triggerCount, reports));
                retryNanos = nowNanos + RETRY_INTERVAL_NANOS;
            }
        }
        return retryNanos;
    }

    private void proposeCommand(int length) {
        shard.propose(commands.getBuffer(), 0, length);
    }
}
