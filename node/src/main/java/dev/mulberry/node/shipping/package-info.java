/**
 * Replication of a shard between sites.
 *
 * <p>The three leaders of a shard exchange heartbeats. A heartbeat carries the sender's whole state, so any one may be
 * lost: how much of each origin log it has, which logs it requests from the receiver, and up to which index. The
 * receiver streams those events without waiting for acknowledgements, and keeps nothing for retransmission, since its
 * history has every event.
 *
 * <p>Nothing here is durable or needed for exactly-once delivery. The engine's import cursor decides what is applied,
 * and a new leader rebuilds everything else from that cursor in one round trip.
 */
package dev.mulberry.node.shipping;
