/**
 * Client sessions: authentication, validation, limits, routing to shard leaders and the resumable report stream. The
 * shard's end of that path is {@code dev.mulberry.node.feed}.
 */
package dev.mulberry.node.gateway;
