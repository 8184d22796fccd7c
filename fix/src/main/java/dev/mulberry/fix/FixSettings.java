package dev.mulberry.fix;

import dev.mulberry.fix.order.FieldRules;
import dev.mulberry.fix.session.DailyReset;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The settings of one gateway.
 *
 * @param certificateFile the PEM certificate chain that FIX clients see
 * @param keyFile its PKCS#8 private key
 * @param dataDirectory holds the sequence numbers, sent messages and orders of all sessions
 * @param siteAddresses the nodes of one site
 * @param cancelOnDisconnect how long an account may be disconnected before the venue cancels all it has; zero for never
 * @param fieldRules states the price unit and the currency of the venue
 */
public record FixSettings(
        InetSocketAddress listenAddress,
        Path certificateFile,
        Path keyFile,
        Path dataDirectory,
        Path authorityCertificateFile,
        List<InetSocketAddress> siteAddresses,
        Duration cancelOnDisconnect,
        FieldRules fieldRules,
        DailyReset dailyReset) {}
