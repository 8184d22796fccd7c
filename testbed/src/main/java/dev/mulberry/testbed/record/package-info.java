/**
 * What clients sent and received during a run. The record stays off the Java heap and is written to disk only after the
 * run, so that neither garbage collection nor disk writes of the load generator disturb the measurement.
 */
package dev.mulberry.testbed.record;
