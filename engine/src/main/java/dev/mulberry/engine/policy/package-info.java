/**
 * Decides where quota goes: how a posting is split, when an order waits, what a site asks for, grants and parks.
 *
 * <p>This code runs inside the state machine, so it is deterministic and keeps its state in the shard's tables. It
 * moves quota only through {@link dev.mulberry.engine.policy.QuotaMover}, which clamps every proposal, so no bug here
 * can oversell.
 */
package dev.mulberry.engine.policy;
