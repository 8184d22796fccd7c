/**
 * The flight recorder: each loop's latest delays, which a node serves at {@code /trace}. See
 * docs/operating/monitoring.md.
 */
package dev.mulberry.server.trace;
