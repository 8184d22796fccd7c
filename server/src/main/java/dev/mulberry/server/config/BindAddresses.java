package dev.mulberry.server.config;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Selects the interface of the client and peer ports. Many hosts files map the host's own name to a loopback address,
 * which is not the address that other hosts resolve the name to.
 */
public final class BindAddresses {
    /** Debian and Ubuntu reserve it for the host's own name. */
    private static final InetAddress OWN_NAME_ADDRESS = InetAddress.ofLiteral("127.0.1.1");

    private static final InetAddress WILDCARD_ADDRESS = InetAddress.ofLiteral("0.0.0.0");

    private final List<String> clusterHosts;
    private final Function<String, Optional<InetAddress>> resolver;

    /** The methods resolve host names, so they can block. */
    public BindAddresses(ClusterConfiguration cluster) {
        this(
                cluster.nodes().stream()
                        .map(node -> node.addresses().host())
                        .distinct()
                        .toList(),
                host -> Optional.ofNullable(new InetSocketAddress(host, 0).getAddress()));
    }

    BindAddresses(List<String> clusterHosts, Function<String, Optional<InetAddress>> resolver) {
        this.clusterHosts = clusterHosts;
        this.resolver = resolver;
    }

    /** Returns {@code bindHost}, or the wildcard address if that name would hide the node from other hosts. */
    public String selectBindHost(String bindHost) {
        return findLoopbackMapping(bindHost)
                .filter(address -> address.equals(OWN_NAME_ADDRESS) || hasRemoteHost())
                .map(_ -> WILDCARD_ADDRESS.getHostAddress())
                .orElse(bindHost);
    }

    /** Returns the loopback address that {@code host} resolves to, unless it is a literal or {@code localhost}. */
    public Optional<InetAddress> findLoopbackMapping(String host) {
        boolean isExplicit = NetUtil.isValidIpV4Address(host)
                || NetUtil.isValidIpV6Address(host)
                || host.equals("localhost")
                || host.endsWith(".localhost");
        return isExplicit ? Optional.empty() : resolver.apply(host).filter(InetAddress::isLoopbackAddress);
    }

    /** A name that does not resolve is not in the hosts file, so it counts as remote. */
    private boolean hasRemoteHost() {
        return clusterHosts.stream()
                .anyMatch(host -> resolver.apply(host)
                        .filter(InetAddress::isLoopbackAddress)
                        .isEmpty());
    }
}
