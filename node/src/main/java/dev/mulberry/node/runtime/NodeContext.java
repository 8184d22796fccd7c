package dev.mulberry.node.runtime;

import dev.mulberry.clock.ClockGuard;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.protocol.KeyRevocation;
import dev.mulberry.raft.DiskSpace;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;

/** What all loops of one node share. Thread-safe. */
public final class NodeContext {
    /** Long enough for the load estimates of placement to forget a catch-up. */
    private static final long CATCH_UP_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ProtectedDealers protectedDealers = new ProtectedDealers();
    private final int nodeId;
    private final NodeSettings settings;
    private final ClockGuard clockGuard;
    private final EngineMemoryBudget engineMemory;
    private final Counters counters = new Counters();
    private final Map<Integer, RateLimiter> rateLimitersByAccountId = new ConcurrentHashMap<>();
    private final RequestIdSlots requestIdSlots = new RequestIdSlots();
    private final AtomicLong rollbackCheckedShardMask = new AtomicLong();
    private volatile Topology topology;
    private volatile ReferenceData referenceData;
    private volatile boolean controlLeaseExpired;
    private volatile int siteIncarnation;
    private volatile boolean siteReplaced;
    private volatile int siteRulesVersion = EntryWriter.MIN_RULES_VERSION;
    private volatile boolean rulesVersionReported;
    private volatile boolean bootstrapUndecided;
    private volatile SecretHash operatorSecretHash;
    private volatile boolean diskNearlyFull;
    private volatile boolean importPaused;
    private volatile boolean diskReserveExhausted;
    private final AtomicReferenceArray<DiskSpace> followerDiskSpaceByGroup =
            new AtomicReferenceArray<>(Collections.nCopies(Topology.CONTROL_GROUP + 1, DiskSpace.SUFFICIENT)
                    .toArray(DiskSpace[]::new));
    private volatile long catchUpEndNanos;
    private volatile boolean draining;
    private volatile Set<Integer> outOfServiceNodeIds = Set.of();
    private volatile boolean warmingUp;
    private volatile boolean missingSiteLinks;
    private volatile boolean certificateExpired;
    private volatile boolean shuttingDown;
    private volatile Supplier<String> otherSiteAddresses = () -> "";
    private volatile Supplier<List<KeyRevocation>> keyRevocations = List::of;

    public NodeContext(
            int nodeId, Topology topology, NodeSettings settings, ClockGuard clockGuard, ReferenceData referenceData) {
        this.referenceData = referenceData;
        this.operatorSecretHash = referenceData.getInitialOperator().secretHash();
        this.nodeId = nodeId;
        this.topology = topology;
        this.settings = settings;
        this.clockGuard = clockGuard;
        this.engineMemory = new EngineMemoryBudget(settings.engineBytes(), topology.getShardCount());
    }

    public int getNodeId() {
        return nodeId;
    }

    public int getSite() {
        return NodeId.getSite(nodeId);
    }

    /**
     * Returns the incarnation that this node's site was bootstrapped as. It is set before the node replicates anything. A
     * replacement site that release 0.1.0 created has 0 here, and its incarnation only in its logs.
     */
    public int getSiteIncarnation() {
        return siteIncarnation;
    }

    public void setSiteIncarnation(int siteIncarnation) {
        this.siteIncarnation = siteIncarnation;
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
        return Long.bitCount(rollbackCheckedShardMask.get()) == topology.getShardCount();
    }

    /** Returns the rules version that is in force: the newest that every node of every site is known to apply. */
    public int getSiteRulesVersion() {
        return siteRulesVersion;
    }

