/**
 * The write-ahead log that all replication groups of a node share, so that one synchronous write commits for all of
 * them. Start with {@link dev.mulberry.storage.wal.WriteAheadLog}; docs/internals/formats.md describes the files.
 */
package dev.mulberry.storage.wal;
