package dev.mulberry.server;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FormatHeader;
import java.io.IOException;

/** The record of the cluster's {@code replica_count}. Placement would resize every group to an edited value. */
final class ReplicaCountFile {
    private static final String PATH = "replica-count";
    private static final FormatHeader FORMAT = new FormatHeader(PATH, 0x5045524D, 1, Integer.BYTES);
    private static final int UNRECORDED = 0;

    private ReplicaCountFile() {}

    /**
     * Throws {@link ConfigurationException} unless the data directory was created with the replica count of
     * {@code cluster}.
     *
     * @param maxVoterCount the size of the directory's largest shard, or 0 if it has none. It stands in for a missing
     *     record
     */
    static void verifyReplicaCount(FileSystem fileSystem, ClusterConfiguration cluster, int maxVoterCount)
            throws IOException {
        int recordedCount = readCount(fileSystem);
        int configuredCount = cluster.topology().getReplicaCount();
        // A replica count is odd, and a group has one more voter while a replica moves.
        int minCount = maxVoterCount % 2 == 0 ? maxVoterCount - 1 : maxVoterCount;
        int expectedCount = recordedCount == UNRECORDED ? Math.max(minCount, configuredCount) : recordedCount;
        if (configuredCount != expectedCount) {
            throw new ConfigurationException(cluster.file() + ": replica_count is " + configuredCount
                    + ", but the data directory was created with replica_count " + expectedCount
                    + ", which cannot change");
        }
        if (recordedCount == UNRECORDED && maxVoterCount > 0) {
            FORMAT.replaceFile(fileSystem, PATH, fields -> fields.putInt(configuredCount));
        }
    }

    private static int readCount(FileSystem fileSystem) throws IOException {
        try {
            return fileSystem.exists(PATH) ? FORMAT.readFile(fileSystem, PATH).getInt() : UNRECORDED;
        } catch (CorruptDataException _) {
            return UNRECORDED;
        }
    }
}
