package dev.mulberry.node.gateway;

import dev.mulberry.node.runtime.Loop;

/** A loop that serves client connections. */
public interface ClientAcceptor extends Loop {
    /** Takes over {@code connection}, whose TLS handshake is complete. Called on this loop's thread, before a poll. */
    ClientConnectionListener acceptConnection(ClientConnection connection);
}
