package dev.mulberry.node.reference;

/**
 * The value that a dealer's postings may trade within an interval.
 *
 * @param maxValue 0 if the protection has been removed
 * @param revision exceeds that of every setting that its author had. Of concurrent ones, the later has the higher
 */
public record QuoteProtectionSetting(long maxValue, int intervalMillis, long revision, long changeId) {
    public static final QuoteProtectionSetting NONE = new QuoteProtectionSetting(0, 0, 0, 0);

    /** Returns the one of the two that holds, whichever was applied first. */
    public QuoteProtectionSetting selectNewer(QuoteProtectionSetting other) {
        return (revision != other.revision ? revision > other.revision : changeId > other.changeId) ? this : other;
    }
}
