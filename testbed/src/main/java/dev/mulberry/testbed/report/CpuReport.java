package dev.mulberry.testbed.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mulberry.testbed.record.Observations.CpuUsage;
import dev.mulberry.testbed.record.Observations.ThreadCpu;
import dev.mulberry.testbed.record.ThreadRole;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides the host's CPU time by {@link ThreadRole}. A node's loop does useful work only in its iterations: its other
 * CPU time went into spinning, sleeping and waking.
 *
 * @param usage null without {@code /proc}
 * @param busySharesByLoop the fraction of {@code durationNanos} that each of the nodes' loops spent in iterations
 */
record CpuReport(
        @Nullable CpuUsage usage, Map<String, Double> busySharesByLoop, double durationNanos, double requestCount) {

    void writeFigures(ObjectNode report) {
        ObjectNode roles = report.putObject("cpu_by_role");
        ObjectNode kernelThreads = report.putObject("kernel_thread_cores");
        if (usage == null || requestCount == 0) {
            List.of(
                            "host_idle_share",
                            "host_cpu_us_per_request",
                            "useful_cpu_us_per_request",
                            "waiting_cpu_us_per_request",
                            "context_switches_per_request")
                    .forEach(report::putNull);
            return;
        }
        report.put("host_idle_share", usage.idleCores() / usage.cpuCount())
                .put(
                        "host_cpu_us_per_request",
                        (usage.cpuCount() - usage.idleCores()) * durationNanos / 1e3 / requestCount)
                .put("useful_cpu_us_per_request", sumPerRequest(usage.threads(), this::getUsefulNanos) / 1e3)
                .put("waiting_cpu_us_per_request", sumPerRequest(usage.threads(), this::getWaitingNanos) / 1e3)
                .put("context_switches_per_request", usage.contextSwitchCount() / requestCount);
        usage.kernelCores().forEach(kernelThreads::put);
        usage.threads().stream()
                .collect(Collectors.groupingBy(
                        thread -> ThreadRole.findRole(thread.name()),
                        () -> new EnumMap<>(ThreadRole.class),
                        Collectors.toList()))
                .forEach((role, threads) -> writeRole(threads, roles.putObject(role.getKey())));
    }

    private void writeRole(List<ThreadCpu> threads, ObjectNode role) {
        ThreadCpu busiest = threads.stream()
                .max(Comparator.comparingDouble(this::getUsefulNanos))
                .orElseThrow();
        role.put("user_us", sumPerRequest(threads, thread -> (double) (thread.cpuNanos() - thread.kernelNanos())) / 1e3)
                .put("kernel_us", sumPerRequest(threads, thread -> (double) thread.kernelNanos()) / 1e3)
                .put("useful_us", sumPerRequest(threads, this::getUsefulNanos) / 1e3)
                .put("waiting_us", sumPerRequest(threads, this::getWaitingNanos) / 1e3)
                .put("run_queue_us", sumPerRequest(threads, thread -> (double) thread.runQueueNanos()) / 1e3)
                .put("wake_ups", sumPerRequest(threads, thread -> (double) thread.switchCount()))
                .put("page_faults", sumPerRequest(threads, thread -> (double) thread.faultCount()))
                .put("busiest_thread", busiest.name())
                .put("busiest_share", getUsefulNanos(busiest) / durationNanos);
    }

    private double getUsefulNanos(ThreadCpu thread) {
        return Math.min(
                (double) thread.cpuNanos(),
                durationNanos * busySharesByLoop.getOrDefault(thread.name(), Double.POSITIVE_INFINITY));
    }

    private double getWaitingNanos(ThreadCpu thread) {
        return thread.cpuNanos() - getUsefulNanos(thread);
    }

    private double sumPerRequest(List<ThreadCpu> threads, ToDoubleFunction<ThreadCpu> amount) {
        return threads.stream().mapToDouble(amount).sum() / requestCount;
    }
}
