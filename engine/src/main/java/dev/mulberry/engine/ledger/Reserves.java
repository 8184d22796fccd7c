package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.CacheLineLoader;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.SmallTable;
import dev.mulberry.engine.state.StateStore;
import java.util.Arrays;
import org.agrona.collections.Long2LongCounterMap;

/**
 * Decides which parks, releases and rollovers of each custodian take effect, and when its peers reclaim its reserve.
 *
 * <p>No timeout makes a silent site's quota safe to take, because it may have sold it. Reserve is different: to spend
 * it the custodian needs one peer, and to reclaim it takes both, so the two cannot both succeed. A move is
 * <em>chosen</em> by a peer's IMPORTED event that covers it and precedes that peer's fence vote. A fence needs both
 * votes; whoever has them has all such IMPORTED events too, so the moves still undecided are void at every site.
 *
 * <p>A fence also waits until each voter has acknowledged the other's vote. Otherwise a voter could sell reclaimed
 * quota and be lost together with its vote, and the custodian would sell that quota again.
 */
public final class Reserves {
    /** The recipient of a park. */
    static final int TO_RESERVE = MAX_SITE_COUNT;

    private static final int MAX_PREFETCHED_MOVES = 64;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int EPOCH = LAYOUT.addLong();
    private static final int HAS_PARKED = LAYOUT.addLong();
    private static final int ROLLING_OVER = LAYOUT.addLong();

    /** By voter: the index of its vote in this epoch, or 0. */
    private static final int VOTE_INDEXES = LAYOUT.addLongs(MAX_SITE_COUNT);

    private static final RowLayout MOVE_LAYOUT = new RowLayout();
    private static final int MOVE_INDEX = MOVE_LAYOUT.addLong();

    /** {@code NO_ROW} for a rollover. */
    private static final int MOVE_POSTING = MOVE_LAYOUT.addLong();

    private static final int MOVE_RECIPIENT = MOVE_LAYOUT.addLong();
    private static final int MOVE_QUANTITY = MOVE_LAYOUT.addLong();

    private final SmallTable custodians;

    /** By custodian. Bounded, because a custodian that reaches no peer logs no move. */
    private final RowQueue[] undecidedMoves = new RowQueue[MAX_SITE_COUNT];

    /**
     * By custodian, a lower bound of its undecided moves' indexes, so that most acknowledgements load no queue. Not
     * part of the state.
     */
    private final long[] minMoveIndexes = new long[MAX_SITE_COUNT];

    /** By posting and peer, the sums of this site's undecided releases. Derived, so not part of the state. */
    private final Long2LongCounterMap outgoingReleases = new Long2LongCounterMap(0);

    private final OriginLogs logs;
    private final Membership membership;
    private final Escrow escrow;
    private final CacheLineLoader loader;
    private final int localSite;

    Reserves(StateStore store, OriginLogs logs, Membership membership, Escrow escrow, int localSite) {
        custodians = store.createSmallTable("reserves.custodians", MAX_SITE_COUNT, LAYOUT.getWidth());
        Arrays.setAll(
                undecidedMoves,
                index -> new RowQueue(store, "reserves.undecidedMoves" + index, MOVE_LAYOUT.getWidth()));
        store.addRestoreListener(() -> Arrays.fill(minMoveIndexes, 0));
        store.addRestoreListener(this::sumOutgoingReleases);
        this.logs = logs;
        this.membership = membership;
        this.escrow = escrow;
        loader = store.getLoader();
        this.localSite = localSite;
    }

    public long getEpoch(int custodian) {
        return custodians.get(custodian, EPOCH);
    }

    public boolean hasVoted(int voter, int custodian) {
        return getVoteIndex(voter, custodian) != 0;
    }

