/** The input files of a benchmark: {@code trace.csv} and {@code faults.csv}. */
package dev.mulberry.testbed.schedule;
