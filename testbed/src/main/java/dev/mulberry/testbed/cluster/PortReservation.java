package dev.mulberry.testbed.cluster;

import dev.mulberry.server.config.NodeAddresses;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Keeps other local clusters, in any process, from picking a cluster's TCP ports while no node listens on them: before
 * a node has started, and while it is down. It holds the UDP port of the same number as a lock, which the kernel
 * releases when this process exits.
 */
final class PortReservation implements AutoCloseable {
    private static final InetAddress HOST = InetAddress.ofLiteral(LocalClusterFile.HOST);

    // Ports are picked below the ephemeral range, where no outgoing connection can take one while its node is down.
    private static final int MIN_PORT = 21_000;
    private static final int MAX_PORT = 32_000;
    private static final int MAX_ATTEMPT_COUNT = 100;

    private final List<DatagramSocket> locks = new ArrayList<>();

    /** Reserves {@code portCount} consecutive ports that are neither reserved nor in use, and returns the first. */
    int reserveFreeRange(int portCount) throws IOException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int firstPort = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - portCount);
            if (tryReserveRange(firstPort, portCount)) {
                return firstPort;
            }
        }
        throw new IOException("found no " + portCount + " consecutive free ports from " + MIN_PORT + " to " + MAX_PORT);
    }

    /** Reserves each free port of {@code addresses}. The node itself reports a port that is in use. */
    void reserveNodePorts(NodeAddresses addresses) throws IOException {
        List<Integer> ports =
                new ArrayList<>(List.of(addresses.clientPort(), addresses.peerPort(), addresses.metricsPort()));
        addresses.peerAddressesBySite().values().forEach(address -> ports.add(address.getPort()));
        for (int port : ports) {
            tryReserveRange(port, 1);
        }
    }

    /** Reserves all ports of the range, or none if one is reserved or in use. */
    synchronized boolean tryReserveRange(int firstPort, int portCount) throws IOException {
        int earlierLockCount = locks.size();
        try {
            for (int port = firstPort; port < firstPort + portCount; port++) {
                locks.add(new DatagramSocket(port, HOST));
                // After the lock, so that this probe cannot make the bind of another cluster's node fail.
                new ServerSocket(port, /* backlog= */ 1, HOST).close();
            }
            return true;
        } catch (BindException _) {
            releaseLocks(locks.subList(earlierLockCount, locks.size()));
            return false;
        }
    }

    @Override
    public synchronized void close() {
        releaseLocks(locks);
    }

    private static void releaseLocks(List<DatagramSocket> releasedLocks) {
        releasedLocks.forEach(DatagramSocket::close);
        releasedLocks.clear();
    }
}