    /** A vote always precedes its voter's SITE_RETIRED event, which orders every fence before a closure. */
    public boolean canVoteToFence(int custodian) {
        return custodian != localSite
                && custodians.get(custodian, HAS_PARKED) != 0
                && !hasVoted(localSite, custodian)
                && membership.isActive(custodian)
                && membership.isActive(Sites.getThirdSite(localSite, custodian));
    }

    /** Returns whether this site may park and release: no vote against it awaits its outcome. */
    public boolean isLocalReserveUsable() {
        return countVotes(localSite) == 0;
    }

    public boolean isRolloverDue() {
        return countVotes(localSite) > 0 && custodians.get(localSite, ROLLING_OVER) == 0;
    }

    /** Returns what this site has released to {@code peer}. The ledger counts it here until the release is decided. */
    public long getOutgoingRelease(int posting, int peer) {
        return outgoingReleases.get((long) posting * MAX_SITE_COUNT + peer);
    }

    /** Applies one item of a PARK or RELEASE event of the current epoch. */
    void applyMove(int custodian, long index, int posting, int recipient, long quantity) {
        custodians.set(custodian, HAS_PARKED, 1);
        escrow.beginReserveMove(posting, custodian, recipient, quantity);
        RowQueue moves = undecidedMoves[custodian];
        int move = appendMove(custodian, index);
        moves.set(move, MOVE_POSTING, posting);
        moves.set(move, MOVE_RECIPIENT, recipient);
        moves.set(move, MOVE_QUANTITY, quantity);
        countOutgoingRelease(custodian, posting, recipient, quantity);
        chooseIfFenceIsImpossible(custodian);
    }

    void applyRollover(int custodian, long index) {
        custodians.set(custodian, ROLLING_OVER, 1);
        appendMove(custodian, index);
        chooseIfFenceIsImpossible(custodian);
    }

    void applyVote(int voter, long index, int custodian) {
        custodians.set(custodian, VOTE_INDEXES + voter, index);
    }

    /** Takes the IMPORTED event of {@code importer} as evidence. */
    void applyAcknowledgement(int importer) {
        for (int custodian = 0; custodian < MAX_SITE_COUNT; custodian++) {
            if (custodian == importer) {
                continue;
            }
            int otherPeer = Sites.getThirdSite(importer, custodian);
            if (!hasVoted(importer, custodian)) {
                decideMoves(custodian, logs.getImportedIndex(importer, custodian), true);
            } else if (isVoteConfirmed(importer, otherPeer, custodian)
                    && isVoteConfirmed(otherPeer, importer, custodian)) {
                fenceCustodian(custodian);
            }
        }
    }

    /**
     * Settles every epoch when a log closes. The lost site may have acted on events that were lost with it, so this
     * assumes the outcome under which it could spend the most, and its share then goes into doubt.
     */
    void applyClosure(int closedSite) {
        settleEpochs();
        custodians.set(closedSite, HAS_PARKED, 0);
        escrow.beginTransition(closedSite, Transitions.KIND_CLOSURE);
    }