    /** Returns false while a new cluster or a replacement site may need newer rules than {@link #getSiteRulesVersion}. */
    public boolean isRulesVersionKnown() {
        return siteRulesVersion == EntryWriter.MAX_RULES_VERSION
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

    /** Only the control loop calls it. */
    public void raiseSiteRulesVersion(int rulesVersion) {
        if (rulesVersion > siteRulesVersion) {
            siteRulesVersion = rulesVersion;
        }
    }

    public NodeSettings getSettings() {
        return settings;
    }

    public ClockGuard getClockGuard() {
        return clockGuard;
    }

    public EngineMemoryBudget getEngineMemory() {
        return engineMemory;
    }

    public Counters getCounters() {
        return counters;
    }

    public ProtectedDealers getProtectedDealers() {
        return protectedDealers;
    }

    public RateLimiter getRateLimiter(int accountId) {
        return rateLimitersByAccountId.computeIfAbsent(accountId, _ -> new RateLimiter());
    }

    public int assignRequestIdSlot(int accountId) {
        return requestIdSlots.assignSlot(accountId, getNodeId(), topology.getNodeIds());
    }

    public Topology getTopology() {
        return topology;
    }

    public int getSiteNodeCount() {
        return topology.getNodeIds(getSite()).size();
    }

    public void setTopology(Topology topology) {
        this.topology = topology;
    }

    public ReferenceData getReferenceData() {
        return referenceData;
    }

    /**
     * Returns whether a name that {@code data} lacks may be reported as nonexistent. That is false until the node has loaded its
     * site's changes, while its control lease is expired, and if {@code data} has been replaced since the caller read it.
     */
    public boolean isReferenceDataCurrent(ReferenceData data) {
        return !controlLeaseExpired && data.isLoaded() && data.getVersion() == referenceData.getVersion();
    }

    /** Only the control loop calls it, after it has published the changes that a renewed lease requires. */
    public void setControlLeaseExpired(boolean controlLeaseExpired) {
        this.controlLeaseExpired = controlLeaseExpired;
    }

    public void setReferenceData(ReferenceData referenceData) {
        this.referenceData = referenceData;
    }

    /** Returns the configured hash for the account {@code operator}, which the control loop puts into reference data. */
    public SecretHash getOperatorSecretHash() {
        return operatorSecretHash;
    }

    public void setOperatorSecretHash(SecretHash operatorSecretHash) {
        this.operatorSecretHash = operatorSecretHash;
    }

    /** Returns whether the remaining disk space is reserved for cancels. */
    public boolean isDiskNearlyFull() {
        return diskNearlyFull;
    }

    public void setDiskNearlyFull(boolean diskNearlyFull) {
        this.diskNearlyFull = diskNearlyFull;
    }

    /** Returns whether too little disk space is left for a snapshot that neither the log nor a peer needs. */
    public boolean isDiskReserveExhausted() {
        return diskReserveExhausted;
    }

    public void setDiskReserveExhausted(boolean diskReserveExhausted) {
        this.diskReserveExhausted = diskReserveExhausted;
    }

    /** Returns whether so little disk space is left that the other sites' events must wait too. */
    public boolean isImportPaused() {
        return importPaused;
    }

    public void setImportPaused(boolean importPaused) {
        this.importPaused = importPaused;
    }

    /** Like {@link #isDiskNearlyFull()}, but also if that holds for a follower without which this leader cannot commit. */
    public boolean isShardDiskNearlyFull(int shardId) {
        return diskNearlyFull || followerDiskSpaceByGroup.get(shardId) != DiskSpace.SUFFICIENT;
    }

    /** Like {@link #isImportPaused()}, but also if that holds for a follower without which this leader cannot commit. */
    public boolean isShardImportPaused(int shardId) {
        return importPaused || followerDiskSpaceByGroup.get(shardId) == DiskSpace.CRITICAL;
    }

    public DiskSpace getDiskSpace() {
        if (importPaused) {
            return DiskSpace.CRITICAL;
        }
        return diskNearlyFull ? DiskSpace.LOW : DiskSpace.SUFFICIENT;
    }

    public void setFollowerDiskSpace(int group, DiskSpace diskSpace) {
        followerDiskSpaceByGroup.set(group, diskSpace);
    }

    /** Returns whether the node replicates already, but should not lead until its code is compiled. */
    public boolean isWarmingUp() {
        return warmingUp;
    }

    public void setWarmingUp(boolean warmingUp) {
        this.warmingUp = warmingUp;
    }

    public boolean isCertificateExpired() {
        return certificateExpired;
    }

    public void setCertificateExpired(boolean certificateExpired) {
        this.certificateExpired = certificateExpired;
    }

    /** Returns whether this node's code, disk space and clock are fit for leading. */
    public boolean isHealthy() {
        return !warmingUp && !diskNearlyFull && clockGuard.mayStamp();
    }

    /** Returns whether another node of this site has for some time reached more of the other sites. */
    public boolean isMissingSiteLinks() {
        return missingSiteLinks;
    }

    public void setMissingSiteLinks(boolean missingSiteLinks) {
        this.missingSiteLinks = missingSiteLinks;
    }

    /** Returns whether a shard that this node leads has recently been importing another site's backlog. */
    public boolean isCatchingUp(long nowNanos) {
        return nowNanos < catchUpEndNanos;
    }

    public void recordCatchUp(long nowNanos) {
        catchUpEndNanos = nowNanos + CATCH_UP_MEMORY_NANOS;
    }

    /** Returns whether an operator has asked this node to hand over its leaderships. */
    public boolean isDraining() {
        return draining;
    }

    /** Returns the nodes of this site that an operator has drained or removed. */
    public Set<Integer> getOutOfServiceNodeIds() {
        return outOfServiceNodeIds;
    }

    public void setOutOfServiceNodeIds(Set<Integer> nodeIds) {
        outOfServiceNodeIds = nodeIds;
    }

    public void setDraining(boolean draining) {
        this.draining = draining;
    }

    /** Returns the value of {@code LogonAccepted.otherSites}. */
    public String getOtherSiteAddresses() {
        return otherSiteAddresses.get();
    }

    /** Sets the {@code source} of that value, which must be thread-safe. */
    public void setOtherSiteAddresses(Supplier<String> source) {
        otherSiteAddresses = source;
    }

    /** Returns the revocations that clients are sent. A later result only appends to an earlier one. */
    public List<KeyRevocation> getKeyRevocations() {
        return keyRevocations.get();
    }

    public void setKeyRevocations(Supplier<List<KeyRevocation>> source) {
        keyRevocations = source;
    }

    public boolean isShuttingDown() {
        return shuttingDown;
    }

    /** Stops this node's replicas for good, shortly before its process exits. */
    public void beginShutdown() {
        shuttingDown = true;
    }
}
