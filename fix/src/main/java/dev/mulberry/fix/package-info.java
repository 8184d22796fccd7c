/**
 * A FIX 4.4 gateway on top of the client library. This package holds the sockets, and assembles the subpackages. See
 * {@link dev.mulberry.fix.FixGateway}.
 */
package dev.mulberry.fix;
