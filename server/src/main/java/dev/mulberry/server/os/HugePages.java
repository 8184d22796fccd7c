package dev.mulberry.server.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Moves ZGC's heap to huge pages, which halves the cost of a cache miss in a virtual machine. That heap is shared
 * memory, which by default gets huge pages only when its process asks for them with {@code MADV_COLLAPSE}.
 */
public final class HugePages {
    private static final int MADV_COLLAPSE = 25;
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final FunctionDescriptor MADVISE = FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

    private HugePages() {}

    /**
     * Returns the bytes of the heap that are now on huge pages, which is 0 before Linux 6.1 and with other collectors.
     * It stops after {@code timeout}, because the kernel can take minutes on a busy host.
     */
    public static long collapseHeap(Duration timeout) {
        long startNanos = System.nanoTime();
        BooleanSupplier isExpired = () -> System.nanoTime() - startNanos >= timeout.toNanos();
        if (!Posix.isLinux()) {
            return 0;
        }
        try {
            return Files.readAllLines(Path.of("/proc/self/maps")).stream()
                    .filter(mapping -> mapping.contains("/memfd:java_heap"))
                    .mapToLong(mapping -> collapseMapping(mapping, isExpired))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long collapseMapping(String mapping, BooleanSupplier isExpired) {
        String[] fields = mapping.split("[- ]", 3);
        return collapseRange(Long.parseLong(fields[0], 16), Long.parseLong(fields[1], 16), isExpired);
    }

    /**
     * Returns the bytes of an aligned range that are now on huge pages. It asks page by page, because one call gives up
     * at the first page that is busy.
     */
    public static long collapseRange(long startAddress, long endAddress) {
        return collapseRange(startAddress, endAddress, () -> false);
    }

    static long collapseRange(long startAddress, long endAddress, BooleanSupplier isExpired) {
        long collapsedBytes = 0;
        for (long address = startAddress;
                address < endAddress && Posix.isLinux() && !isExpired.getAsBoolean();
                address += HUGE_PAGE_BYTES) {
            if (Posix.callFunction("madvise", MADVISE, address, HUGE_PAGE_BYTES, MADV_COLLAPSE) == 0) {
                collapsedBytes += HUGE_PAGE_BYTES;
            }
        }
        return collapsedBytes;
    }
}
