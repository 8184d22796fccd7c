/** Commands that run a local cluster, a benchmark, a check or the simulator. */
package dev.mulberry.cli.testbed;
