package dev.mulberry.node.shipping;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.node.reference.ProvisionalRetirements;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.shard.Shard;

/**
 * Keeps a shard from closing another site's log under rules that can sell an inherited increase twice. Release 0.5.0 orders a
 * retirement without consent, but no log closes without this site's vote. The engine votes after the order or the other survivor's vote, so
 * both wait.
 */
final class RetirementGate {
    private RetirementGate() {}

    static boolean mayFollowOrder(Shard shard) {
        return shard.getNodeContext().getSiteRulesVersion() >= ProvisionalRetirements.FIRST_RULES_VERSION;
    }

    /** A replacement may import the retirements that preceded its join, because it takes no part in them. */
    static boolean mayImportVote(Shard shard, Event vote) {
        int localSite = shard.getNodeContext().getSite();
        int target = vote.getInt(EventField.SITE);
        ReferenceData data = shard.getNodeContext().getReferenceData();
        // The engine rejects a vote whose target is no site.
        if (mayFollowOrder(shard) || target == localSite || target < 0 || target >= data.getSiteCount()) {
            return true;
        }
        return SiteMembership.isJoining(shard.getEngine(), localSite)
                && vote.getInt(EventField.INCARNATION)
                        < data.getSiteState(target).incarnation();
    }
}
