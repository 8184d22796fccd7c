package dev.mulberry.engine;

import dev.mulberry.engine.allowance.Allowances;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.ledger.Busts;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.SnapshotLoader;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.report.OpenRequests;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.engine.site.Counterparties;
import dev.mulberry.engine.site.InstrumentControls;
import dev.mulberry.engine.site.QuoteProtections;
import dev.mulberry.engine.state.StateSnapshot;
import dev.mulberry.engine.state.Table;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Side;
import dev.mulberry.storage.history.IndexAndHash;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.Reference;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of one shard at one site. It applies committed entries only, so it has no speculative
 * state, and equal entries give equal events and equal state hashes.
 *
 * <p>Confined to one thread. A snapshot may be written, and a new engine read from one, on any thread. An
 * {@link IllegalStateException} from {@link #apply} is a broken invariant and must stop the replica.
 *
 * <p>Its tables are in native memory, which is freed once the engine is unreachable. The owner keeps it in a field during any query.
 */
public final class ShardEngine {
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    /** The cut-off of an incarnation whose log is not closed. */
    public static final long NO_CUTOFF = Long.MAX_VALUE;

    /** A release changes which rows are allocated next, and so the order of scans. */
    private static final int PAGE_RELEASE_RULES_VERSION = 5;

    private final ShardState state;
    private final WaitingOrders orders;
    private final EntryPrefetcher prefetcher;
    private final EntryProcessor processor;
    private final ShardQueries queries;
    private final EarlyMassCancels earlyMassCancels;
    private final EngineMemory memory;

    public ShardEngine(EngineSettings settings, EngineListener listener) {
        state = ShardState.createEmpty(settings);
        orders = new WaitingOrders(state.store(), state.books(), state.controls());
        prefetcher = new EntryPrefetcher(state);
        processor = new EntryProcessor(state, orders, listener, prefetcher);
        queries = new ShardQueries(state);
        earlyMassCancels = new EarlyMassCancels(state.withdrawals().getScopes(), processor.getScheduler());
        memory = new EngineMemory(
                state.store().getRowMeter(),
                state.postings(),
                orders,
                state.pending(),
                processor.getScheduler().getDeferredCancelRows(),
                state.pending()::getTotalRowCount,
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
     * Announces the next entry that has been neither applied nor announced, so that the cache misses of several small entries overlap.
     * It is only a hint, and changes no result.
     *
     * @return whether announcing another entry is useful
     */
    public boolean announceEntry(DirectBuffer entry, int offset, int length) {
        return prefetcher.announceEntry(entry, offset, length);
    }

    /** Returns whether the last entry has completed a {@link SiteSnapshot}. {@link #adoptSiteSnapshot} must then precede any other call. */
    public boolean hasStagedSiteSnapshot() {
        return getSiteSnapshots().hasStagedSnapshot();
    }

    /** Returns the engine that replaces this one, or nothing if this one has imported an event that the staged snapshot lacks. */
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

    /** Returns the end of each origin log in the {@link SiteSnapshot} that this site started from, or its start if there was none. */
    public List<IndexAndHash> getInheritedPositions() {
        return getSiteSnapshots().getInheritedPositions();
    }

    SiteSnapshots getSiteSnapshots() {
        return processor.getSiteSnapshots();
    }

    /** Frees the native memory without waiting for the garbage collector. Only snapshots and log positions stay valid. */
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

    /** Returns whether this site knows of an order to retire the incarnation. Its log may not be closed yet. */
    public boolean isRetired(int site, int incarnation) {
        return state.membership().isRetired(site, incarnation);
    }

    /** Returns whether this site knows of an order to admit the incarnation. It may not have joined yet. */
    public boolean isAdmitted(int site, int incarnation) {
        return state.membership().isAdmitted(site, incarnation);
    }

    /** Returns the account's cancel-on-disconnect timeout, or 0. */
    public int getDisconnectTimeoutMillis(int accountId) {
        return state.controls().getDisconnectTimeoutMillis(accountId);
    }

    /** Returns the accounts that have a cancel-on-disconnect timeout, ascending. */
    public int[] getDisconnectTimeoutAccountIds() {
        return state.controls().getDisconnectTimeoutAccountIds();
    }

    /** Returns whether an early cancel would stop its target, now or when this site imports it. */
    public boolean needsEarlyCancel(int accountId, long targetRequestId, int instrumentId) {
        return processor.getScheduler().needsEarlyCancel(accountId, targetRequestId, instrumentId);
    }

    /** Passes to {@code consumer} the instrument of each {@linkplain #isFillable fillable} posting and order of the account, and of its orders at other sites. */
    public void visitLiveInstruments(int accountId, IntConsumer consumer) {
        processor.getScheduler().visitLiveInstruments(accountId, consumer);
    }

    /** Returns whether a cancel would stop something here, or is the first for an order that waits at another site. */
    public boolean isLiveTarget(int accountId, long requestId, int instrumentId) {
        return isFillable(accountId, requestId, instrumentId)
                || processor.getScheduler().isUncancelledRemoteOrder(accountId, requestId, instrumentId);
    }

    /** Returns whether a cancel would stop something: a posting that this site fills, or a waiting order. */
    public boolean isFillable(int accountId, long requestId, int instrumentId) {
        return processor.getScheduler().isFillable(accountId, requestId, instrumentId);
    }

    /**
     * Adds to {@code cancels} the pending cancels that {@code site} has not acknowledged, examining at most
     * {@code maxRowCount} rows from {@code cursor}, which starts at 0.
     *
     * @return the next cursor, or 0 at the end
     */
    public int scanPendingCancels(int site, int cursor, int maxRowCount, List<PendingCancel> cancels) {
        return queries.scanPendingCancels(site, cursor, maxRowCount, cancels);
    }

    /** Like {@link #scanPendingCancels}, for the mass cancels that {@code site} lacks. A row is a scope. */
    public int scanPendingMassCancels(int site, int cursor, int maxRowCount, List<PendingMassCancel> massCancels) {
        return earlyMassCancels.scanScopes(site, cursor, maxRowCount, massCancels);
    }

    /** Likewise for the mass cancels that this shard has committed, and has been able neither to log nor to import. */
    public int scanDeferredMassCancels(int cursor, int maxRowCount, List<PendingMassCancel> massCancels) {
        return earlyMassCancels.scanDeferredCopies(cursor, maxRowCount, massCancels);
    }

    /** Returns whether this site knows the request as a posting that has not closed. */
    public boolean hasPosting(int accountId, long requestId, int instrumentId) {
        return state.postings().findFirst(accountId, requestId, instrumentId) != Table.NO_ROW;
    }

    /** Returns whether an early mass cancel command for {@code massCancel} may have an effect. */
    public boolean needsEarlyMassCancel(PendingMassCancel massCancel) {
        return earlyMassCancels.needsCopy(massCancel);
    }

    /** Returns whether a mass cancel of rules version 5 may still hold a posting. */
    public boolean hasHeldPostings() {
        return processor.getScheduler().hasHeldPostings();
    }

    /** Returns the reachability of the last site-contact command, initially true. */
    public boolean isReachable(int site) {
        return state.contacts().isReachable(site);
    }

    /** Returns whether an entry that reports {@code silenceNanos} for {@code site} may suspend postings. */
    public boolean isSuspensionScanDue(int site, long silenceNanos) {
        return state.contacts().isSuspensionScanDue(site, silenceNanos);
    }

    public long getRoundTripNanos(int site) {
        return state.contacts().getRoundTripNanos(site);
    }

    /** Returns whether this site can release its reserve. */
    public boolean isReserveUsable() {
        return state.isReserveUsable();
    }

    /** Returns whether a fence vote would be logged: {@code site} may have a reserve, and this site has not voted. */
    public boolean canVoteToFence(int site) {
        return state.reserves().canVoteToFence(site);
    }

    /** Returns whether the join of {@code site} lacks only the vote of a site that has been retired since. */
    public boolean canVoteByProxy(int site) {
        return state.membership().canVoteByProxy(site);
    }

    /** Returns how many of the operator's closes this shard has applied. */
    public int getCloseCount() {
        return state.controls().getCloseCount();
    }

    /** Returns the number of the last applied close that cancels all postings, or 0. */
    public int getPostingCloseCount() {
        return state.controls().getPostingCloseCount();
    }

    public long getControlVersion() {
        return state.controls().getVersion();
    }

    /** Returns whether the instrument or the venue is halted. {@code instrumentId} -1 asks about the venue alone. */
    public boolean isHalted(int instrumentId) {
        return state.controls().isHalted(instrumentId);
    }

    /** Returns whether the venue's halt admits postings. */
    public boolean isPreOpen() {
        return state.controls().getPreOpen().isActive();
    }

    /** Returns the instruments that are halted individually, ascending. */
    public int[] getHaltedInstrumentIds() {
        return state.controls().getHaltedInstrumentIds();
    }

    /** Returns whether the engine has applied these quantity rules and this delisting of the instrument. */
    public boolean hasInstrumentControls(int instrumentId, int lotSize, int minFillQuantity, boolean delisted) {
        InstrumentControls instruments = state.controls().getInstruments();
        return instruments.getLotSize(instrumentId) == lotSize
                && instruments.getMinFillQuantity(instrumentId) == minFillQuantity
                && instruments.isDelisted(instrumentId) == delisted;
    }

    public boolean hasValueRules(int instrumentId, long maxOrderValue, PriceType priceType) {
        InstrumentControls instruments = state.controls().getInstruments();
        return instruments.getMaxOrderValue(instrumentId) == maxOrderValue
                && instruments.getPriceType(instrumentId) == priceType;
    }

    /** Returns the firms' allowances, for reading only. */
    public Allowances getAllowances() {
        return state.allowances();
    }

    /** Returns the firms and their permissions, for reading only. */
    public Counterparties getCounterparties() {
        return state.controls().getCounterparties();
    }

    /** Returns the dealers' quote protections, for reading only. */
    public QuoteProtections getQuoteProtections() {
        return state.controls().getQuoteProtections();
    }

    /** Returns the value of a trade in units of the currency, rounded up. */
    public long computeValue(int instrumentId, long price, long quantity) {
        return state.controls().getInstruments().computeValue(instrumentId, price, quantity);
    }

    /** Returns the disabled accounts, ascending. */
    public int[] getDisabledAccountIds() {
        return state.controls().getDisabledAccountIds();
    }

    public PolicySettings getPolicySettings() {
        return state.controls().getPolicySettings();
    }

    /** Returns up to {@code maxLevelCount} levels of the postings on {@code side}, best price first. */
    public List<BookLevel> getBookLevels(int instrumentId, Side side, int maxLevelCount) {
        return queries.getBookLevels(instrumentId, side, maxLevelCount);
    }

    /** Like {@link #getBookLevels}, without the postings that {@code clientFirmId} may not trade. It tells {@code rowCountConsumer} how many postings it visited. */
    public List<BookLevel> getPermittedBookLevels(
            int instrumentId, Side side, int maxLevelCount, int clientFirmId, LongConsumer rowCountConsumer) {
        return queries.getPermittedBookLevels(instrumentId, side, maxLevelCount, clientFirmId, rowCountConsumer);
    }

    /**
     * Returns one page of the instrument's postings: bids, then offers, each in priority order. A page shorter than
     * {@code maxCount} is the last.
     */
    public List<PostingQuota> getPostingQuotas(int instrumentId, int skipCount, int maxCount) {
        return queries.getPostingQuotas(instrumentId, skipCount, maxCount);
    }

    /**
     * Adds to {@code quotas} the instrument's postings among {@code maxRowCount} rows from {@code cursor}, which starts at 0. A
     * posting keeps its row, on every replica, so a scan finds each one that stays live exactly once.
     *
     * @return the next cursor, or 0 at the end
     */
    public int scanPostingQuotas(int instrumentId, int cursor, int maxRowCount, List<PostingQuota> quotas) {
        return queries.scanPostingQuotas(instrumentId, cursor, maxRowCount, quotas);
    }

    /** Returns the first bust of a fill that this site knows, or null. */
    public Busts.@Nullable Bust findBust(int fillOrigin, long fillPosition) {
        return state.busts().findBust(fillOrigin, fillPosition);
    }

    public OpenRequests getOpenRequests() {
        return processor.getScheduler().getOpenRequests();
    }

    /** Returns the index of the first event of a request that this site ran and still remembers, or 0. */
    public long findFirstEventIndex(int accountId, long requestId, int instrumentId) {
        return state.requests().findFirstEventIndex(accountId, requestId, instrumentId);
    }

    /** Returns whether a post, amend or order with this name would be answered as a repeat, and not run. */
    public boolean mayHaveRun(int accountId, long requestId, int instrumentId) {
        return state.requests().mayHaveRun(accountId, requestId, instrumentId);
    }

    /** Returns an id above which {@link #mayHaveRun} is false for the account. */
    public long getHighestRequestId(int accountId) {
        return state.requests().getHighestId(accountId);
    }

    /** Returns whether the CANCEL_PENDING event {@code cancelPending} names an open posting and has no final answer yet. */
    public boolean isPostingCancelPending(Event cancelPending) {
        return queries.isPostingCancelPending(cancelPending);
    }

    /** Returns the sum of the shares of {@code site} over all postings, modulo 2^64. */
    public long getTotalShare(int site) {
        return state.escrow().getTotalShare(site);
    }

    /** Returns the sum of the reserves of {@code site} over all postings, modulo 2^64. */
    public long getTotalReserve(int site) {
        return state.escrow().getTotalReserve(site);
    }

    public int getPostingCount() {
        return state.postings().getCount();
    }

    /** Returns the number of queued and resting orders at this site. */
    public int getWaitingOrderCount() {
        return orders.getCount();
    }

    /** Returns the number of cancels and amends, of all sites, that have no final answer. */
    public int getPendingRequestCount() {
        return state.pending().getCount();
    }
}
