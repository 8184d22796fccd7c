package dev.mulberry.node.runtime;

import dev.mulberry.clock.ClockGuard;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.protocol.KeyRevocation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** What all loops of one node share. Thread-safe. */
public final class NodeContext {
    private final ProtectedDealers protectedDealers = new ProtectedDealers();
    private final int nodeId;
    private final NodeSettings settings;
    private final ClockGuard clockGuard;
    private final EngineMemoryBudget engineMemory;
    private final HeapBudget heapBudget;
    private final Counters counters = new Counters();
    private final Map<Integer, RateLimiter> rateLimitersByAccountId = new ConcurrentHashMap<>();
    private final RequestIdSlots requestIdSlots = new RequestIdSlots();
    private final DiskSpaceState disk = new DiskSpaceState();
    private final NodeHealth health;
    private final LocalSiteState siteState;
    private volatile Topology topology;
    private volatile ReferenceData referenceData;
    private volatile boolean controlLeaseExpired;
    private volatile SecretHash operatorSecretHash;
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
        this.heapBudget = new HeapBudget(settings, topology.getSiteCount(), topology.getShardCount());
        this.health = new NodeHealth(clockGuard, disk);
        this.siteState = new LocalSiteState(topology.getShardCount());
    }

    public int getNodeId() {
        return nodeId;
    }

    public int getSite() {
        return NodeId.getSite(nodeId);
    }

    public NodeHealth getHealth() {
        return health;
    }

    public DiskSpaceState getDisk() {
        return disk;
    }

    public LocalSiteState getSiteState() {
        return siteState;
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

    public HeapBudget getHeapBudget() {
        return heapBudget;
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
     * Returns whether a name that {@code data} lacks may be reported as nonexistent. That is false until the node has
     * loaded its site's changes, while its control lease is expired, and if {@code data} has been replaced since the
     * caller read it.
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

    /**
     * Returns the configured hash for the account {@code operator}, which the control loop puts into reference data.
     */
    public SecretHash getOperatorSecretHash() {
        return operatorSecretHash;
    }

    public void setOperatorSecretHash(SecretHash operatorSecretHash) {
        this.operatorSecretHash = operatorSecretHash;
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
}
