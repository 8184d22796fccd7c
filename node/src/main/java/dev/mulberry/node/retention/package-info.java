/** Decides which of a shard's events may leave the history for the archive. */
package dev.mulberry.node.retention;
