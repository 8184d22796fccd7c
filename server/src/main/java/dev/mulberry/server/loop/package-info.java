/** The threads that run a node's loops and their background work, and the rings between them. */
package dev.mulberry.server.loop;
