package dev.mulberry.engine;

import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.SnapshotLoader;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.state.StateSnapshot;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.Reference;
import java.util.Optional;
import org.agrona.DirectBuffer;

/**
 * The deterministic state machine of one shard at one site. It applies committed entries only, so it has no speculative
 * state, and equal entries give equal events and equal state hashes.
 *
 * <p>It reports its log positions itself. Other reads go through {@link ShardQueries}, {@link ShippingView} and
 * {@link ControlView}, which are valid as long as the engine is.
 *
 * <p>Confined to one thread. A snapshot may be written, and a new engine read from one, on any thread. An
 * {@link IllegalStateException} from {@link #apply} is a broken invariant and must stop the replica.
 *
 * <p>Its tables are in native memory, which is freed once the engine is unreachable. The owner keeps it in a field
 * during any query.
 */
public final class ShardEngine {
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    /** The cut-off of an incarnation whose log is not closed. */
    public static final long NO_CUTOFF = Long.MAX_VALUE;

    /** A release changes which rows are allocated next, and so the order of scans. */
    private static final int PAGE_RELEASE_RULES_VERSION = 5;

    private final ShardState state;
    private final EntryPrefetcher prefetcher;
    private final EntryProcessor processor;
    private final ShardQueries queries;
    private final ShippingView shipping;
    private final ControlView controls;
    private final EngineMemory memory;

    public ShardEngine(EngineSettings settings, EngineListener listener) {
        state = ShardState.createEmpty(settings);
        WaitingOrders orders = new WaitingOrders(state.store(), state.books(), state.controls());
        prefetcher = new EntryPrefetcher(state);
        processor = new EntryProcessor(state, orders, listener, prefetcher);
        queries = new ShardQueries(state, orders, processor.getHandlers());
        shipping = new ShippingView(state, processor.getHandlers(), processor.getSiteSnapshots());
        controls = new ControlView(state);
        memory = new EngineMemory(
                state.store().getRowMeter(),
                state.postings(),
                orders,
                state.pending(),
                processor.getHandlers().getDeferredCancelRows(),
                state.withdrawals().getScopes(),
                () -> state.pending().getTotalRowCount()
                        + processor.getHandlers().getAppliedMassCancels().getMeteredRowCount(),
                state.requests()::getCount);
    }

    /** Builds an engine from the output of {@link StateSnapshot#writeTo}, reading no byte beyond it. */
    public static ShardEngine readSnapshot(EngineSettings settings, EngineListener listener, InputStream input)
            throws IOException {
        ShardEngine engine = new ShardEngine(settings, listener);
        SnapshotLoader.restoreState(engine.state, input);
        return engine;
    }

