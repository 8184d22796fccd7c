/**
 * A FIX 4.4 gateway on top of the client library. QuickFIX/J runs the session protocol, Netty the sockets, and SQLite holds
 * all state. See {@link dev.mulberry.fix.FixGateway}.
 */
package dev.mulberry.fix;
