package dev.mulberry.testbed.bench;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.os.CpuAffinity;
import dev.mulberry.testbed.cluster.Fault;
import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import dev.mulberry.testbed.record.Observations.AppliedFault;
import dev.mulberry.testbed.record.Observations.ClusterUsage;
import dev.mulberry.testbed.schedule.FaultSchedule;
import dev.mulberry.testbed.schedule.FaultSchedule.TimedFault;
import dev.mulberry.testbed.venue.RunClock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A cluster that the benchmark started on this machine, with its fault schedule. */
record LocalTarget(LocalCluster cluster, LocalClusterOptions options, FaultSchedule faults, Consumer<String> console)
        implements BenchmarkTarget {

    @Override
    public ClusterConfiguration getConfiguration() {
        return cluster.getConfiguration();
    }

    @Override
    public FaultSchedule getFaultSchedule() {
        return faults;
    }

    @Override
    public List<AppliedFault> applyFaults(RunClock clock, long endMillis) throws InterruptedException {
        // Copying or wiping one node's disk must not delay the faults of other nodes, or of the links.
        Collection<List<TimedFault>> sequences = faults.faults().stream()
                .collect(Collectors.groupingBy(timed -> timed.fault().kind().isLinkFault()
                        ? "links"
                        : timed.fault().target()))
                .values();
        List<Callable<List<AppliedFault>>> tasks = new ArrayList<>();
        sequences.forEach(sequence -> tasks.add(() -> applySequence(sequence, clock)));
        List<AppliedFault> appliedFaults = new ArrayList<>();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<List<AppliedFault>> result : executor.invokeAll(tasks)) {
                appliedFaults.addAll(result.get());
            }
        } catch (ExecutionException e) {
            throw new CompletionException(e);
        }
        appliedFaults.sort(Comparator.comparingLong(AppliedFault::timeMs));
        clock.sleepUntilMillis(endMillis);
        faults.faults().stream().map(TimedFault::fault).distinct().forEach(this::endFault);
        return appliedFaults;
    }

    @Override
    public Set<Integer> getLostSites() {
        return faults.findLostSites(options);
    }

    @Override
    public NodeHistograms scrapeHistograms() {
        return NodeHistograms.scrapeNodes(cluster.getConfiguration());
    }

    @Override
    public ClusterUsage measureUsage(NodeHistograms initialHistograms, RunClock clock, long endMillis)
            throws InterruptedException {
        return UsageMeter.measureCluster(cluster, initialHistograms, clock, endMillis);
    }

    @Override
    public List<String> findFailures(Map<Integer, String> failuresBySite) {
        List<String> failures = new ArrayList<>(cluster.getFailures());
        failuresBySite.forEach((site, cause) -> {
            // A restarted replica waits for every other voter, so one stopped node can keep its site unavailable.
            String siteName = Protocol.formatSite(site);
            long runningCount = cluster.getProcessIds().keySet().stream()
                    .filter(node -> node.startsWith(siteName))
                    .count();
            if (runningCount == options.nodesPerSite() && !getLostSites().contains(site)) {
                failures.add("all nodes of site " + siteName + " are running, but it does not answer: " + cause);
            }
        });
        return failures;
    }

    @Override
    public void releaseCpus(List<Integer> cpus) {
        cluster.getProcessIds().values().forEach(processId -> CpuAffinity.restrictProcess(processId, cpus));
    }

    private List<AppliedFault> applySequence(List<TimedFault> sequence, RunClock clock) throws InterruptedException {
        List<AppliedFault> appliedFaults = new ArrayList<>();
        for (TimedFault timedFault : sequence) {
            Fault fault = timedFault.fault();
            clock.sleepUntilMillis(timedFault.timeMillis());
            appliedFaults.add(
                    new AppliedFault(clock.getElapsedMillis(), fault.kind().getLabel(), fault.target(), fault.value()));
            cluster.applyFault(fault);
            console.accept("Fault: " + fault);
        }
        return appliedFaults;
    }

    private void endFault(Fault fault) {
        if (fault.kind() == Fault.Kind.PARTITION) {
            cluster.applyFault(new Fault(Fault.Kind.HEAL, fault.target()));
        } else if (fault.kind() == Fault.Kind.PAUSE && cluster.getProcessIds().containsKey(fault.target())) {
            cluster.applyFault(new Fault(Fault.Kind.RESUME, fault.target()));
        }
    }
}
