package dev.mulberry.engine;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.command.SiteSnapshotCommandDecoder;
import dev.mulberry.engine.ledger.CancelScopes;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.SnapshotLoader;
import dev.mulberry.engine.request.RemoteRequests;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.state.Scalar;
import dev.mulberry.engine.state.SmallTable;
import dev.mulberry.engine.state.Table;
import dev.mulberry.storage.history.IndexAndHash;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Converts, stages and adopts a {@link SiteSnapshot}.
 *
 * <p>The parts of the state that follow from the events are <em>shared</em>: they come from the donor, without its
 * locks, queues and orders. A replacement keeps all its other parts, such as its controls, clocks and deferred cancels.
 */
final class SiteSnapshots {
    /** The shared parts, by their names up to the first dot. */
    static final Set<String> SHARED_COMPONENTS = Set.of(
            "appliedMassCancels",
            "books",
            "busts",
            "cancelScopes",
            "closeWatermarks",
            "escrow",
            "massCancelIds",
            "massCancelSlots",
            "membership",
            "originLogs",
            "pendingOverflow",
            "pendingRequests",
            "postingLots",
            "postings",
            "recentTransfers",
            "remoteOrders",
            "remoteRequestIds",
            "reserves",
            "transitions",
            "withdrawnRows");

    private static final Set<String> LOCAL_PARTS_OF_SHARED_COMPONENTS =
            Set.of("membership.localIncarnation", "originLogs.reportedConfirmedIndex");

    /**
     * Parts that refer to rows of shared parts, or are useless after an adoption. They return to their initial values.
     */
    private static final List<String> RESET_PREFIXES = List.of("withdrawals.evictionScan", "siteSnapshots.");

    private static final int FIRST_RULES_VERSION = 6;
    private static final int INDEX = 0;
    private static final int RUNNING_HASH = 1;

    private final ShardState state;
    private final OriginLogs logs;
    private final Membership membership;
    private final EventLog log;
    private final RemoteRequests remoteRequests;

    /** The commands of a snapshot span many entries, and a checkpoint may come between them. */
    private final Table stagedWords;

    private final Scalar stagedBytes;

    /** By origin, the end of the log in the adopted snapshot. */
    private final SmallTable inheritedPositions;

    /** The last indexes of a completely staged snapshot. Valid until the end of its entry, so not part of the state. */
    private List<Long> stagedIndexes = List.of();

    SiteSnapshots(ShardState state, EventLog log, RemoteRequests remoteRequests) {
        this.state = state;
        logs = state.logs();
        membership = state.membership();
        this.log = log;
        this.remoteRequests = remoteRequests;
        stagedWords = state.store().createTable("siteSnapshots.stagedWords", 1);
        stagedBytes = state.store().createScalar("siteSnapshots.stagedBytes");
        inheritedPositions = state.store().createSmallTable("siteSnapshots.inheritedPositions", MAX_SITE_COUNT, 2);
    }

    static String getComponent(String partName) {
        return partName.replaceFirst("\\..*", "");
    }

    List<String> listPartNames() {
        return state.store().listPartNames();
    }

    List<IndexAndHash> getInheritedPositions() {
        return IntStream.range(0, state.settings().siteCount())
                .mapToObj(origin -> new IndexAndHash(
                        inheritedPositions.get(origin, INDEX), inheritedPositions.get(origin, RUNNING_HASH)))
                .toList();
    }

    /** Converts this state, which was read from a snapshot of {@code donorSite} with the replacement's settings. */
    Optional<SiteSnapshot> convertDonorState(int donorSite, int incarnation) throws IOException {
        int site = state.getLocalSite();
        // The log of the predecessor must be closed, and the replacement must have logged nothing.
        if (logs.getLastIndex(site) != membership.getCutoffIndex(site, incarnation - 1) || hasStateOfEarlierRules()) {
            return Optional.empty();
        }
        remoteRequests.convertDonorState(donorSite);
        state.requests().convertToRemoteIds(donorSite);
        SnapshotLoader.clearLocalState(state);
        return Optional.of(new SiteSnapshot(
                new UnsafeBuffer(writeParts(SiteSnapshots::isShared)),
                IntStream.range(0, MAX_SITE_COUNT).mapToObj(logs::getLastIndex).toList(),
                findLastTimestamp(),
                state.controls().getVersion()));
    }