    /** Closes every log. After the backup the sites may have released any reserve, so none is reclaimed. */
    void applyRestore() {
        settleEpochs();
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            escrow.beginTransition(site, Transitions.KIND_RESERVE_RELEASE);
        }
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            applyClosure(site);
        }
    }

    private int appendMove(int custodian, long index) {
        minMoveIndexes[custodian] = Math.min(minMoveIndexes[custodian], index);
        return undecidedMoves[custodian].append(index);
    }

    private void sumOutgoingReleases() {
        outgoingReleases.clear();
        RowQueue moves = undecidedMoves[localSite];
        for (int move = moves.getHead(); move != NO_ROW; move = moves.getNext(move)) {
            countOutgoingRelease(
                    localSite,
                    moves.getInt(move, MOVE_POSTING),
                    moves.getInt(move, MOVE_RECIPIENT),
                    moves.get(move, MOVE_QUANTITY));
        }
    }

    private void countOutgoingRelease(int custodian, int posting, int recipient, long change) {
        if (custodian == localSite && recipient != localSite && recipient != TO_RESERVE && posting != NO_ROW) {
            outgoingReleases.addAndGet((long) posting * MAX_SITE_COUNT + recipient, change);
        }
    }

    private void settleEpochs() {
        for (int custodian = 0; custodian < MAX_SITE_COUNT; custodian++) {
            if (countVotes(custodian) == 2) {
                fenceCustodian(custodian);
            } else {
                decideMoves(custodian, Long.MAX_VALUE, true);
                clearVotes(custodian);
            }
        }
    }

    /**
     * Until it votes for a join, {@code lostSite} needs no peer to release its reserve, so it may have sold all of it.
     */
    void applyProxyJoinVote(int lostSite) {
        escrow.beginTransition(lostSite, Transitions.KIND_RESERVE_RELEASE);
    }

    private void chooseIfFenceIsImpossible(int custodian) {
        if (membership.hasClosedPeer(custodian)) {
            decideMoves(custodian, Long.MAX_VALUE, true);
        }
    }

    private void fenceCustodian(int custodian) {
        decideMoves(custodian, Long.MAX_VALUE, false);
        custodians.set(custodian, HAS_PARKED, 0);
        escrow.beginTransition(custodian, Transitions.KIND_FENCE);
        beginNextEpoch(custodian);
    }

    private void decideMoves(int custodian, long lastIndex, boolean chosen) {
        RowQueue moves = undecidedMoves[custodian];
        if (minMoveIndexes[custodian] > lastIndex) {
            return;
        }
        prefetchPostings(moves, lastIndex);
        for (int move = moves.getHead();
                move != NO_ROW && moves.get(move, MOVE_INDEX) <= lastIndex;
                move = moves.getHead()) {
            int posting = moves.getInt(move, MOVE_POSTING);
            if (posting != NO_ROW) {
                int recipient = moves.getInt(move, MOVE_RECIPIENT);
                long quantity = moves.get(move, MOVE_QUANTITY);
                countOutgoingRelease(custodian, posting, recipient, -quantity);
                escrow.decideReserveMove(posting, custodian, recipient, quantity, chosen);
            } else if (chosen) {
                beginNextEpoch(custodian);
            }
            moves.removeHead();
        }
        minMoveIndexes[custodian] = moves.isEmpty() ? Long.MAX_VALUE : moves.get(moves.getHead(), MOVE_INDEX);
    }

    private void prefetchPostings(RowQueue moves, long lastIndex) {
        int move = moves.getHead();
        for (int count = Math.min(moves.getCount(), MAX_PREFETCHED_MOVES);
                count > 0 && moves.get(move, MOVE_INDEX) <= lastIndex;
                count--) {
            escrow.prefetchPosting(moves.getInt(move, MOVE_POSTING), loader);
            move = moves.getNext(move);
        }
        loader.loadLines();
    }

    private void beginNextEpoch(int custodian) {
        custodians.add(custodian, EPOCH, 1);
        clearVotes(custodian);
    }

    private void clearVotes(int custodian) {
        custodians.set(custodian, ROLLING_OVER, 0);
        applyVote(Sites.getFirstPeer(custodian), 0, custodian);
        applyVote(Sites.getSecondPeer(custodian), 0, custodian);
    }

    private boolean isVoteConfirmed(int voter, int otherVoter, int custodian) {
        return hasVoted(voter, custodian) && logs.getImportedIndex(otherVoter, voter) >= getVoteIndex(voter, custodian);
    }

    private int countVotes(int custodian) {
        return (hasVoted(Sites.getFirstPeer(custodian), custodian) ? 1 : 0)
                + (hasVoted(Sites.getSecondPeer(custodian), custodian) ? 1 : 0);
    }

    private long getVoteIndex(int voter, int custodian) {
        return custodians.get(custodian, VOTE_INDEXES + voter);
    }
}
