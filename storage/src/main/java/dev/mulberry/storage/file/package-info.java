/** The two {@link dev.mulberry.storage.FileSystem} implementations: the local disk, and memory with fault injection. */
package dev.mulberry.storage.file;
