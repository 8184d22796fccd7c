package dev.mulberry.cli.operations;

import dev.mulberry.cli.base.ErrorMessages;
import dev.mulberry.cli.base.SiteSelection;
import dev.mulberry.fix.FixGateway;
import dev.mulberry.fix.FixSettings;
import dev.mulberry.fix.order.FieldRules;
import dev.mulberry.fix.session.DailyReset;
import dev.mulberry.fix.store.SqliteLibrary;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ScheduleFile;
import dev.mulberry.server.deployment.NativeLibraries;
import dev.mulberry.server.log.ProcessLog;
import dev.mulberry.server.monitoring.MonitoringServer;
import dev.mulberry.storage.file.DurableFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Currency;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a FIX gateway until it is stopped. */
@Command(name = "fix", description = "Run a FIX 4.4 gateway for one site.")
public final class FixCommand implements Callable<Integer> {
    @Mixin
    private SiteSelection site = new SiteSelection();

    @Option(names = "--host", description = "The address to listen on. Default: ${DEFAULT-VALUE}.")
    private String host = "127.0.0.1";

    @Option(names = "--port", description = "0 picks a free port. Default: ${DEFAULT-VALUE}.")
    private int port = 9878;

    @Option(
            names = "--certificate",
            required = true,
            paramLabel = "FILE",
            description = "The PEM certificate chain that FIX clients see.")
    private Path certificateFile = Path.of("");

    @Option(names = "--key", required = true, paramLabel = "FILE", description = "Its PKCS#8 private key.")
    private Path keyFile = Path.of("");

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIR",
            description = "Holds sequence numbers, sent messages and orders.")
    private Path dataDirectory = Path.of("");

    @Option(
            names = "--cancel-on-disconnect-ms",
            paramLabel = "MS",
            description = "Cancel all that an account has after so long without a session. Default: never.")
    private int cancelOnDisconnectMillis;

    @Option(
            names = "--price-unit",
            paramLabel = "UNIT",
            description = "The unit of the venue's prices: percent_of_par or per_unit. Default: percent_of_par.")
    private FieldRules.PriceUnit priceUnit = FieldRules.PriceUnit.PERCENT_OF_PAR;

    @Option(
            names = "--currency",
            paramLabel = "CODE",
            description = "The ISO 4217 code of the venue's currency. Default: ${DEFAULT-VALUE}.")
    private Currency currency = Currency.getInstance("USD");

    @Option(
            names = "--daily-reset",
            paramLabel = "TIME",
            description = "End every session at this time of day, and start its sequence numbers again at 1.")
    private @Nullable String dailyResetTime;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "The time zone of --daily-reset, such as America/New_York. Default: UTC.")
    private @Nullable String timeZone;

    @Option(
            names = "--metrics-host",
            paramLabel = "HOST",
            description = "The address of --metrics-port. Default: ${DEFAULT-VALUE}.")
    private String metricsHost = "127.0.0.1";

    @Option(
            names = "--metrics-port",
            paramLabel = "PORT",
            description = "Serve /metrics, /health/live and /health/ready. 0 picks a free port. Default: none.")
    private @Nullable Integer metricsPort;

    @Override
    public Integer call() throws IOException {
        if (cancelOnDisconnectMillis < 0) {
            throw new IllegalArgumentException(
                    "--cancel-on-disconnect-ms must not be negative: " + cancelOnDisconnectMillis);
        }
        DailyReset dailyReset = parseDailyReset();
        ClusterConfiguration cluster = site.readCluster();
        NativeLibraries.loadLibraries(DurableFiles.createPrivateDirectory(dataDirectory));
        SqliteLibrary.loadLibrary();
        FixSettings settings = new FixSettings(
                new InetSocketAddress(host, port),
                certificateFile,
                keyFile,
                dataDirectory,
                cluster.getAuthorityCertificateFile(),
                SiteSelection.getAddresses(cluster, site.getSite()),
                Duration.ofMillis(cancelOnDisconnectMillis),
                new FieldRules(priceUnit, currency),
                dailyReset);
        ProcessLog.startAsyncOutput();
        Runtime.getRuntime().addShutdownHook(new Thread(ProcessLog::stopAsyncOutput, "log-flush"));
        try (FixGateway gateway = FixGateway.start(settings);
                MonitoringServer monitoring = metricsPort == null
                        ? null
                        : FixMonitoring.startServer(new InetSocketAddress(metricsHost, metricsPort), gateway)) {
            if (monitoring != null) {
                System.out.println("Serving metrics on " + metricsHost + ":" + monitoring.getPort());
            }
            System.out.println("Accepting FIX 4.4 over TLS on " + host + ":"
                    + gateway.getListenAddress().getPort());
            gateway.awaitFailure();
        } catch (CompletionException e) {
            // Printing the error would prevent the exit while standard error is blocked.
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            LoggerFactory.getLogger(FixCommand.class)
                    .error("stopping the gateway: {}", ErrorMessages.describeError(cause), cause);
        }
        return ExitCode.SOFTWARE;
    }

    private DailyReset parseDailyReset() {
        if (dailyResetTime != null) {
            return new DailyReset(
                    ScheduleFile.parseTime(dailyResetTime),
                    ScheduleFile.parseTimeZone(timeZone == null ? "UTC" : timeZone),
                    /* enforced= */ true);
        }
        if (timeZone != null) {
            throw new IllegalArgumentException("--time-zone has no effect without --daily-reset");
        }
        return DailyReset.ON_REQUEST;
    }
}
