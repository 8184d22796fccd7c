/**
 * A whole cluster on one machine: a process per node, emulated links between the sites, and the faults that tests apply
 * to both. All fault injection is here; a node started by {@code mulberry node} has none.
 */
package dev.mulberry.testbed.cluster;
