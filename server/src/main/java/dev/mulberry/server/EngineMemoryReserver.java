package dev.mulberry.server;

import dev.mulberry.engine.state.NativeHeap;
import dev.mulberry.server.config.NodeResources;
import dev.mulberry.server.os.HugePages;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Touches the engines' native memory before a loop needs it, because a first touch can take 10 ms on a virtual machine. */
final class EngineMemoryReserver {
    private static final Logger LOGGER = LoggerFactory.getLogger(EngineMemoryReserver.class);

    /** With the default heap, the margin covers the growth of about a second at the peak rate of postings. */
    private static final int HEAP_TO_MARGIN_RATIO = 40;

    private final NodeResources resources;

    EngineMemoryReserver(NodeResources resources) {
        this.resources = resources;
    }

    /** Must precede the first engine. */
    void reserveInitialMemory() {
        if (resources.getEngineMebibytes() > 0) {
            long hugePageBytes = reserveBytes((long) resources.getEngineMebibytes() << 20);
            LOGGER.info("{} MiB of engine memory are on huge pages", hugePageBytes >> 20);
        }
    }

    /** Reserves more if little is left. Called several times a second, and never on a loop. */
    void replenishMargin() {
        long marginBytes = (long) (resources.heapMebibytes() / HEAP_TO_MARGIN_RATIO) << 20;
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
