/** Checks orders against a shard's allowance, and moves allowance between shards. */
@org.jspecify.annotations.NullMarked
package dev.mulberry.engine.allowance.exchange;
