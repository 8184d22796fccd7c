package dev.mulberry.node;

import dev.mulberry.clock.ClockGuard;
import dev.mulberry.node.access.AccessLog;
import dev.mulberry.node.control.ControlLoop;
import dev.mulberry.node.control.RulesNegotiator;
import dev.mulberry.node.control.RulesVersionFile;
import dev.mulberry.node.control.SiteRollbackCheck;
import dev.mulberry.node.feed.FeedLoopState;
import dev.mulberry.node.feed.FeedService;
import dev.mulberry.node.gateway.ClientAcceptor;
import dev.mulberry.node.gateway.GatewayLoop;
import dev.mulberry.node.placement.PlacementService;
import dev.mulberry.node.recovery.AttestationAdvice;
import dev.mulberry.node.recovery.ContinuityRecord;
import dev.mulberry.node.recovery.PeerAdmission;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.recovery.SiteIdentityGuard;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.replica.ReplicaHost;
import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.replica.ReplicaStatusTable;
import dev.mulberry.node.replica.ReplicaStorage;
import dev.mulberry.node.risk.AllowanceService;
import dev.mulberry.node.risk.UsageSurvey;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardLoop;
import dev.mulberry.node.shard.ShardService;
import dev.mulberry.node.shard.TradingCounters;
import dev.mulberry.node.shipping.ShippingCodecs;
import dev.mulberry.node.shipping.ShippingService;
import dev.mulberry.node.shipping.SiteLinkTable;
import dev.mulberry.node.time.SiteReachMonitor;
import dev.mulberry.node.time.TimeService;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.UnreplicatedFileSystem;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The logic of one node: its loops and its write-ahead log, which a {@link NodeRuntime} drives. Construction reads the
 * data directory and blocks. Afterwards each loop belongs to its own thread, and this class's methods are thread-safe.
 */
public final class Node {
    private final NodeRuntime runtime;
    private final NodeContext context;
    private final ReplicaStatusTable statuses = new ReplicaStatusTable();
    private final Map<Integer, Loop> loopsByAddress = new TreeMap<>();
    private final List<ClientAcceptor> gatewayLoops = new ArrayList<>();
    private final SiteLinkTable siteLinks = new SiteLinkTable();
    private final SiteIdentityGuard identityGuard;
    private final PeerAdmission admission;
    private final ReplicaStorage storage;
    private final ControlLoop controlLoop;
    private final AccessLog accessLog;
    private final WriteAheadLog writeAheadLog;

    public Node(NodeConfig config, FileSystem fileSystem, ContinuityRecord continuity, NodeRuntime runtime)
            throws IOException {
        this.runtime = runtime;
        int nodeId = config.nodeId();
        NodeSettings settings = config.settings();
        LoopContext controlContext = runtime.getLoopContext(Address.ofControl(nodeId));
        context = new NodeContext(
                nodeId,
                config.topology(),
                settings,
                new ClockGuard(controlContext.getTimeSource()),
                ReferenceData.createInitial(config.topology().getSiteCount(), config.operatorSecretHash()));
        identityGuard = new SiteIdentityGuard(context, fileSystem, controlContext.getTimeSource());
        storage = new ReplicaStorage(
                config.topology().getReplicaCount() == 1 ? new UnreplicatedFileSystem(fileSystem) : fileSystem,
                continuity);
        controlLoop = new ControlLoop(context, controlContext, createReplicaHost(controlContext), statuses);
        controlLoop.addService(new TimeService(context, controlContext, runtime.getNtpSamples()));
        SiteReachMonitor siteReach = new SiteReachMonitor(context, controlContext);
        controlLoop.addService(siteReach);
        controlLoop.addProblemSource(siteReach::listProblems);
        DiskSpaceMonitor diskSpace = new DiskSpaceMonitor(context, controlContext, fileSystem);
        controlLoop.addService(diskSpace);
        accessLog = new AccessLog(context, controlContext, fileSystem);
        controlLoop.addService(accessLog);
        controlLoop.addService(new PlacementService(context, controlContext, controlLoop, statuses));
        controlLoop.addService(new RulesNegotiator(context, controlContext, controlLoop, fileSystem));
        controlLoop.addService(new SiteRollbackCheck(context, controlContext, controlLoop, statuses));
        controlLoop.addService(new UsageSurvey(context, controlContext, controlLoop));
        controlLoop.addStatusSection(SiteLinkTable.STATUS_SECTION, siteLinks::getStatuses);
        controlLoop.addProblemSource(identityGuard::listProblems);
        controlLoop.addProblemSource(siteLinks::listProblems);
        controlLoop.addProblemSource(statuses::listProblems);
        controlLoop.addProblemSource(() -> findAttestationAdvice().stream().toList());
        controlLoop.addProblemSource(diskSpace::listProblems);
        loopsByAddress.put(controlContext.getAddress(), controlLoop);
        for (int index = 0; index < settings.shardLoopCount(); index++) {
            addShardLoop(runtime.getLoopContext(Address.ofShard(nodeId, index)));
        }
        for (int index = 0; index < settings.gatewayLoopCount(); index++) {
            addGatewayLoop(runtime.getLoopContext(Address.ofGateway(nodeId, index)));
        }
        writeAheadLog = storage.openLog(settings.logBytes());
        controlLoop.addService(new LogFileMonitor(controlContext, writeAheadLog));
        admission = new PeerAdmission(context, identityGuard, controlContext.getTimeSource());
        controlLoop.addProblemSource(admission.getRefusedPeers()::listProblems);
    }

