package dev.mulberry.node.reference;

/**
 * A version vector of the halts, resumes, closes, delistings, disables and enables. Unlike
 * {@link ReferenceData#getVersion}, it is comparable between sites. Each component is the sequence number of the last
 * such change that one site made.
 */
public record RestrictionVersion(int sequenceA, int sequenceB, int sequenceC) {
    public static final RestrictionVersion INITIAL = new RestrictionVersion(0, 0, 0);

    /** Returns whether this version has every change of {@code other}. */
    public boolean includes(RestrictionVersion other) {
        return sequenceA >= other.sequenceA && sequenceB >= other.sequenceB && sequenceC >= other.sequenceC;
    }

    public RestrictionVersion withChange(int site, int sequence) {
        return new RestrictionVersion(
                Math.max(sequenceA, site == 0 ? sequence : 0),
                Math.max(sequenceB, site == 1 ? sequence : 0),
                Math.max(sequenceC, site == 2 ? sequence : 0));
    }
}
