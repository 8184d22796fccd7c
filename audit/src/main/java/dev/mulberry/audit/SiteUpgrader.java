package dev.mulberry.audit;

import dev.mulberry.audit.record.Incidents.SiteUpgrade;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.recorder.Recorder;
import dev.mulberry.client.Administration;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.node.control.ClusterStatus;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Secrets;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.monitoring.Readiness;
import dev.mulberry.testbed.cluster.Fault;
import dev.mulberry.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Upgrades a local cluster that started on the previous release, by the procedure of docs/operating/upgrading.md. */
record SiteUpgrader(LocalCluster cluster, Recorder recorder) {
    private static final Logger LOG = LoggerFactory.getLogger(SiteUpgrader.class);
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Starts each site's upgrade {@code interval} after the last, and returns when every node has the newest rules. */
    void upgradeSites(Duration interval) throws IOException, InterruptedException {
        for (int site = 0; site < Protocol.MAX_SITE_COUNT; site++) {
            Thread.sleep(interval);
            upgradeSite(site);
            AccountDefinition account =
                    new AccountDefinition("upgrade-" + site, AccountRole.TRADER, Secrets.generateSecret());
            try (MulberryClient client =
                    MulberryClient.create(cluster.getConfiguration().getAuthorityCertificateFile())) {
                waitUntil("the last site accepts a new account of the first", () -> loadAndLogOn(client, account));
            }
        }
        waitUntil("every node has rules_version " + EntryWriter.MAX_RULES_VERSION, this::hasNewestRules);
        recorder.enableExpiry();
    }

    private void upgradeSite(int site) throws IOException, InterruptedException {
        String siteName = Protocol.formatSite(site);
        List<NodeConfiguration> nodes = cluster.getConfiguration().nodes().stream()
                .filter(node -> node.getSite() == site)
                .toList();
        LOG.info("Upgrading site {}", siteName);
        nodes.forEach(node -> cluster.applyFault(new Fault(Fault.Kind.KILL, node.getName())));
        recorder.getIncidents().siteUpgrades().add(new SiteUpgrade(site, Observation.readWallNanos()));
        nodes.forEach(node -> cluster.applyFault(new Fault(Fault.Kind.RESTART, node.getName())));
        waitUntil(
                "site " + siteName + " is ready",
                () -> nodes.stream()
                        .allMatch(node -> Readiness.queryNode(node.addresses()).ready()));
    }

    /** Changes of reference data must reach the sites that still run the previous release. */
    private boolean loadAndLogOn(MulberryClient client, AccountDefinition account) {
        try {
            new Administration(recorder.getOperatorSession(0))
                    .loadAccounts(List.of(account))
                    .join();
            client.connect(
                            cluster.getConfiguration().getClientAddresses(Protocol.MAX_SITE_COUNT - 1),
                            SessionOptions.of(account.name(), account.secret()))
                    .join();
            return true;
        } catch (CompletionException e) {
            LOG.info("The account {} is not usable yet: {}", account.name(), e.getMessage());
            return false;
        }
    }

    private boolean hasNewestRules() {
        return recorder.getOperatorSession(0)
                .runOperatorCommand("status")
                .handle((json, _) -> json != null && hasNewestRules(ControlJson.decodeValue(json, ClusterStatus.class)))
                .join();
    }

    private static boolean hasNewestRules(ClusterStatus status) {
        return status.unreachableNodes().isEmpty()
                && status.nodes().stream()
                        .allMatch(node -> node.sections().get("rules_version") instanceof Number version
                                && version.intValue() == EntryWriter.MAX_RULES_VERSION);
    }

    private void waitUntil(String goal, BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + STEP_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0 || !cluster.getFailures().isEmpty()) {
                throw new IllegalStateException("failed to wait until " + goal + ": " + cluster.getFailures());
            }
            Thread.sleep(POLL_INTERVAL);
        }
        LOG.info("Upgrade: {}", goal);
    }
}
