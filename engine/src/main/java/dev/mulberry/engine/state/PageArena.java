package dev.mulberry.engine.state;

import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import org.agrona.collections.Long2LongHashMap;

/**
 * Owns the native memory of one store's tables, and frees it when closed or unreachable. Code that holds an address
 * must therefore keep the arena reachable, usually through its engine, until the last access.
 */
final class PageArena {
    private static final Cleaner CLEANER = Cleaner.create();
    private static final int DIRECTORY_CHUNK_BYTES = 4096;

    private final Long2LongHashMap byteCountsByAddress = new Long2LongHashMap(0);
    private final Cleaner.Cleanable cleanable = CLEANER.register(this, createCleanup(byteCountsByAddress));
    private long nextDirectoryAddress;
    private long freeDirectoryBytes;

    /** Returns the address of {@code byteCount} zeroed bytes. */
    long allocatePage(long byteCount) {
        try {
            long address = NativeHeap.allocateBytes(byteCount);
            byteCountsByAddress.put(address, byteCount);
            return address;
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    void freePage(long address) {
        try {
            NativeHeap.freeBytes(address, byteCountsByAddress.remove(address));
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    /**
     * Allocates memory that only {@link #close} frees. Most directories have two entries, so they share cache lines.
     */
    long allocateDirectory(int entryCount) {
        long byteCount = (long) entryCount * Long.BYTES;
        if (byteCount >= DIRECTORY_CHUNK_BYTES) {
            return allocatePage(byteCount);
        }
        if (byteCount > freeDirectoryBytes) {
            nextDirectoryAddress = allocatePage(DIRECTORY_CHUNK_BYTES);
            freeDirectoryBytes = DIRECTORY_CHUNK_BYTES;
        }
        freeDirectoryBytes -= byteCount;
        nextDirectoryAddress += byteCount;
        return nextDirectoryAddress - byteCount;
    }

    void close() {
        cleanable.clean();
    }

    private static Runnable createCleanup(Long2LongHashMap byteCountsByAddress) {
        return () -> byteCountsByAddress.forEachLong(NativeHeap::freeBytes);
    }
}
