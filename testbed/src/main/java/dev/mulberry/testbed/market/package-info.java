/**
 * Requests as the benchmark describes them, and the zero-latency central book that the venue is compared with. Nothing
 * here shares logic with the matching engine.
 */
package dev.mulberry.testbed.market;
