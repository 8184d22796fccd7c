package dev.mulberry.server.loop;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.server.config.CpuAssignment;
import dev.mulberry.server.os.CpuAffinity;
import io.netty.channel.IoHandlerFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** The loop threads of one node. Thread-safe. */
public final class LoopGroup {
    private final int nodeId;
    private final LoopCounts loopCounts;
    private final FailureHandler failureHandler;
    private final List<LoopThread> threads;

    public LoopGroup(
            int nodeId,
            LoopCounts loopCounts,
            TimeSource timeSource,
            IoHandlerFactory ioHandlerFactory,
            FailureHandler failureHandler) {
        this.nodeId = nodeId;
        this.loopCounts = loopCounts;
        this.failureHandler = failureHandler;
        this.threads = Arrays.stream(loopCounts.getLoopAddresses(nodeId))
                .mapToObj(address -> new LoopThread(address, this, timeSource, ioHandlerFactory))
                .toList();
    }

    public int getNodeId() {
        return nodeId;
    }

    public LoopCounts getLoopCounts() {
        return loopCounts;
    }

    /** Returns the threads, ordered by role and number. */
    public List<LoopThread> getThreads() {
        return threads;
    }

    /** Returns the thread that a message to {@code address} reaches. */
    public LoopThread getThread(int address) {
        return threads.get(getThreadIndex(address));
    }

    public void startThreads(IntFunction<Loop> loopsByAddress) {
        threads.forEach(thread -> thread.startThread(loopsByAddress.apply(thread.getAddress())));
    }

    /** Moves every thread of this process to the CPUs that {@code assignment} gives it. */
    public void assignCpus(CpuAssignment assignment) {
        List<Integer> loopCpus = assignment.loopCpus();
        List<Integer> candidates =
                assignment.backgroundCpus().isEmpty() ? CpuAffinity.getCurrentCpus() : assignment.backgroundCpus();
        List<Integer> backgroundCpus =
                candidates.stream().filter(cpu -> !loopCpus.contains(cpu)).toList();
        CpuAffinity.restrictAllThreads(backgroundCpus);
        for (int index = 0; index < loopCpus.size(); index++) {
            LoopThread thread = threads.get(index);
            int cpu = loopCpus.get(index);
            List<List<Integer>> applyCpuSets = listApplyCpuSets(index, loopCpus, backgroundCpus);
            thread.execute(() -> thread.dedicateCpu(cpu, backgroundCpus, applyCpuSets));
        }
    }

    /** The gateway loops' CPUs are divided among the shard loops. A shard loop spins on its own CPU. */
    private List<List<Integer>> listApplyCpuSets(int loopIndex, List<Integer> loopCpus, List<Integer> backgroundCpus) {
        int shardLoopCount = loopCounts.shardLoopCount();
        List<List<Integer>> cpuSets = new ArrayList<>(List.of(backgroundCpus));
        for (int index = loopIndex + shardLoopCount; index < loopCpus.size(); index += shardLoopCount) {
            cpuSets.add(List.of(loopCpus.get(index)));
        }
        return cpuSets;
    }

    /** Stops the threads and closes their connections. Call once. */
    public void stopThreads() throws InterruptedException {
        for (LoopThread thread : threads) {
            thread.stopThread();
        }
    }

    public BusyShareMeter createBusyShareMeter() {
        return new BusyShareMeter(
                threads.stream().flatMap(LoopThread::streamBusyNanos).toList());
    }

    BusyShareMeter createGatewayMeter() {
        return new BusyShareMeter(threads.stream()
                .filter(thread -> Address.getRole(thread.getAddress()) == LoopRole.GATEWAY)
                .flatMap(LoopThread::streamBusyNanos)
                .toList());
    }

    int getThreadIndex(int address) {
        return getFirstIndex(Address.getRole(address)) + loopCounts.getLoopNumber(address);
    }

    int getFirstIndex(LoopRole role) {
        return switch (role) {
            case SHARD -> 0;
            case GATEWAY -> loopCounts.shardLoopCount();
            case CONTROL -> loopCounts.shardLoopCount() + loopCounts.gatewayLoopCount();
        };
    }

    void reportFailure(Throwable failure) {
        failureHandler.onFailure(failure);
    }
}
