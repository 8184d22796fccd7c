package dev.mulberry.node.control.legacy;

import dev.mulberry.node.runtime.NodeId;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.collections.LongHashSet;

/**
 * Numbers the closes of the venue, each of which a shard runs once. A close that is repeated before the resume, or on
 * the other side of a partition, has the same number, and numbers merge by maximum. Closes of earlier rules have no
 * number, and are counted.
 */
public final class CloseNumbers {
    private static final int UNNUMBERED = 0;

    /** A close that {@code site} committed at {@code wallNanos}. */
    public record Close(int number, boolean cancelPostings, int site, long wallNanos) {}

    /** The numbered closes whose halt no resume has removed. */
    private final Map<Long, Close> closesByHaltId = new LinkedHashMap<>();

    private final long[] lastHaltIdsBySite = new long[NodeId.MAX_SITE_COUNT];

    /**
     * The highest number whose halt each site has removed. It counts once the resume has removed all the halts that it
     * saw.
     */
    private final int[] removedNumbersBySite = new int[NodeId.MAX_SITE_COUNT];

    private final RestrictionNumbers numbers = new RestrictionNumbers();
    private final RestrictionNumbers postingNumbers = new RestrictionNumbers();

    /** Release 0.6.0 renumbers a close that has outlasted a concurrent resume. It keeps the time of its original. */
    private final LongHashSet closeWallNanos = new LongHashSet();

    private int resumedNumber;
    private int unnumberedCount;
    private int unnumberedPostingCount;

    public int getCloseCount() {
        return Math.max(numbers.getDueNumber(), unnumberedCount);
    }

    public int getPostingCloseCount() {
        return Math.max(postingNumbers.getDueNumber(), unnumberedPostingCount);
    }

    /** Returns the number of a close that is ordered now. */
    public int chooseNumber() {
        int closeCount = Math.max(numbers.getHighestNumber(), unnumberedCount);
        boolean isRepeat = closeCount > resumedNumber
                && closesByHaltId.values().stream().anyMatch(close -> close.number() == closeCount);
        return isRepeat ? closeCount : closeCount + 1;
    }

    public void onVenueHalted(int site, long haltId) {
        lastHaltIdsBySite[site] = haltId;
    }

    public int getNumberedCloseCount() {
        return numbers.getAddedCount();
    }

    /** Records {@code close}, whose author had {@code seenCloseCount} as its {@link #getNumberedCloseCount}. */
    public void onClose(Close close, long version, int seenCloseCount) {
        if (close.number() <= UNNUMBERED) {
            unnumberedCount++;
            unnumberedPostingCount += close.cancelPostings() ? 1 : 0;
            return;
        }
        closesByHaltId.put(lastHaltIdsBySite[close.site()], close);
        // A renumbered close has outlasted a resume, so no site may skip it.
        long wallNanos = closeWallNanos.add(close.wallNanos()) ? close.wallNanos() : Long.MAX_VALUE;
        boolean isOnBothSides = seenCloseCount < getNumberedCloseCount();
        numbers.onAdded(close.number(), version, wallNanos, isOnBothSides);
        if (close.cancelPostings()) {
            postingNumbers.onAdded(close.number(), version, wallNanos, isOnBothSides);
        }
    }

    public void onRestrictionRemoved(int site, long addChangeId, long endWallNanos) {
        Close close = closesByHaltId.remove(addChangeId);
        if (close != null) {
            removedNumbersBySite[site] = Math.max(removedNumbersBySite[site], close.number());
            if (closesByHaltId.isEmpty()) {
                numbers.onEnded(endWallNanos);
                postingNumbers.onEnded(endWallNanos);
            }
        }
    }

    public void onCommandCompleted(int site) {
        resumedNumber = Math.max(resumedNumber, removedNumbersBySite[site]);
    }
}
