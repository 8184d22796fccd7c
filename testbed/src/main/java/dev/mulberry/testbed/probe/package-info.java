/** Measures the latency that a host's CPUs and disk add, without any node. */
package dev.mulberry.testbed.probe;
