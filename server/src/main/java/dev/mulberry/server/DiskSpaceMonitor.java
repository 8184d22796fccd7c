package dev.mulberry.server;

import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.storage.FileSystem;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a node refuse orders while its disk still has room for cancels, snapshots and the growth of its log. */
final class DiskSpaceMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpaceMonitor.class);

    private DiskSpaceMonitor() {}

    static void checkSpace(FileSystem fileSystem, NodeContext node) throws IOException {
        long usableBytes = fileSystem.getUsableBytes();
        long reservedBytes = node.getSettings().logBytes();
        // The margin keeps the state from alternating as temporary files come and go.
        boolean nearlyFull = usableBytes < reservedBytes + (node.isDiskNearlyFull() ? reservedBytes / 4 : 0);
        if (nearlyFull != node.isDiskNearlyFull()) {
            node.setDiskNearlyFull(nearlyFull);
            LOGGER.warn(
                    "{} MiB of disk space are free: {}",
                    usableBytes >> 20,
                    nearlyFull ? "accepting only cancels" : "accepting orders again");
        }
    }
}
