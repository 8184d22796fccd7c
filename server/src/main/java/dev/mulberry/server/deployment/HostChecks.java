package dev.mulberry.server.deployment;

import static dev.mulberry.server.deployment.Finding.failUnless;
import static dev.mulberry.server.deployment.Finding.formatMillis;
import static dev.mulberry.server.deployment.Finding.warnUnless;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.server.config.BindAddresses;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.continuity.RuntimeDirectory;
import dev.mulberry.server.network.ClientListener;
import dev.mulberry.server.ntp.NtpClient;
import dev.mulberry.server.os.SystemTimeSource;
import dev.mulberry.server.tls.NodeTls;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.StorageFile;
import dev.mulberry.storage.file.LocalFileSystem;
import dev.mulberry.transport.HandshakeHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Checks that this host can run a node. It is safe beside a running node, and contacts only configured addresses. */
public final class HostChecks {
    private static final String PROBE_FILE = "doctor-probe";
    private static final int PROBE_WRITE_COUNT = 500;
    private static final Duration MAX_SYNC_P99 = Duration.ofMillis(2);
    private static final Duration MIN_CERTIFICATE_LIFETIME = Duration.ofDays(90);
    private static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration NTP_TIMEOUT = Duration.ofSeconds(10);
    private static final int MIN_CONNECTION_COUNT = 10_000;
    private static final List<Path> CONTAINER_MARKERS = List.of(Path.of("/.dockerenv"), Path.of("/run/.containerenv"));

    private final ClusterConfiguration cluster;
    private final NodeConfiguration node;
    private final List<Finding> findings = new ArrayList<>();

    private HostChecks(ClusterConfiguration cluster, NodeConfiguration node) {
        this.cluster = cluster;
        this.node = node;
    }

    public static List<Finding> checkHost(ClusterConfiguration cluster, NodeConfiguration node)
            throws IOException, InterruptedException {
        HostChecks checks = new HostChecks(cluster, node);
        // First, because it selects the directory of the native libraries that the other checks load.
        checks.checkDisk();
        checks.checkRuntimeDirectory();
        checks.checkCredentials();
        checks.checkClock();
        checks.checkProcessResources();
        checks.checkTcpSettings();
        checks.checkBindAddresses();
        checks.checkPeers();
        return checks.findings;
    }

