/** Runs a benchmark from start to end: cluster, set-up, load, faults, verification and report. */
package dev.mulberry.testbed.bench;
