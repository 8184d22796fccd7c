/**
 * What the benchmark does as the venue's operator, through the public client library: creating accounts and
 * instruments, sampling quota, waiting for the sites to converge, and reading the history.
 */
package dev.mulberry.testbed.venue;
