package dev.mulberry.node.recovery;

import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FormatHeader;
import dev.mulberry.storage.Quarantine;
import dev.mulberry.storage.history.ShardHistory;
import dev.mulberry.storage.snapshot.SnapshotStore;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The record of a data directory's {@link SiteIdentity}. It is written before any other data. Every method blocks. */
public final class SiteIdentityFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(SiteIdentityFile.class);
    private static final String QUARANTINE_DIRECTORY = "unidentified/";
    private static final String PATH = "site-identity";

    /** Tells a directory that has lost {@link #PATH} from one of release 0.1.0, which never had it. */
    private static final String COPY_PATH = PATH + ".copy";

    private static final FormatHeader FORMAT = new FormatHeader(PATH, 0x4449534D, 1, Integer.BYTES + Long.BYTES);

    private SiteIdentityFile() {}

    public static void writeIdentity(FileSystem fileSystem, SiteIdentity identity) throws IOException {
        writeFile(fileSystem, COPY_PATH, identity);
        writeFile(fileSystem, PATH, identity);
    }

    private static void writeFile(FileSystem fileSystem, String path, SiteIdentity identity) throws IOException {
        FORMAT.replaceFile(
                fileSystem,
                path,
                fields -> fields.putInt(identity.incarnation()).putLong(identity.bootstrapId()));
    }

    /**
     * Marks an empty directory as such, because after this start it has a log and would pass for one of release 0.1.0.
     */
    static SiteIdentity loadIdentity(FileSystem fileSystem) throws IOException {
        String path = fileSystem.exists(PATH) ? PATH : COPY_PATH;
        if (!fileSystem.exists(path)) {
            if (!listRaftPaths(fileSystem).isEmpty()) {
                return SiteIdentity.UNRECORDED;
            }
        } else {
            try {
                ByteBuffer fields = FORMAT.readFile(fileSystem, path);
                SiteIdentity identity = new SiteIdentity(fields.getInt(), fields.getLong());
                if (!fileSystem.exists(PATH) || !fileSystem.exists(COPY_PATH)) {
                    writeIdentity(fileSystem, identity);
                }
                return identity;
            } catch (CorruptDataException error) {
                LOGGER.warn(
                        "{} is damaged, so the node moves its data to quarantine/{} and is rebuilt from its peers: {}",
                        PATH,
                        QUARANTINE_DIRECTORY,
                        error.getMessage());
                quarantineData(fileSystem);
            }
        }
        writeIdentity(fileSystem, SiteIdentity.UNKNOWN);
        return SiteIdentity.UNKNOWN;
    }

    /**
     * Empties the directory. Its data may be a retired site's, so it must not take the identity of the peers. The
     * damaged record is replaced only afterwards, so that a start that is interrupted here is repeated.
     */
    private static void quarantineData(FileSystem fileSystem) throws IOException {
        List<String> paths = listRaftPaths(fileSystem);
        for (int shardId = 0; shardId < Topology.MAX_SHARD_COUNT; shardId++) {
            for (int origin = 0; origin < NodeId.MAX_SITE_COUNT; origin++) {
                paths.addAll(ShardHistory.listPaths(fileSystem, shardId, origin));
            }
        }
        for (String path : paths) {
            Quarantine.moveFile(fileSystem, path, QUARANTINE_DIRECTORY + path);
        }
    }

    private static List<String> listRaftPaths(FileSystem fileSystem) throws IOException {
        List<String> paths = new ArrayList<>(WriteAheadLog.listPaths(fileSystem));
        paths.addAll(new SnapshotStore(fileSystem).listPaths());
        return paths;
    }
}