    /** Applies one committed entry that an {@link EntryWriter} built. */
    public void apply(DirectBuffer entry, int offset, int length) {
        try {
            processor.applyEntry(entry, offset, length);
            if (getRulesVersion() >= PAGE_RELEASE_RULES_VERSION) {
                state.store().releaseEmptyPages();
            }
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    /**
     * Announces the next entry that has been neither applied nor announced, so that the cache misses of several small
     * entries overlap. It is only a hint, and changes no result.
     *
     * @return whether announcing another entry is useful
     */
    public boolean announceEntry(DirectBuffer entry, int offset, int length) {
        return prefetcher.announceEntry(entry, offset, length);
    }

    /**
     * Returns whether the last entry has completed a {@link SiteSnapshot}. {@link #adoptSiteSnapshot} must then precede
     * any other call.
     */
    public boolean hasStagedSiteSnapshot() {
        return getSiteSnapshots().hasStagedSnapshot();
    }

    /**
     * Returns the engine that replaces this one, or nothing if this one has imported an event that the staged snapshot
     * lacks.
     */
    public Optional<ShardEngine> adoptSiteSnapshot(EngineListener listener) {
        return getSiteSnapshots().takeStagedSnapshot().map(sharedParts -> {
            ShardEngine successor = new ShardEngine(getSettings(), listener);
            try {
                successor.getSiteSnapshots().adoptSnapshot(sharedParts, getSiteSnapshots());
            } catch (IOException e) {
                throw new IllegalStateException("a committed site snapshot is malformed", e);
            }
            return successor;
        });
    }

    SiteSnapshots getSiteSnapshots() {
        return processor.getSiteSnapshots();
    }

    /**
     * Frees the native memory without waiting for the garbage collector. Only snapshots and log positions stay valid.
     */
    public void releaseMemory() {
        state.store().close();
    }

    /** Captures the state between two entries, in time proportional to the number of pages. */
    public StateSnapshot captureSnapshot() {
        return state.store().captureSnapshot();
    }

    /** Returns whether a snapshot is neither written nor closed. Such a snapshot slows every write and holds memory. */
    public boolean hasOpenSnapshot() {
        return state.store().hasOpenSnapshot();
    }

    public ShardQueries getQueries() {
        return queries;
    }

    public ShippingView getShipping() {
        return shipping;
    }

    public ControlView getControls() {
        return controls;
    }

    public EngineMemory getMemory() {
        return memory;
    }

    public EngineSettings getSettings() {
        return state.settings();
    }

    /** Returns the rules version of the last entry, or 0 if that is unknown. A leader never logs a lower one. */
    public int getRulesVersion() {
        return state.controls().getRulesVersion();
    }

    /** Returns the wall time of the entry that is being applied, or {@code HybridTimestamp.UNSTAMPED}. */
    public long getEntryWallNanos() {
        return state.clock().getWallNanos();
    }

    /** Returns the shard time of the last entry. A new leader continues from it. */
    public long getShardTimeNanos() {
        return state.clock().getShardTimeNanos();
    }

    /**
     * Returns the shard time at which the leader should propose an entry, even an empty one, or {@link #NO_DEADLINE}.
     * An unstamped or unverified entry does no timed work, so such a leader ignores the deadline.
     */
    public long getNextDeadlineNanos() {
        return processor.getNextDeadlineNanos();
    }

    /** Returns whether the last entry has left a scan or sweep unfinished. */
    public boolean hasDueScan() {
        return processor.hasDueScan();
    }

    /** Like {@link #getNextDeadlineNanos}, for a leader that {@linkplain EntryWriter#setScansDeferred defers scans}. */
    public long getNextDeadlineNanosWithoutScans() {
        return processor.getNextDeadlineNanosWithoutScans();
    }

    /** Returns the index of the last event of {@code origin} that this site has, or 0. */
    public long getLastIndex(int origin) {
        return state.logs().getLastIndex(origin);
    }

    public long getRunningHash(int origin) {
        return state.logs().getRunningHash(origin);
    }

    public long getLastTimestamp(int origin) {
        return state.logs().getLastTimestamp(origin);
    }

    /** Returns how much of the log of {@code origin} the IMPORTED events of {@code site} have acknowledged. */
    public long getImportedIndex(int site, int origin) {
        return state.logs().getImportedIndex(site, origin);
    }

    /** Returns how much of the log of {@code origin} this site had at {@code timeNanos} without an IMPORTED event. */
    public long findUnacknowledgedIndex(int origin, long timeNanos) {
        return state.importArrivals().findImportedIndex(origin, timeNanos);
    }

    /** Returns the last index of {@code origin} that two sites are known to have committed. */
    public long getConfirmedIndex(int origin) {
        return state.logs().getConfirmedIndex(origin);
    }

    /** Returns the timestamp at which the stable history ends. Every event that this site lacks has a greater one. */
    public long getFrontier() {
        return state.membership().computeFrontier();
    }

    /** Returns a timestamp through which the history was already stable at {@code timestamp}. */
    public long findFrontierAt(long timestamp) {
        return state.frontierSamples().findFrontierAt(timestamp);
    }

    /** Returns the newest incarnation of {@code site} that has joined. */
    public int getIncarnation(int site) {
        return state.membership().getIncarnation(site);
    }

    /** Returns the incarnation that logged, or will log, the event of {@code origin} at {@code index}. */
    public int getIncarnationAt(int origin, long index) {
        return state.membership().getIncarnationAt(origin, index);
    }

    /** Returns the last index of a closed incarnation, or {@link #NO_CUTOFF}. */
    public long getCutoffIndex(int site, int incarnation) {
        return state.membership().getCutoffIndex(site, incarnation);
    }

    /** Returns whether a mass cancel of rules version 5 may still hold a posting. */
    public boolean hasHeldPostings() {
        return processor.getScheduler().hasHeldPostings();
    }
}
