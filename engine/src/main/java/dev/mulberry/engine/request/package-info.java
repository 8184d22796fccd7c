/**
 * Runs client requests: validation and idempotency, then the steps that take a posting, an amend or a cancel to its
 * final answer. These classes decide and append events; the ledger applies them.
 */
package dev.mulberry.engine.request;