    /**
     * Prepares an empty data directory for a new cluster or a replacement site. Without it, an empty directory means a
     * lost disk, and the node waits to be rebuilt by its peers.
     */
    public static void bootstrap(
            FileSystem fileSystem,
            ContinuityRecord continuity,
            int nodeId,
            SiteIdentity identity,
            Topology topology,
            NodeSettings settings)
            throws IOException {
        ReplicaStorage.bootstrap(fileSystem, continuity, nodeId, identity, topology, settings.logBytes(), () -> {});
        if (identity.incarnation() == 0) {
            // A replacement site learns the version from the others.
            RulesVersionFile.writeVersion(fileSystem, RulesVersionFile.BOOTSTRAPPED);
        }
    }

    /** Returns the loop that was given the context of {@code address}. */
    public Loop getLoop(int address) {
        return Objects.requireNonNull(
                loopsByAddress.get(address), () -> "no loop at " + Address.formatAddress(address));
    }

    public ClientAcceptor getGatewayLoop(int index) {
        return gatewayLoops.get(index);
    }

    public WriteAheadLog getWriteAheadLog() {
        return writeAheadLog;
    }

    /** See {@link ReplicaStorage#getMaxVoterCount}. */
    public int getMaxVoterCount() {
        return storage.getMaxVoterCount();
    }

    /** Adds to the problems that {@code status} lists for this node. Call it before the loops run. */
    public void addProblemSource(Supplier<List<String>> source) {
        controlLoop.addProblemSource(source);
    }

    public NodeContext getContext() {
        return context;
    }

    public SiteIdentityGuard getIdentityGuard() {
        return identityGuard;
    }

    public PeerAdmission getAdmission() {
        return admission;
    }

    public ReplicaStatusTable getReplicaStatuses() {
        return statuses;
    }

    public SiteLinkTable getSiteLinks() {
        return siteLinks;
    }

    /** Returns what an operator must know, if a replica here waits for {@code site attest}. */
    public Optional<String> findAttestationAdvice() {
        return AttestationAdvice.describeWait(
                context.getSite(),
                statuses.getStatuses().stream()
                        .filter(ReplicaStatus::isAwaitingAttestation)
                        .count());
    }

    /** Returns whether every replica here has caught up, and every one that leads takes orders. */
    public boolean isReady() {
        List<ReplicaStatus> replicas = statuses.getStatuses();
        return replicas.size() == context.getTopology().getGroups().length
                && context.getReferenceData().isLoaded()
                && !context.getReferenceData().isOwnInstallationRetired()
                && !context.getSiteState().isSiteReplaced()
                && !context.getSiteState().isBootstrapUndecided()
                && context.getClockGuard().hasReference()
                && replicas.stream()
                        .filter(ReplicaStatus::member)
                        .allMatch(replica -> replica.isCaughtUp() && !replica.awaitingRollbackCheck());
    }

    private void addShardLoop(LoopContext loop) throws IOException {
        ReplicaHost host = createReplicaHost(loop);
        FeedLoopState feedState = new FeedLoopState(host.getBackgroundScheduler());
        ShippingCodecs shippingCodecs = new ShippingCodecs();
        loopsByAddress.put(
                loop.getAddress(),
                new ShardLoop(context, loop, host, shard -> createShardServices(shard, feedState, shippingCodecs)));
    }

    private void addGatewayLoop(LoopContext loop) {
        GatewayLoop gatewayLoop = new GatewayLoop(context, loop, accessLog);
        gatewayLoops.add(gatewayLoop);
        loopsByAddress.put(loop.getAddress(), gatewayLoop);
    }

    private ReplicaHost createReplicaHost(LoopContext loop) {
        return new ReplicaHost(context, loop, storage, statuses);
    }

    private List<ShardService> createShardServices(
            Shard shard, FeedLoopState feedState, ShippingCodecs shippingCodecs) {
        List<ShardService> services = new ArrayList<>(runtime.createShardObservers(shard));
        services.add(controlLoop.createShardService(shard));
        services.add(new FeedService(shard, feedState));
        services.add(PlacementService.createShardService(shard));
        services.add(new AllowanceService(shard));
        services.add(new TradingCounters(context.getCounters(), context.getSite()));
        if (context.getTopology().getSiteCount() > 1) {
            services.add(new ShippingService(shard, shippingCodecs, siteLinks));
        }
        return services;
    }
}
