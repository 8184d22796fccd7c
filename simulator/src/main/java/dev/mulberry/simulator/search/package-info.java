/** Random search for violations: one seed picks the topology, the workload and the faults. */
package dev.mulberry.simulator.search;
