/** Remembers which request ids have run, so that a repeated request gets its first answer and never runs twice. */
package dev.mulberry.engine.idempotency;
