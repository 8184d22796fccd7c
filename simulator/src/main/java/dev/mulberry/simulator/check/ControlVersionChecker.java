package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.node.reference.DealerPermissions;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.TradingPhase;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks each fill of a leader against the reference data of the last control version that its shard has completed. So
 * no mixture of two versions allows a fill.
 */
public final class ControlVersionChecker implements ShardObserver {
    private final Shard shard;
    private final NavigableMap<Long, ReferenceData> dataByVersion = new TreeMap<>();

    public ControlVersionChecker(Shard shard) {
        this.shard = shard;
    }

    @Override
    public long poll(long nowNanos) {
        if (shard.isLeader()) {
            ReferenceData data = shard.getNodeContext().getReferenceData();
            dataByVersion.put(data.getVersion(), data);
            dataByVersion
                    .headMap(shard.getEngine().getControls().getControlVersion())
                    .clear();
        }
        return Loop.NO_DEADLINE;
    }

    @Override
    public void onEvent(int origin, long index, long runningHash, Event event) {
        if (event.getType() == EventType.FILL
                && origin == shard.getNodeContext().getSite()
                && shard.isLeader()
                && !shard.isInInitialImport()
                && shard.getEngine().getRulesVersion() >= Controls.ATOMIC_VERSION_RULES_VERSION) {
            ReferenceData data =
                    dataByVersion.get(shard.getEngine().getControls().getControlVersion());
            if (data != null && data.isLoaded()) {
                checkFill(event, data);
            }
        }
    }

    static void checkFill(Event fill, ReferenceData data) {
        require(
                data.getPhase() == TradingPhase.OPEN && !data.isHalted(fill.getInstrumentId()),
                "control version %d halts %s",
                data.getVersion(),
                fill);
        require(!isBlocked(fill, data), "control version %d blocks %s", data.getVersion(), fill);
    }

    private static boolean isBlocked(Event fill, ReferenceData data) {
        // A gateway can know an account before the shard does.
        if (Math.max(fill.getAccountId(), fill.getPostingAccountId())
                >= data.getAccounts().size()) {
            return false;
        }
        DealerPermissions permissions = data.getDealerPermissions(
                data.getAccounts().get(fill.getPostingAccountId()).firm().id());
        return permissions.blocksByDefault()
                != permissions
                        .computeExceptions()
                        .get(data.getAccounts().get(fill.getAccountId()).firm().id());
    }
}
