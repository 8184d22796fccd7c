package dev.mulberry.server.config;

import java.net.InetSocketAddress;
import java.util.Map;

/**
 * Where a node listens and how others reach it. The methods resolve host names on each call, so they can block.
 *
 * @param host the name or IP address that clients and peers connect to, and that the node's certificate names
 * @param bindHost the interface of the client and peer ports
 * @param metricsHost the interface of the metrics port, which has no authentication
 * @param peerAddressesBySite unresolved replacements for {@code host:peerPort}, for sites that reach the node through
 *     address translation or a proxy
 */
public record NodeAddresses(
        String host,
        String bindHost,
        int clientPort,
        int peerPort,
        String metricsHost,
        int metricsPort,
        Map<Integer, InetSocketAddress> peerAddressesBySite) {

    public InetSocketAddress getClientAddress() {
        return new InetSocketAddress(host, clientPort);
    }

    public InetSocketAddress getMetricsAddress() {
        return new InetSocketAddress(metricsHost, metricsPort);
    }

    /** Returns the address to which a node of {@code sourceSite} connects. */
    public InetSocketAddress getPeerAddress(int sourceSite) {
        InetSocketAddress address = peerAddressesBySite.get(sourceSite);
        return address == null
                ? new InetSocketAddress(host, peerPort)
                : new InetSocketAddress(address.getHostString(), address.getPort());
    }
}
