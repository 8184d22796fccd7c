package dev.mulberry.server.os;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the CPU that completes most disk requests, as on a virtual disk with one queue. Frequent commits keep it busy
 * with interrupts, but the scheduler may still count it as idle, and a thread that it puts there runs a hundred times
 * slower.
 */
public final class InterruptCpu {
    /** With fewer CPUs, losing one costs more than the interrupts do. */
    private static final int MIN_CPU_COUNT = 6;

    private InterruptCpu() {}

    public static List<Integer> removeInterruptCpu(List<Integer> cpus) {
        try {
            return removeInterruptCpu(cpus, Files.readAllLines(Path.of("/proc/softirqs")));
        } catch (IOException _) {
            // Only Linux has the file.
            return cpus;
        }
    }

    static List<Integer> removeInterruptCpu(List<Integer> cpus, List<String> softirqLines) {
        long[] countsByCpu = softirqLines.stream()
                .map(String::strip)
                .filter(line -> line.startsWith("BLOCK:"))
                .flatMap(line -> Arrays.stream(line.split("\\s+")).skip(1))
                .mapToLong(Long::parseLong)
                .toArray();
        long totalCount = Arrays.stream(countsByCpu).sum();
        return cpus.size() < MIN_CPU_COUNT
                ? cpus
                : cpus.stream()
                        .filter(cpu -> cpu >= countsByCpu.length || countsByCpu[cpu] <= 0.9 * totalCount)
                        .toList();
    }
}
