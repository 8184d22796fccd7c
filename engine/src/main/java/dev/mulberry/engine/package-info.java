/**
 * The deterministic state machine of one shard at one site. {@link dev.mulberry.engine.ShardEngine} takes committed
 * entries and produces events; docs/integrating/matching.md is its rulebook.
 */
package dev.mulberry.engine;
