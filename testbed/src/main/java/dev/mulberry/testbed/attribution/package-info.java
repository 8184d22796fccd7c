/** Joins each slow fill with the flight recorders of the threads on its path. See docs/benchmark.md. */
package dev.mulberry.testbed.attribution;
