package dev.mulberry.server.config;

import java.util.List;

/**
 * The CPUs of a node's threads. Dedicated CPUs remove the wake-ups that dominate tail latency
 * (journal/dedicated-cpus.md). None are assigned by default, because only the operator knows which ones nothing else
 * uses, and two loops that spin on one CPU are far slower than two that block.
 *
 * @param loopCpus one CPU for each shard loop and then each gateway loop, or none
 * @param logWriterCpus the CPUs of the thread that syncs the write-ahead log; if empty, those of the other threads
 * @param backgroundCpus the CPUs of all other threads; if empty, those not in {@code loopCpus}
 */
public record CpuAssignment(List<Integer> loopCpus, List<Integer> logWriterCpus, List<Integer> backgroundCpus) {}
