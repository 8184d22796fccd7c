package dev.mulberry.node.gateway;

import dev.mulberry.node.runtime.NodeSettings;

/** The kinds of memory that clients can make a gateway hold, each with its share of the node's heap. */
enum ClientResource {
    CONNECTIONS("connections", 16, 8192, 32),
    COMMANDS("unanswered requests", 16, 200, 3),
    QUERIES("unanswered queries", 32, 512, 4),
    BOOK_SUBSCRIPTIONS("book subscriptions", 32, 1024, 4),

    /** Unsent output, and input that has been read and not handled. */
    BUFFERS("buffered bytes", 8, 1, 4);

    /** A smaller heap, which only a simulated node has, gets the limits of this one. */
    private static final long MIN_HEAP_BYTES = 256L << 20;

    private final String description;
    private final int heapDivisor;
    private final int unitBytes;
    private final int accountDivisor;

    ClientResource(String description, int heapDivisor, int unitBytes, int accountDivisor) {
        this.description = description;
        this.heapDivisor = heapDivisor;
        this.unitBytes = unitBytes;
        this.accountDivisor = accountDivisor;
    }

    String getDescription() {
        return description;
    }

    long getLoopLimit(NodeSettings settings) {
        return Math.max(MIN_HEAP_BYTES, settings.heapBytes()) / settings.gatewayLoopCount() / heapDivisor / unitBytes;
    }

    long getAccountLimit(NodeSettings settings) {
        long minUnits = this == BUFFERS ? ((long) NodeSettings.MIN_HEAP_MEBIBYTES_PER_LOOP << 20) / heapDivisor : 0;
        return Math.max(minUnits, getLoopLimit(settings) / accountDivisor);
    }

    /** Returns the units that {@code lengthBytes} take beyond the first. */
    int countExtraUnits(int lengthBytes) {
        return lengthBytes / unitBytes;
    }
}