    private void checkCredentials() throws IOException {
        try {
            var _ = cluster.readOperatorHash();
            Instant expiry = NodeTls.read(cluster, node).certificateExpiry();
            findings.add(warnUnless(
                    expiry.isAfter(Instant.now().plus(MIN_CERTIFICATE_LIFETIME)),
                    "certificate",
                    "valid until " + expiry,
                    "renew it with mulberry init"));
            Path keyFile = cluster.getKeyFile(node);
            String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(keyFile));
            findings.add(warnUnless(mode.endsWith("------"), "private key", "mode " + mode, "chmod 600 " + keyFile));
        } catch (ConfigurationException e) {
            findings.add(failUnless(
                    false, "credentials", String.valueOf(e.getMessage()), "copy the node's files from mulberry init"));
        }
    }

    private void checkDisk() {
        try {
            DirectoryAccess.prepareDirectory(node.dataDirectory());
            DirectoryAccess.findArchiveFault(node.dataDirectory())
                    .ifPresent(fault -> findings.add(new Finding(Finding.Severity.ERROR, "archive", fault)));
            NativeLibraries.loadLibraries(node.dataDirectory());
            FileSystem fileSystem = new LocalFileSystem(node.dataDirectory());
            long usableMebibytes = fileSystem.getUsableBytes() >> 20;
            findings.add(failUnless(
                    usableMebibytes > 2L * node.resources().logMebibytes(),
                    "disk space",
                    usableMebibytes + " MiB free in " + node.dataDirectory(),
                    "the node needs twice log_mib, and room for history"));
            Histogram syncNanos = measureSyncNanos(fileSystem);
            findings.add(warnUnless(
                    syncNanos.getValueAtPercentile(99) <= MAX_SYNC_P99.toNanos(),
                    "fsync",
                    "p50 " + formatMillis(syncNanos.getValueAtPercentile(50)) + ", p99 "
                            + formatMillis(syncNanos.getValueAtPercentile(99)),
                    "every fill waits for it, so use a local SSD with power-loss protection"));
        } catch (ConfigurationException e) {
            findings.add(new Finding(Finding.Severity.ERROR, "disk", String.valueOf(e.getMessage())));
        } catch (IOException e) {
            findings.add(failUnless(false, "disk", e.toString(), "make data_directory writable for this user"));
        }
    }

    private void checkRuntimeDirectory() throws IOException {
        String subject = "runtime directory";
        try {
            RuntimeDirectory directory = RuntimeDirectory.selectDirectory(node);
            directory.prepareDirectory();
            Path path = directory.getPath();
            String type = Files.getFileStore(path).type();
            boolean isContainerMemory =
                    path.startsWith("/dev/shm") && CONTAINER_MARKERS.stream().anyMatch(Files::exists);
            findings.add(warnUnless(
                    type.equals("tmpfs") && !isContainerMemory,
                    subject,
                    path + " on " + type,
                    isContainerMemory
                            ? "it ends with this container, so each restart counts as a reboot; mount the host's "
                                    + RuntimeDirectory.SERVICE_PATH
                            : "put runtime_directory on a tmpfs, which no backup or volume snapshot includes"));
        } catch (ConfigurationException e) {
            findings.add(new Finding(Finding.Severity.ERROR, subject, String.valueOf(e.getMessage())));
        }
    }

    /** Writes as the write-ahead log does: single blocks, directly, into a file that was written before. */
    private static Histogram measureSyncNanos(FileSystem fileSystem) throws IOException {
        Histogram syncNanos = new Histogram(2);
        int blockBytes = fileSystem.getBlockBytes();
        byte[] bytes = new byte[PROBE_WRITE_COUNT * blockBytes];
        try (StorageFile file = fileSystem.open(PROBE_FILE, FileSystem.OpenMode.DIRECT)) {
            file.write(0, bytes, 0, bytes.length);
            file.sync();
            for (int position = 0; position < bytes.length; position += blockBytes) {
                long startNanos = System.nanoTime();
                file.write(position, bytes, 0, blockBytes);
                file.sync();
                syncNanos.recordValue(System.nanoTime() - startNanos);
            }
        } finally {
            fileSystem.delete(PROBE_FILE);
        }
        return syncNanos;
    }

    private void checkClock() throws InterruptedException {
        if (cluster.ntpServers().isEmpty()) {
            findings.add(warnUnless(
                    false, "clock", "no ntp_servers, so nodes compare clocks only with each other", "set ntp_servers"));
            return;
        }
        TimeSource timeSource = new SystemTimeSource();
        try (NtpClient client = new NtpClient(cluster.ntpServers(), timeSource)) {
            client.waitForFirstPolls(NTP_TIMEOUT);
            client.listProblems()
                    .forEach(problem -> findings.add(new Finding(Finding.Severity.WARNING, "NTP", problem)));
            findings.addAll(NtpChecks.checkSamples(client.getSamples(), timeSource));
        }
    }

    private void checkProcessResources() {
        int connectionLimit = ClientListener.getConnectionLimit();
        findings.add(warnUnless(
                connectionLimit >= MIN_CONNECTION_COUNT,
                "open files",
                "enough for " + connectionLimit + " client connections",
                "raise the limit to 65536, as the systemd unit does"));
        int processorCount = Runtime.getRuntime().availableProcessors();
        findings.add(warnUnless(
                node.resources().coreCount() <= processorCount,
                "cores",
                node.resources().coreCount() + " configured, " + processorCount + " available",
                "lower cores"));
        findings.add(warnUnless(
                Epoll.isAvailable() && OpenSsl.isAvailable(),
                "libraries",
                (Epoll.isAvailable() ? "epoll" : "NIO") + " and " + (OpenSsl.isAvailable() ? "BoringSSL" : "JDK TLS"),
                "the faster native libraries need Linux on x86-64 and a temporary directory without noexec"));
        findings.add(warnUnless(
                HandshakeHandler.hasCompactRecordLayer(),
                "TLS records",
                HandshakeHandler.hasCompactRecordLayer() ? "OpenSSL 3" : "the library of the handshake",
                "install libcrypto.so.3 (libssl3 or openssl-libs), which saves a tenth of a gateway loop's time"));
    }

    private void checkTcpSettings() throws IOException {
        Path file = Path.of("/proc/sys/net/ipv4/tcp_slow_start_after_idle");
        if (cluster.topology().getSiteCount() > 1 && Files.isReadable(file)) {
            String value = Files.readAllLines(file).getFirst();
            findings.add(warnUnless(
                    value.equals("0"),
                    "TCP",
                    "net.ipv4.tcp_slow_start_after_idle is " + value,
                    "set it to 0, or the first confirmations of a burst wait for extra round trips"));
        }
    }

    private void checkBindAddresses() {
        BindAddresses addresses = new BindAddresses(cluster);
        String bindHost = node.addresses().bindHost();
        String selectedHost = addresses.selectBindHost(bindHost);
        addresses
                .findLoopbackMapping(bindHost)
                .ifPresent(address -> findings.add(warnUnless(
                        !selectedHost.equals(bindHost),
                        "bind_host",
                        bindHost + " resolves to " + address.getHostAddress() + " here, and the node listens on "
                                + selectedHost,
                        "set bind_host to a network address if other hosts connect")));
        String metricsHost = node.addresses().metricsHost();
        addresses
                .findLoopbackMapping(metricsHost)
                .ifPresent(address -> findings.add(warnUnless(
                        false,
                        "metrics_host",
                        metricsHost + " resolves to " + address.getHostAddress()
                                + " here, so other hosts cannot read the metrics",
                        "set metrics_host to an IP address")));
    }

    private void checkPeers() {
        List<String> unreachableNames = cluster.nodes().parallelStream()
                .filter(peer -> peer.nodeId() != node.nodeId() && !acceptsConnection(peer))
                .map(NodeConfiguration::getName)
                .toList();
        findings.add(warnUnless(
                unreachableNames.isEmpty(),
                "peers",
                unreachableNames.isEmpty() ? "all reachable" : "cannot reach " + String.join(", ", unreachableNames),
                "if they are running, open their peer_port to this host"));
    }

    private boolean acceptsConnection(NodeConfiguration peer) {
        try (Socket socket = new Socket()) {
            socket.connect(peer.addresses().getPeerAddress(node.getSite()), (int) NETWORK_TIMEOUT.toMillis());
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
