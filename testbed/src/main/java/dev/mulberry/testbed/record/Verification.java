package dev.mulberry.testbed.record;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one generator read from the cluster after the load had ended.
 *
 * @param startNanos when the reading began; the history that was read covers every fill received before then
 * @param lostSites sites that are permitted to have lost requests and unconfirmed fills
 * @param clusterFailures nodes and sessions that ended by themselves, and sites that failed to answer without being
 *     lost
 * @param transferCount the number of transfer events since the open
 * @param maxLogicalCounter the largest logical part of an event's hybrid timestamp since the open
 * @param elections null if no site answered
 */
public record Verification(
        long startNanos,
        Set<Integer> lostSites,
        List<SiteDigest> digests,
        List<String> clusterFailures,
        long transferCount,
        long hotTransferCount,
        int maxLogicalCounter,
        @Nullable Elections elections) {
    /** The elections of all groups from the open to the last answer, and how many of them placement asked for. */
    public record Elections(long totalCount, long plannedCount) {}

    /**
     * One site's digest of a shard's stable history, through a timestamp that all sites were asked for.
     *
     * @param converged whether the site came to hold every event that any surviving site held
     */
    public record SiteDigest(int shard, int site, long digest, boolean converged) {}

    /** Combines the digests of each site's shards into one value for display. */
    @JsonIgnore
    public Map<Integer, Long> getDigestsBySite() {
        Map<Integer, Long> combined = new TreeMap<>();
        digests.forEach(digest -> combined.merge(digest.site(), digest.digest(), Long::sum));
        return combined;
    }
}
