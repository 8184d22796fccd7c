package dev.mulberry.node.runtime;

import dev.mulberry.engine.EntryWriter;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What this node knows of its own site: the incarnation, the rules version, the rollback checks and the incarnations of
 * the other sites that it has admitted. Thread-safe.
 */
public final class LocalSiteState {
    private final int shardCount;

    /** Written by {@code SiteRollbackCheck} and each shard's {@code RollbackCheck}. */
    private final AtomicLong rollbackCheckedShardMask = new AtomicLong();

    /** Written by {@code ControlLoop}. */
    private final AtomicIntegerArray admittedIncarnations = new AtomicIntegerArray(NodeId.MAX_SITE_COUNT);

    /** Written by {@code SiteIdentityGuard}. */
    private volatile int siteIncarnation;

    /** Written by {@code SiteIdentityGuard}. */
    private volatile boolean siteReplaced;

    /** Written by {@code RulesNegotiator} and {@code ControlLoop}. */
    private final AtomicInteger siteRulesVersion = new AtomicInteger(EntryWriter.MIN_RULES_VERSION);

    /** Written by {@code RulesNegotiator}. */
    private volatile boolean rulesVersionReported;

    /** Written by {@code RulesNegotiator}. */
    private volatile boolean bootstrapUndecided;

    /** Written by {@code PlacementService}. */
    private volatile Set<Integer> outOfServiceNodeIds = Set.of();

    LocalSiteState(int shardCount) {
        this.shardCount = shardCount;
    }

    /**
     * Returns the incarnation that this node's site was bootstrapped as. It is set before the node replicates anything.
     * A replacement site that release 0.1.0 created has 0 here, and its incarnation only in its logs.
     */
    public int getSiteIncarnation() {
        return siteIncarnation;
    }

    public void setSiteIncarnation(int siteIncarnation) {
        this.siteIncarnation = siteIncarnation;
    }

    /** Returns the incarnation of {@code site} in this node's control log, which can precede its reference data. */
    public int getAdmittedIncarnation(int site) {
        return admittedIncarnations.get(site);
    }

    public void setAdmittedIncarnation(int site, int incarnation) {
        admittedIncarnations.set(site, incarnation);
    }

    /** Returns whether another site has reported a later incarnation of this node's site. */
    public boolean isSiteReplaced() {
        return siteReplaced;
    }

    public void markSiteReplaced() {
        siteReplaced = true;
    }

    /** Returns a bit for each shard of this site that is known to have passed its rollback check. */
    public long getRollbackCheckedShardMask() {
        return rollbackCheckedShardMask.get();
    }

    public void addRollbackCheckedShards(long shardMask) {
        rollbackCheckedShardMask.accumulateAndGet(shardMask, (first, second) -> first | second);
    }

    public boolean haveAllShardsPassedRollbackCheck() {
        return Long.bitCount(rollbackCheckedShardMask.get()) == shardCount;
    }

    /** Returns the rules version that is in force: the newest that every node of every site is known to apply. */
    public int getSiteRulesVersion() {
        return siteRulesVersion.get();
    }

    /**
     * Returns false while a new cluster or a replacement site may need newer rules than {@link #getSiteRulesVersion}.
     */
    public boolean isRulesVersionKnown() {
        return siteRulesVersion.get() == EntryWriter.MAX_RULES_VERSION
                || (siteIncarnation == 0 ? !bootstrapUndecided : rulesVersionReported);
    }

    /** Returns whether this node was bootstrapped, and does not know yet whether its cluster is new. */
    public boolean isBootstrapUndecided() {
        return bootstrapUndecided;
    }

    public void setBootstrapUndecided(boolean bootstrapUndecided) {
        this.bootstrapUndecided = bootstrapUndecided;
    }

    /** Records that another site has stated its rules version, or is of a release that cannot. */
    public void markRulesVersionReported() {
        rulesVersionReported = true;
    }

    public void raiseSiteRulesVersion(int rulesVersion) {
        if (rulesVersion > siteRulesVersion.get()) {
            siteRulesVersion.accumulateAndGet(rulesVersion, Math::max);
        }
    }

    /** Returns the nodes of this site that an operator has drained or removed. */
    public Set<Integer> getOutOfServiceNodeIds() {
        return outOfServiceNodeIds;
    }

    public void setOutOfServiceNodeIds(Set<Integer> nodeIds) {
        outOfServiceNodeIds = nodeIds;
    }
}
