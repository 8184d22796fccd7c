/**
 * A session's logic: failover, retries, report deduplication and cursors. It uses no socket, thread or system clock, so
 * the simulator runs the same {@link dev.mulberry.client.session.SessionCore} as an application does.
 */
package dev.mulberry.client.session;
