/** Joins each slow fill with the flight recorders of the threads on its path. See docs/internals/benchmark.md. */
package dev.mulberry.testbed.attribution;
