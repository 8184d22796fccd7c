package dev.mulberry.engine.policy;

/** The choices in which the quota policies differ. */
public interface QuotaPolicy {
    /** Returns the relative part of a new posting that {@code site} should get. */
    double getSplitWeight(int book, int site);

    /** Returns how much of {@code holding}, which a peer has within an order's limit, is worth waiting for. */
    long estimateObtainable(int book, int site, long holding);
}
