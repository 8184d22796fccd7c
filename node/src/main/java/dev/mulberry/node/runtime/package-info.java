/**
 * The boundary between a node's logic and whatever runs it. The server implements these interfaces with threads and
 * sockets, and the simulator with a seeded event queue.
 */
package dev.mulberry.node.runtime;