    /**
     * Applies the command whose body is from {@code offset} to {@code limit}. One that does not continue the staged
     * bytes is ignored.
     */
    void stageChunk(DirectBuffer buffer, int offset, int limit) {
        SiteSnapshotCommandDecoder command = new SiteSnapshotCommandDecoder()
                .wrap(
                        buffer,
                        offset,
                        SiteSnapshotCommandDecoder.BLOCK_LENGTH,
                        SiteSnapshotCommandDecoder.SCHEMA_VERSION);
        int start = offset + SiteSnapshotCommandDecoder.BLOCK_LENGTH + SiteSnapshotCommandDecoder.bytesHeaderLength();
        if (state.controls().getRulesVersion() < FIRST_RULES_VERSION
                || start >= limit
                || command.bytesLength() != limit - start
                || command.byteOffset() % Long.BYTES != 0
                || (command.byteOffset() != 0 && command.byteOffset() != stagedBytes.get())) {
            return;
        }
        byte[] bytes = new byte[BitUtil.align(limit - start, Long.BYTES)];
        buffer.getBytes(start, bytes, 0, limit - start);
        ByteBuffer words = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        for (int row = command.byteOffset() / Long.BYTES; words.hasRemaining(); row++) {
            stagedWords.set(row, 0, words.getLong());
        }
        stagedBytes.set((long) command.byteOffset() + limit - start);
        stagedIndexes = stagedBytes.get() == command.totalBytes()
                ? List.of(command.lastIndexA(), command.lastIndexB(), command.lastIndexC())
                : List.of();
    }

    boolean hasStagedSnapshot() {
        return !stagedIndexes.isEmpty();
    }

    /** Returns the staged snapshot, unless this site has an event that it lacks, and forgets it. */
    Optional<byte[]> takeStagedSnapshot() {
        List<Long> lastIndexes = stagedIndexes;
        int length = (int) stagedBytes.get();
        ByteBuffer words =
                ByteBuffer.allocate(BitUtil.align(length, Long.BYTES)).order(ByteOrder.LITTLE_ENDIAN);
        for (int row = 0; words.hasRemaining(); row++) {
            words.putLong(stagedWords.get(row, 0));
        }
        stagedWords.discardAllPages();
        stagedBytes.set(0);
        stagedIndexes = List.of();
        boolean isAhead = IntStream.range(0, MAX_SITE_COUNT)
                .allMatch(origin -> lastIndexes.get(origin) >= logs.getLastIndex(origin));
        return isAhead ? Optional.of(words.array()) : Optional.empty();
    }

    /**
     * Fills this state, which no entry has changed, with {@code sharedParts} and the other parts of {@code previous}.
     */
    void adoptSnapshot(byte[] sharedParts, SiteSnapshots previous) throws IOException {
        state.store().restoreParts(new ByteArrayInputStream(sharedParts));
        SnapshotLoader.restoreState(state, new ByteArrayInputStream(previous.writeParts(SiteSnapshots::isKept)));
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            inheritedPositions.set(site, INDEX, logs.getLastIndex(site));
            inheritedPositions.set(site, RUNNING_HASH, logs.getRunningHash(site));
            copyOrders(site, previous.membership);
        }
        copyLocalWithdrawals(previous.state.withdrawals().getScopes());
        state.clock().mergeTimestamp(findLastTimestamp());
        log.requireAcknowledgement();
        state.requests().evictPredecessorIds();
        remoteRequests.reviewAdoptedState();
    }

    private static boolean isShared(String partName) {
        return SHARED_COMPONENTS.contains(getComponent(partName))
                && !LOCAL_PARTS_OF_SHARED_COMPONENTS.contains(partName);
    }

    private static boolean isKept(String partName) {
        return !isShared(partName) && RESET_PREFIXES.stream().noneMatch(partName::startsWith);
    }

    /** Mass cancels and closes of rules version 5 keep state that is relative to its site. */
    private boolean hasStateOfEarlierRules() {
        return !state.requests().getRemoteIds().isComplete()
                || state.controls().getCloseCount() > 0
                || state.withdrawals().getScopes().hasRules5MassCancels();
    }

    /** Copies the orders to retire or admit {@code site}, which the donor may have lacked. */
    private void copyOrders(int site, Membership previous) {
        int incarnation = previous.getIncarnation(site);
        while (previous.isAdmitted(site, incarnation + 1)) {
            membership.orderJoin(site, ++incarnation);
        }
        if (previous.isRetired(site, incarnation)) {
            membership.orderRetirement(site, incarnation);
        }
    }

    /** Copies what this site has withdrawn for a disconnect or a disable, whose event is still deferred. */
    private void copyLocalWithdrawals(CancelScopes previous) {
        for (int scope = NO_ROW + 1; scope <= previous.getLastRow(); scope++) {
            for (int site = 0; previous.isLive(scope) && site < MAX_SITE_COUNT; site++) {
                long watermark = previous.getLocalWatermark(scope, site);
                if (watermark > 0) {
                    int adoptedScope = state.withdrawals()
                            .findOrCreateScope(previous.getAccountId(scope), previous.getInstrumentId(scope));
                    state.withdrawals()
                            .getScopes()
                            .raiseWatermark(
                                    adoptedScope,
                                    site,
                                    watermark - 1,
                                    /* isLocal= */ true,
                                    previous.getCancelId(scope, site));
                }
            }
        }
    }

    private long findLastTimestamp() {
        return IntStream.range(0, MAX_SITE_COUNT)
                .mapToLong(logs::getLastTimestamp)
                .max()
                .orElseThrow();
    }

    private byte[] writeParts(Predicate<String> nameFilter) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        state.store().captureSnapshot(nameFilter).writeTo(output);
        return output.toByteArray();
    }
}
