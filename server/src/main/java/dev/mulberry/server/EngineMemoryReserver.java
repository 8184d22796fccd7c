package dev.mulberry.server;

import dev.mulberry.engine.state.NativeHeap;
import dev.mulberry.server.config.NodeResources;
import dev.mulberry.server.os.HugePages;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Touches the engines' native memory before a loop needs it, because a first touch can take 10 ms on a virtual machine.
 */
final class EngineMemoryReserver {
    private static final Logger LOGGER = LoggerFactory.getLogger(EngineMemoryReserver.class);

    /** With the default size, the margin covers the growth of about a second at the peak rate of postings. */
    private static final int MARGIN_DIVISOR = 16;

    /** Few nodes reach the limits of both rows and retained requests. */
    private static final int INITIAL_DIVISOR = 2;

    private final NodeResources resources;

    EngineMemoryReserver(NodeResources resources) {
        this.resources = resources;
    }

    /** Must precede the first engine. */
    void reserveInitialMemory() {
        if (resources.coreCount() > 1) {
            long hugePageBytes = reserveBytes(((long) resources.engineMebibytes() << 20) / INITIAL_DIVISOR);
            LOGGER.info("{} MiB of engine memory are on huge pages", hugePageBytes >> 20);
        }
    }

    /** Reserves more if little is left. Called several times a second, and never on a loop. */
    void replenishMargin() {
        long marginBytes = (long) (resources.engineMebibytes() / MARGIN_DIVISOR) << 20;
        if (resources.coreCount() > 1 && NativeHeap.getUnusedBytes() < marginBytes) {
            reserveBytes(marginBytes);
        }
    }

    /** Returns the bytes that are on huge pages. */
    private static long reserveBytes(long byteCount) {
        long address = NativeHeap.reserveBytes(byteCount);
        return HugePages.collapseRange(address, address + byteCount);
    }
}
