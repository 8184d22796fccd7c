/** Writes, verifies and restores a backup of the whole venue. It runs outside any node, and every method blocks. */
package dev.mulberry.node.backup;
