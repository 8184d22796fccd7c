/** Atomic, checksummed snapshot files: the latest one for each replication group. */
package dev.mulberry.storage.snapshot;
