package dev.mulberry.node.recovery;

import dev.mulberry.node.runtime.NodeId;
import java.util.Optional;

/** What {@code status}, the readiness endpoint and the log say while a group lacks a majority of verified disks. */
public final class AttestationAdvice {
    private AttestationAdvice() {}

    public static String formatCommand(int site) {
        return "mulberry site attest " + NodeId.formatSiteName(site);
    }

    /** Returns the advice for a node of {@code site} on which {@code replicaCount} replicas wait, unless that is 0. */
    public static Optional<String> describeWait(int site, long replicaCount) {
        if (replicaCount == 0) {
            return Optional.empty();
        }
        return Optional.of(replicaCount + " of its replicas wait for an attestation, because most of their members'"
                + " disks are unverified after a reboot, an upgrade or a restore. If every node runs on the data"
                + " directory that it last wrote, run `" + formatCommand(site) + "`. Do not run it if a directory or a"
                + " machine was restored from a backup or a snapshot, or if these nodes were removed from the site,"
                + " because filled quantity could be sold again: put the current directories back first, or retire the"
                + " site.");
    }
}
