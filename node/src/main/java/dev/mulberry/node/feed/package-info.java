/**
 * The shard leader's service to gateway loops: the filtered event feed, replay from history, queries and
 * cancel-on-disconnect. {@code feed.xml} defines the messages. Nothing here is replicated: after a leader change, the
 * gateways rebuild it.
 */
package dev.mulberry.node.feed;
