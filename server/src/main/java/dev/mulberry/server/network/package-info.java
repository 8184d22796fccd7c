/**
 * TLS connections to clients and to other nodes. A connection is authenticated on a handshake thread and then moves to
 * the loop that uses it, so a message passes no other thread between the socket and the logic.
 */
package dev.mulberry.server.network;
