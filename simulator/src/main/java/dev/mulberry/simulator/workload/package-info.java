/** Dealers, traders and operators, who use the cluster only through the production client session. */
package dev.mulberry.simulator.workload;
