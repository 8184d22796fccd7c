/**
 * The event history: for each shard, one append-only log per origin site. Recent events are served from memory, and
 * older ones from compressed blocks on disk. Start with {@link dev.mulberry.storage.history.ShardHistory}.
 */
package dev.mulberry.storage.history;
