/** One node with its threads and sockets. A process has the real one and, during the warm-up, throwaway ones. */
package dev.mulberry.server.node;
