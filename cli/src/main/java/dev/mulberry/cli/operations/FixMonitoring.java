package dev.mulberry.cli.operations;

import dev.mulberry.fix.FixGateway;
import dev.mulberry.fix.GatewayStatistics;
import dev.mulberry.server.monitoring.MonitoringServer;
import dev.mulberry.server.monitoring.Readiness;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;

/** Serves a FIX gateway's metrics and health endpoints, at the same paths as a node's. */
public final class FixMonitoring {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

    private FixMonitoring() {}

    static MonitoringServer startServer(InetSocketAddress address, FixGateway gateway) throws IOException {
        GatewayStatistics statistics = gateway.getStatistics();
        MonitoringServer server =
                new MonitoringServer(address, () -> evaluateReadiness(statistics.getTimeSinceProgress()));
        server.registerGauge("fix_sessions", "Sessions that are logged on", statistics::getSessionCount);
        server.registerGauge(
                "certificate_expiry_timestamp_seconds",
                "End of the certificate's validity",
                () -> gateway.getCertificateExpiry().getEpochSecond());
        server.registerCounter("fix_received_messages", "Messages after a Logon", statistics::getReceivedMessageCount);
        server.registerCounter("fix_sent_messages", "Messages to clients", statistics::getSentMessageCount);
        server.registerCounter(
                "fix_refused_connections",
                "Connections that the gateway ended before a logon",
                statistics::getRefusedConnectionCount);
        return server;
    }

    public static Readiness evaluateReadiness(Duration timeSinceProgress) {
        return timeSinceProgress.compareTo(STALL_TIMEOUT) < 0
                ? Readiness.READY
                : Readiness.notReady(
                        "the event loop or the disk has stalled for " + timeSinceProgress.toSeconds() + " s");
    }
}
