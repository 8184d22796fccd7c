package dev.mulberry.engine.state;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import org.agrona.BitUtil;
import org.agrona.collections.Long2LongHashMap;

/**
 * The native memory of all engines of the process, with one free list per allocation size. Thread-safe. Nothing is
 * returned to the operating system, so a stale address never faults. No result depends on an address.
 */
public final class NativeHeap {
    private static final long NULL_ADDRESS = 0;
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final Object LOCK = new Object();

    /** By size, the head of a list that is linked through the first cell of each free allocation. */
    private static final Long2LongHashMap FREE_LISTS = new Long2LongHashMap(NULL_ADDRESS);

    private static final ArrayDeque<MemorySegment> UNUSED_SLABS = new ArrayDeque<>();

    private static long nextAddress;
    private static long slabEndAddress;
    private static long unusedSlabBytes;
    private static long usedBytes;

    private NativeHeap() {}

    /**
     * Adds a slab of {@code byteCount} and touches it, so that allocations from it cause no page fault. Returns its
     * address.
     */
    public static long reserveBytes(long byteCount) {
        MemorySegment slab = Arena.global().allocate(BitUtil.align(byteCount, HUGE_PAGE_BYTES), HUGE_PAGE_BYTES);
        synchronized (LOCK) {
            UNUSED_SLABS.add(slab);
            unusedSlabBytes += slab.byteSize();
        }
        return slab.address();
    }

    /** Returns the bytes of the slabs that no allocation has taken yet. */
    public static long getUnusedBytes() {
        synchronized (LOCK) {
            return unusedSlabBytes + (slabEndAddress - nextAddress);
        }
    }

    public static long getUsedBytes() {
        synchronized (LOCK) {
            return usedBytes;
        }
    }

    /** Returns the address of {@code byteCount} zeroed bytes, aligned to a cache line. */
    static long allocateBytes(long byteCount) {
        // An odd number of cache lines spreads the first rows of consecutive pages over the cache's sets.
        long paddedBytes = BitUtil.align(byteCount, BitUtil.CACHE_LINE_LENGTH) | BitUtil.CACHE_LINE_LENGTH;
        long address = tryAllocate(byteCount, paddedBytes);
        while (address == NULL_ADDRESS) {
            reserveBytes(paddedBytes);
            address = tryAllocate(byteCount, paddedBytes);
        }
        Cells.clearBytes(address, byteCount);
        return address;
    }

    static void freeBytes(long address, long byteCount) {
        synchronized (LOCK) {
            Cells.set(address, 0, FREE_LISTS.put(byteCount, address));
            usedBytes -= byteCount;
        }
    }

    private static long tryAllocate(long byteCount, long paddedBytes) {
        synchronized (LOCK) {
            long address = FREE_LISTS.remove(byteCount);
            if (address == NULL_ADDRESS) {
                address = allocateFromSlab(paddedBytes);
            } else if (Cells.get(address, 0) != NULL_ADDRESS) {
                FREE_LISTS.put(byteCount, Cells.get(address, 0));
            }
            usedBytes += address == NULL_ADDRESS ? 0 : byteCount;
            return address;
        }
    }

    private static long allocateFromSlab(long byteCount) {
        while (slabEndAddress - nextAddress < byteCount) {
            MemorySegment slab = UNUSED_SLABS.poll();
            if (slab == null) {
                return NULL_ADDRESS;
            }
            unusedSlabBytes -= slab.byteSize();
            nextAddress = slab.address();
            slabEndAddress = nextAddress + slab.byteSize();
        }
        nextAddress += byteCount;
        return nextAddress - byteCount;
    }
}
