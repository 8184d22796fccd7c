/**
 * The five benchmark workloads, as deterministic streams of requests. They do no I/O, so a policy harness can replay
 * them in-process. {@code docs/internals/benchmark.md} defines each one.
 */
package dev.mulberry.testbed.workload;
