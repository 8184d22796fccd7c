/** The exchange of clock probes from which each node estimates the cluster's reference time. */
package dev.mulberry.node.time;
