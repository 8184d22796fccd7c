package dev.mulberry.node.gateway;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Counts the bytes that production code allocates. The fakes mark each point where control enters or leaves it. */
final class AllocationMeter {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private long allocatedBytes;

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    void measureCall(Runnable productionCode) {
        resumeCounting();
        productionCode.run();
        pauseCounting();
    }

    void resumeCounting() {
        allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
    }

    void pauseCounting() {
        allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
    }
}
