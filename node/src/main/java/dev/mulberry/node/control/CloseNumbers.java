package dev.mulberry.node.control;

import dev.mulberry.node.runtime.NodeId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.agrona.collections.LongHashSet;

/**
 * Numbers the closes of the venue, each of which a shard runs once. A close that is repeated before the resume, or on the other side
 * of a partition, has the same number, and numbers merge by maximum. Closes of earlier rules have no number, and are counted.
 */
final class CloseNumbers {
    static final int NUMBERED_CLOSE_RULES_VERSION = 5;
    static final int UNNUMBERED = 0;

    record Close(int number, boolean cancelPostings, Attribution attribution) {}

    /** The numbered closes whose halt no resume has removed. */
    private final Map<Long, Close> closesByHaltId = new LinkedHashMap<>();

    private final long[] lastHaltIdsBySite = new long[NodeId.MAX_SITE_COUNT];

    /** The highest number whose halt each site has removed. It counts once the resume has removed all the halts that it saw. */
    private final int[] removedNumbersBySite = new int[NodeId.MAX_SITE_COUNT];

    private final RestrictionNumbers numbers = new RestrictionNumbers();
    private final RestrictionNumbers postingNumbers = new RestrictionNumbers();

    /** A renumbered close has the time of its original. */
    private final LongHashSet closeWallNanos = new LongHashSet();

    private int resumedNumber;
    private int unnumberedCount;
    private int unnumberedPostingCount;

    int getCloseCount() {
        return Math.max(numbers.getDueNumber(), unnumberedCount);
    }

    int getPostingCloseCount() {
        return Math.max(postingNumbers.getDueNumber(), unnumberedPostingCount);
    }

    /** Returns the number of a close that is ordered now. A numbered close proves that every site has the rules for it. */
    int chooseNumber(int siteRulesVersion) {
        if (siteRulesVersion < NUMBERED_CLOSE_RULES_VERSION && numbers.getHighestNumber() == 0) {
            return UNNUMBERED;
        }
        int closeCount = Math.max(numbers.getHighestNumber(), unnumberedCount);
        boolean isRepeat = closeCount > resumedNumber
                && closesByHaltId.values().stream().anyMatch(close -> close.number() == closeCount);
        return isRepeat ? closeCount : closeCount + 1;
    }

    /**
     * Returns a close of {@code site} that has won over a concurrent resume. The other side has traded since it ran that number, so the
     * close needs a new one. Only its own site can tell, because another may have yet to receive that site's resume.
     */
    Optional<Close> findCloseToRenumber(int site) {
        return closesByHaltId.isEmpty()
                ? Optional.empty()
                : closesByHaltId.values().stream()
                        .filter(close -> close.attribution().site() == site
                                && (close.cancelPostings() ? postingNumbers : numbers).getHighestNumber()
                                        <= resumedNumber)
                        .findFirst();
    }

    void onVenueHalted(int site, long haltId) {
        lastHaltIdsBySite[site] = haltId;
    }

    int getNumberedCloseCount() {
        return numbers.getAddedCount();
    }

    /** @param seenCloseCount the author's {@link #getNumberedCloseCount} */
    void onClose(Close close, long version, int seenCloseCount) {
        if (close.number() <= UNNUMBERED) {
            unnumberedCount++;
            unnumberedPostingCount += close.cancelPostings() ? 1 : 0;
            return;
        }
        closesByHaltId.put(lastHaltIdsBySite[close.attribution().site()], close);
        // A renumbered close has outlasted a resume, so no site may skip it.
        long wallNanos = closeWallNanos.add(close.attribution().wallNanos())
                ? close.attribution().wallNanos()
                : Long.MAX_VALUE;
        boolean isOnBothSides = seenCloseCount < getNumberedCloseCount();
        numbers.onAdded(close.number(), version, wallNanos, isOnBothSides);
        if (close.cancelPostings()) {
            postingNumbers.onAdded(close.number(), version, wallNanos, isOnBothSides);
        }
    }

    void onRestrictionRemoved(int site, long addChangeId, long endWallNanos) {
        Close close = closesByHaltId.remove(addChangeId);
        if (close != null) {
            removedNumbersBySite[site] = Math.max(removedNumbersBySite[site], close.number());
            if (closesByHaltId.isEmpty()) {
                numbers.onEnded(endWallNanos);
                postingNumbers.onEnded(endWallNanos);
            }
        }
    }

    void onCommandCompleted(int site) {
        resumedNumber = Math.max(resumedNumber, removedNumbersBySite[site]);
    }
}
