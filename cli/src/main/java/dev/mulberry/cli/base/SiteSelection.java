package dev.mulberry.cli.base;

import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.server.config.ClusterConfiguration;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name a cluster and one of its sites. */
public final class SiteSelection {
    @Mixin
    private ClusterFileOption clusterFile = new ClusterFileOption();

    @Option(names = "--site", paramLabel = "SITE", description = "The site to connect to. Default: ${DEFAULT-VALUE}.")
    private String siteName = "a";

    public ClusterConfiguration readCluster() {
        return clusterFile.readCluster();
    }

    public int getSite() {
        return NodeId.parseSiteName(siteName.toLowerCase(Locale.ROOT));
    }

    /** The addresses are unresolved, so that each reconnection finds a node that has moved to another IP address. */
    public static List<InetSocketAddress> getAddresses(ClusterConfiguration cluster, int site) {
        List<InetSocketAddress> addresses = cluster.getClientAddresses(site);
        if (addresses.isEmpty()) {
            throw new IllegalArgumentException(cluster.file() + " has no site " + NodeId.formatSiteName(site));
        }
        return addresses.stream()
                .map(address -> InetSocketAddress.createUnresolved(address.getHostString(), address.getPort()))
                .toList();
    }
}
