package dev.mulberry.engine.policy;

/**
 * The two baselines. Both split a posting equally; the naive one also sends one request per short order.
 *
 * @param gathers false for static thirds
 */
record EqualSplitPolicy(boolean gathers) implements QuotaPolicy {
    @Override
    public double getSplitWeight(int book, int site) {
        return 1;
    }

    @Override
    public long estimateObtainable(int book, int site, long holding) {
        return gathers ? holding : 0;
    }
}
