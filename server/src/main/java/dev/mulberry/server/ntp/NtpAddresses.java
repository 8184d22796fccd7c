package dev.mulberry.server.ntp;

import dev.mulberry.clock.NtpSamples;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The addresses that each configured NTP server may be polled at. An address belongs to the first entry that resolves
 * to it, and an entry with no address of its own is an alias, which has no vote. Thread-safe.
 */
final class NtpAddresses {
    interface Resolver {
        InetAddress[] resolveHost(String host) throws UnknownHostException;
    }

    private final List<InetSocketAddress> servers;
    private final NtpSamples samples;
    private final Resolver resolver;
    private final List<List<InetSocketAddress>> addressesByServer;

    /** RFC 5905 forbids further requests to an address that has denied access. */
    private final Set<InetSocketAddress> deniedAddresses = new HashSet<>();

    NtpAddresses(List<InetSocketAddress> servers, NtpSamples samples, Resolver resolver) {
        this.servers = servers;
        this.samples = samples;
        this.resolver = resolver;
        addressesByServer = new ArrayList<>(Collections.nCopies(servers.size(), List.of()));
    }

    String formatServer(int serverIndex) {
        InetSocketAddress server = servers.get(serverIndex);
        return server.getHostString() + ":" + server.getPort();
    }

    /** Resolves the server's name, which can block, and returns its own addresses that have not denied access. */
    List<InetSocketAddress> resolveServer(int serverIndex) throws UnknownHostException {
        InetSocketAddress server = servers.get(serverIndex);
        return updateAddresses(
                serverIndex,
                Arrays.stream(resolver.resolveHost(server.getHostString()))
                        .map(address -> new InetSocketAddress(address, server.getPort()))
                        .distinct()
                        .toList());
    }

    synchronized void recordDenial(InetSocketAddress address) {
        deniedAddresses.add(address);
    }

    /** Returns whether at least one of the server's own addresses has denied access. */
    synchronized boolean hasDenial(int serverIndex) {
        return listOwnAddresses(serverIndex).stream().anyMatch(deniedAddresses::contains);
    }

    private synchronized List<InetSocketAddress> updateAddresses(int serverIndex, List<InetSocketAddress> addresses) {
        addressesByServer.set(serverIndex, addresses);
        Set<Integer> aliasIndexes = new HashSet<>();
        for (int index = 0; index < servers.size(); index++) {
            if (!addressesByServer.get(index).isEmpty()
                    && listOwnAddresses(index).isEmpty()) {
                aliasIndexes.add(index);
            }
        }
        samples.setAliasIndexes(aliasIndexes);
        return listOwnAddresses(serverIndex).stream()
                .filter(address -> !deniedAddresses.contains(address))
                .toList();
    }

    private List<InetSocketAddress> listOwnAddresses(int serverIndex) {
        List<InetSocketAddress> addresses = new ArrayList<>(addressesByServer.get(serverIndex));
        addressesByServer.subList(0, serverIndex).forEach(addresses::removeAll);
        return addresses;
    }
}
