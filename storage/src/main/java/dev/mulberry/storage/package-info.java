/**
 * Durable state of a node: the write-ahead log, snapshots and event history. Contents are opaque bytes.
 *
 * <p>This package holds what the subpackages share. All of them reach the disk through
 * {@link dev.mulberry.storage.FileSystem} and start no thread, so the simulator runs them unchanged.
 */
package dev.mulberry.storage;
