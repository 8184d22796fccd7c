/**
 * Checks the venue's promises against what clients sent and received. It shares no logic with the engine, so that a
 * defect there cannot hide itself here. Shards are checked in parallel.
 */
package dev.mulberry.testbed.check;
