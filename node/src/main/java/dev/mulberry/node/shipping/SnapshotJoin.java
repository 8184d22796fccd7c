package dev.mulberry.node.shipping;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.SiteSnapshot;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.replica.CrossSiteDownloads;
import dev.mulberry.node.replica.CrossSiteDownloads.DonorState;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the shard of a replacement site from a survivor's snapshot. See journal/decisions/snapshot-first-recovery.md.
 *
 * <p>The replacement cannot relay or keep events that it has only as state. So it adopts a snapshot only once both
 * survivors have committed all of them. While one of them is out of contact with this site or with the other, the
 * ordinary import goes on instead. If that stalls, as it does at a gap in the source's history, the snapshot of the
 * only site that is not retired suffices.
 */
final class SnapshotJoin {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotJoin.class);
    private static final int FIRST_RULES_VERSION = 6;

    /** Fewer events are imported in about the time of a transfer, and the site then starts with its history. */
    private static final int MIN_MISSING_EVENT_COUNT = 65_536;

    private static final int CHUNK_BYTES = 64 << 10;
    private static final long MAX_UNAPPLIED_CHUNK_COUNT = 16;

    /** A survivor's election must not cost a download. */
    private static final long CONTACT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long IMPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Shard shard;
    private final NodeContext node;
    private final SiteLinkPair links;
    private final SiteMembership membership;
    private final CrossSiteDownloads transfers;
    private final ExpandableArrayBuffer command = new ExpandableArrayBuffer();

    /** The link and the leader from which the current attempt takes its snapshot. */
    private @Nullable SiteLink donor;

    private int donorNodeId;
    private @Nullable DonorState<SiteSnapshot> downloaded;
    private int proposedBytes;
    private boolean isHoldingImports;
    private boolean isFinished;
    private long lastContactNanos = Long.MIN_VALUE;

    /** The sites that must have committed the events of a snapshot. */
    private List<SiteLink> holders;

    private long importedEventCount = -1;
    private long importProgressNanos;

    SnapshotJoin(Shard shard, SiteLinkPair links, SiteMembership membership) {
        this.shard = shard;
        this.links = links;
        holders = links.toList();
        this.membership = membership;
        node = shard.getNodeContext();
        transfers = shard.getCrossSiteTransfers();
    }

    /** Returns whether the import windows must stay as they are, to leave the links and the log to a snapshot. */
    boolean isHoldingImports() {
        return isHoldingImports;
    }

    /** Called once per heartbeat interval, with the links to the sites that are connected and not retired. */
    void checkProgress(List<SiteLink> survivors, long nowNanos) {
        if (isFinished || !Shard.mayAdoptSnapshot(node, shard.getEngine())) {
            isHoldingImports = false;
            endAttempt();
            return;
        }
        long eventCount = IntStream.range(0, NodeId.MAX_SITE_COUNT)
                .mapToLong(shard.getEngine()::getLastIndex)
                .sum();
        if (eventCount != importedEventCount || survivors.isEmpty()) {
            importedEventCount = eventCount;
            importProgressNanos = nowNanos;
        }
        boolean isImportStalled = nowNanos - importProgressNanos >= IMPORT_TIMEOUT_NANOS;
        boolean hasDonor = survivors.size() == 2
                ? survivors.stream().allMatch(link -> getViewOfThirdSite(link).connected())
                : isImportStalled && getViewOfThirdSite(survivors.getFirst()).retired();
        if (hasDonor) {
            holders = survivors;
            lastContactNanos = nowNanos;
        }
        isHoldingImports = lastContactNanos > nowNanos - CONTACT_TIMEOUT_NANOS && needsSnapshot(isImportStalled);
        if (!isHoldingImports || (donor != null && downloaded == null && donor.getLeaderNodeId() != donorNodeId)) {
            endAttempt();
        }
        if (isHoldingImports && donor == null && hasDonor) {
            startAttempt(survivors.get(shard.getShardId() % survivors.size()));
        }
    }

    /** Proposes the next chunks of a downloaded snapshot, once it may be adopted. */
    void proposeChunks() {
        if (downloaded == null || !mayAdopt(downloaded)) {
            return;
        }
        SiteSnapshot snapshot = downloaded.state();
        int totalBytes = snapshot.contents().capacity();
        int chunkBytes = node.getSettings().scaleSize(CHUNK_BYTES, 1024) & -Long.BYTES;
        while (proposedBytes < totalBytes && shard.getUnappliedBytes() < MAX_UNAPPLIED_CHUNK_COUNT * chunkBytes) {
            int length = Math.min(chunkBytes, totalBytes - proposedBytes);
            shard.propose(command, 0, snapshot.writeCommand(command, proposedBytes, length));
            proposedBytes += length;
        }
        if (proposedBytes == totalBytes && shard.getUnappliedBytes() == 0) {
            // An adoption ends the leader's session, so the engine has refused this one: the import has passed it.
            endAttempt();
        }
    }

    void close() {
        endAttempt();
    }

    private boolean needsSnapshot(boolean isImportStalled) {
        ShardEngine engine = shard.getEngine();
        long missingCount = IntStream.range(0, NodeId.MAX_SITE_COUNT)
                .mapToLong(origin -> findCommonIndex(origin) - engine.getLastIndex(origin))
                .sum();
        return engine.getRulesVersion() >= FIRST_RULES_VERSION
                && missingCount >= (isImportStalled ? 1 : node.getSettings().scaleSize(MIN_MISSING_EVENT_COUNT, 64));
    }

    private void startAttempt(SiteLink link) {
        EngineSettings settings = shard.getEngine().getSettings();
        int incarnation = node.getSiteState().getSiteIncarnation();
        int donorSite = link.getSite();
        if (transfers.tryStartDownload(
                link.getLeaderNodeId(),
                input -> SiteSnapshot.convertSnapshot(settings, incarnation, donorSite, input),
                this::onDownloaded)) {
            donor = link;
            donorNodeId = link.getLeaderNodeId();
        }
    }

    private void onDownloaded(Optional<DonorState<Optional<SiteSnapshot>>> result) {
        Optional<SiteSnapshot> snapshot = result.flatMap(DonorState::state);
        if (result.isPresent() && snapshot.isEmpty()) {
            LOG.info(
                    "Shard {} imports the history from its first event, because the other site's state cannot replace that",
                    shard.getShardId());
            isFinished = true;
        }
        // A donor whose node was behind its shard has not named all the restrictions that precede the events.
        downloaded = snapshot.filter(
                        state -> state.controlVersion() <= result.orElseThrow().referenceVersion())
                .map(state -> new DonorState<>(
                        state, state.controlVersion(), result.orElseThrow().restrictions()))
                .orElse(null);
        if (downloaded == null) {
            endAttempt();
        }
        shard.requestPoll();
    }

    /**
     * A snapshot passes the checks of an import, of restrictions and of timestamps, and the holders have its events.
     */
    private boolean mayAdopt(DonorState<SiteSnapshot> state) {
        ReferenceData data = node.getReferenceData();
        long maxTimestamp = node.getClockGuard().getMaxImportTimestamp();
        return membership.mayImport()
                && shard.getEngine().getControls().getControlVersion() >= data.getVersion()
                && data.getRestrictionVersion().includes(state.restrictions())
                && maxTimestamp != HybridTimestamp.UNSTAMPED
                && state.state().lastTimestamp() <= maxTimestamp
                && IntStream.range(0, NodeId.MAX_SITE_COUNT)
                        .allMatch(origin -> findCommonIndex(origin)
                                >= state.state().lastIndexes().get(origin));
    }

    /** Returns the last index of {@code origin} that all holders have committed. */
    private long findCommonIndex(int origin) {
        return holders.stream()
                .mapToLong(link -> link.getView(origin).log().committedIndex())
                .min()
                .orElseThrow();
    }

    private SiteProgress getViewOfThirdSite(SiteLink link) {
        return link.getView(links.getThirdSiteLink(link.getSite()).getSite());
    }

    private void endAttempt() {
        donor = null;
        downloaded = null;
        proposedBytes = 0;
        transfers.endDownload();
    }
}
