package dev.mulberry.engine;

import dev.mulberry.engine.state.StateSnapshot;
import dev.mulberry.protocol.Side;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * The deterministic state machine of one shard at one site. It applies committed entries only, so it has no speculative
 * state, and equal entries give equal events and equal state hashes.
 *
 * <p>Confined to one thread. A snapshot may be written, and a new engine read from one, on any thread. An
 * {@link IllegalStateException} from {@link #apply} is a broken invariant and must stop the replica.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class ShardEngine {
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    /** The cut-off of an incarnation whose log is not closed. */
    public static final long NO_CUTOFF = Long.MAX_VALUE;

    public ShardEngine(EngineSettings settings, EngineListener listener) {
        throw createUnavailableError();
    }

    /** Builds an engine from the output of {@link StateSnapshot#writeTo}, reading no byte beyond it. */
    public static ShardEngine readSnapshot(EngineSettings settings, EngineListener listener, InputStream input)
            throws IOException {
        throw createUnavailableError();
    }

    /** Applies one committed entry that an {@link EntryWriter} built. */
    public void apply(DirectBuffer entry, int offset, int length) {
        throw createUnavailableError();
    }

    /** Captures the state between two entries, in time proportional to the number of pages. */
    public StateSnapshot captureSnapshot() {
        throw createUnavailableError();
    }

    public EngineSettings getSettings() {
        throw createUnavailableError();
    }

    /** Returns the shard time of the last entry. A new leader continues from it. */
    public long getShardTimeNanos() {
        throw createUnavailableError();
    }

    /**
     * Returns the shard time at which the leader should propose an entry, even an empty one, or {@link #NO_DEADLINE}.
     * An unstamped or unverified entry does no timed work, so such a leader ignores the deadline.
     */
    public long getNextDeadlineNanos() {
        throw createUnavailableError();
    }

    /** Returns the index of the last event of {@code origin} that this site has, or 0. */
    public long getLastIndex(int origin) {
        throw createUnavailableError();
    }

    public long getRunningHash(int origin) {
        throw createUnavailableError();
    }

    public long getLastTimestamp(int origin) {
        throw createUnavailableError();
    }

    /** Returns how much of the log of {@code origin} the IMPORTED events of {@code site} have acknowledged. */
    public long getImportedIndex(int site, int origin) {
        throw createUnavailableError();
    }

    /** Returns the last index of {@code origin} that two sites are known to have committed. */
    public long getConfirmedIndex(int origin) {
        throw createUnavailableError();
    }

    /** Returns the timestamp at which the stable history ends. Every event that this site lacks has a greater one. */
    public long getFrontier() {
        throw createUnavailableError();
    }

    /** Returns the newest incarnation of {@code site} that has joined. */
    public int getIncarnation(int site) {
        throw createUnavailableError();
    }

    /** Returns the incarnation that logged, or will log, the event of {@code origin} at {@code index}. */
    public int getIncarnationAt(int origin, long index) {
        throw createUnavailableError();
    }

    /** Returns the last index of a closed incarnation, or {@link #NO_CUTOFF}. */
    public long getCutoffIndex(int site, int incarnation) {
        throw createUnavailableError();
    }

    /** Returns whether this site knows of an order to retire the incarnation. Its log may not be closed yet. */
    public boolean isRetired(int site, int incarnation) {
        throw createUnavailableError();
    }

    /** Returns whether this site knows of an order to admit the incarnation. It may not have joined yet. */
    public boolean isAdmitted(int site, int incarnation) {
        throw createUnavailableError();
    }

    /** Returns the account's cancel-on-disconnect timeout, or 0. */
    public int getDisconnectTimeoutMillis(int accountId) {
        throw createUnavailableError();
    }

    /** Returns the accounts that have a cancel-on-disconnect timeout, ascending. */
    public int[] getDisconnectTimeoutAccountIds() {
        throw createUnavailableError();
    }

    /** Returns whether an early cancel would stop something: a posting that this site fills, or a waiting order. */
    public boolean isFillable(int accountId, long requestId, int instrumentId) {
        throw createUnavailableError();
    }

    /**
     * Adds to {@code cancels} the pending cancels that {@code site} has not acknowledged, examining at most
     * {@code maxRowCount} rows from {@code cursor}, which starts at 0.
     *
     * @return the next cursor, or 0 at the end
     */
    public int scanPendingCancels(int site, int cursor, int maxRowCount, List<PendingCancel> cancels) {
        throw createUnavailableError();
    }

    /** Returns the reachability of the last site-contact command, initially true. */
    public boolean isReachable(int site) {
        throw createUnavailableError();
    }

    public long getRoundTripNanos(int site) {
        throw createUnavailableError();
    }

    /** Returns whether a fence vote would be logged: {@code site} may have a reserve, and this site has not voted. */
    public boolean canVoteToFence(int site) {
        throw createUnavailableError();
    }

    public long getControlVersion() {
        throw createUnavailableError();
    }

    /** Returns whether the instrument or the venue is halted. {@code instrumentId} -1 asks about the venue alone. */
    public boolean isHalted(int instrumentId) {
        throw createUnavailableError();
    }

    /** Returns the instruments that are halted individually, ascending. */
    public int[] getHaltedInstrumentIds() {
        throw createUnavailableError();
    }

    public boolean isDisabled(int accountId) {
        throw createUnavailableError();
    }

    /** Returns the disabled accounts, ascending. */
    public int[] getDisabledAccountIds() {
        throw createUnavailableError();
    }

    public PolicySettings getPolicySettings() {
        throw createUnavailableError();
    }

    /** Returns up to {@code maxLevelCount} levels of the postings on {@code side}, best price first. */
    public List<BookLevel> getBookLevels(int instrumentId, Side side, int maxLevelCount) {
        throw createUnavailableError();
    }

    /**
     * Returns one page of the instrument's postings: bids, then offers, each in priority order. A page shorter than
     * {@code maxCount} is the last.
     */
    public List<PostingQuota> getPostingQuotas(int instrumentId, int skipCount, int maxCount) {
        throw createUnavailableError();
    }

    /** Returns the index of the first event of a request that this site ran and still remembers, or 0. */
    public long findFirstEventIndex(int accountId, long requestId, int instrumentId) {
        throw createUnavailableError();
    }

    /** Returns the sum of the shares of {@code site} over all postings, modulo 2^64. */
    public long getTotalShare(int site) {
        throw createUnavailableError();
    }

    /** Returns the sum of the reserves of {@code site} over all postings, modulo 2^64. */
    public long getTotalReserve(int site) {
        throw createUnavailableError();
    }

    public int getPostingCount() {
        throw createUnavailableError();
    }

    /** Returns the number of queued and resting orders at this site. */
    public int getWaitingOrderCount() {
        throw createUnavailableError();
    }

    /** Returns the number of cancels and amends, of all sites, that have no final answer. */
    public int getPendingRequestCount() {
        throw createUnavailableError();
    }

    private static IllegalStateException createUnavailableError() {
        return new IllegalStateException("the engine has only its interface");
    }
}
