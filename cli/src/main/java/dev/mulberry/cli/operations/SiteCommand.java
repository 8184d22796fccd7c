package dev.mulberry.cli.operations;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.client.Session;
import dev.mulberry.node.control.ChangeResult;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shipping.SiteLinkStatus;
import dev.mulberry.node.shipping.SiteLinkStatus.Condition;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Retires a lost site and admits its replacement. Each command is idempotent, so one that timed out can be repeated.
 */
@Command(
        name = "site",
        description =
                "Attest a rebooted site, retire a lost one, join its replacement, or show where its logs were cut off.",
        subcommands = {
            SiteAttestCommand.class,
            SiteCommand.RetireCommand.class,
            SiteCommand.JoinCommand.class,
            SiteCommand.CutoffsCommand.class
        })
public final class SiteCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** A command about one site, which is sent to another. */
    abstract static class TargetCommand extends SessionCommand {
        @Parameters(paramLabel = "TARGET", description = "The lost site: a, b or c. --site must name a different one.")
        private String targetName = "";

        final int getTarget() {
            return NodeId.parseSiteName(targetName.toLowerCase(Locale.ROOT));
        }

        final SiteLinkReport readLinks(Session session) {
            return SiteLinkReport.parseStatus(
                    session.runOperatorCommand("status").join());
        }

        /** Commits the order, and returns the incarnation that it names. */
        final int sendOrder(Session session, String command, String... options) {
            String result = session.runOperatorCommand(
                            command,
                            Stream.concat(Stream.of(NodeId.formatSiteName(getTarget())), Stream.of(options))
                                    .toArray(String[]::new))
                    .join();
            printNote("Ordered: "
                    + ControlJson.decodeValue(result, ChangeResult.class).summary());
            return readLinks(session).sites().get(getTarget()).incarnation();
        }

        /** Is called whenever the shards have taken another {@link #TIMEOUT}. Throws to end the wait. */
        void onTimeout(String progress) {
            throw new IllegalStateException("after " + TIMEOUT.toSeconds() + " s, " + progress);
        }

        /** Waits until every shard of both other sites reports a link to the target that meets {@code isComplete}. */
        final SiteLinkReport waitForShards(Session session, Predicate<SiteLinkStatus> isComplete)
                throws InterruptedException {
            long startNanos = System.nanoTime();
            while (true) {
                SiteLinkReport report = readLinks(session);
                long completeCount = report.countShards(getTarget(), isComplete);
                if (completeCount == report.shardCount()) {
                    return report;
                }
                if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                    onTimeout(
                            "only " + completeCount + " of " + report.shardCount()
                                    + " shards have completed the order. It stays in force and needs both other sites: see `mulberry status`");
                    startNanos = System.nanoTime();
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    @Command(
            name = "retire",
            description = "Give up a site for good, and print its cut-offs. Its unconfirmed fills are lost.")
    static final class RetireCommand extends TargetCommand {
        @Option(names = "--force", description = "Retire the site although it is healthy.")
        private boolean force;

        @Option(
                names = "--accept-history-loss",
                description = "Retire the site although neither other site has the whole history.")
        private boolean acceptsHistoryLoss;

        /**
         * Both survivors have accepted the order, so an exit code of 1 would wrongly say that the site is not retired.
         */
        @Override
        void onTimeout(String progress) {
            printNote("Still waiting: " + progress);
        }

        @Override
        protected int runSession(Session session) throws InterruptedException {
            SiteLinkReport report = readLinks(session);
            if (!force && report.isHealthy(getTarget())) {
                throw new IllegalStateException("site " + NodeId.formatSiteName(getTarget())
                        + " is healthy, and retiring cannot be undone. Stop its nodes first, or give --force");
            }
            int incarnation = sendOrder(session, "site.retire", acceptsHistoryLoss ? "accept-history-loss" : "");
            printTable(waitForShards(session, link -> link.cutoffIndexes().size() > incarnation)
                    .tabulateCutoffs(getTarget()));
            printNote("Events after these indexes are lost. The site's share is in doubt and will not be sold again.");
            return ExitCode.OK;
        }
    }

    @Command(name = "join", description = "Admit a replacement for a retired site. It starts with no quota.")
    static final class JoinCommand extends TargetCommand {

        @Override
        protected int runSession(Session session) throws InterruptedException {
            SiteLinkReport report = readLinks(session);
            if (getTarget() < report.sites().size() && report.isRetirementIncomplete(getTarget())) {
                throw new IllegalStateException(
                        "the logs of site " + NodeId.formatSiteName(getTarget())
                                + " are not closed, so its data directories may hold the only copy of confirmed fills. See `mulberry status`");
            }
            if (report.links().stream()
                    .anyMatch(link ->
                            link.localSite() == getTarget() && link.condition() == Condition.LOCAL_SITE_RETIRED)) {
                throw new IllegalStateException("nodes of the retired site " + NodeId.formatSiteName(getTarget())
                        + " are running. Stop them first");
            }
            int incarnation = sendOrder(session, "site.join");
            waitForShards(session, link -> link.incarnation() >= incarnation);
            printNote("Admitted. Run `mulberry node bootstrap --incarnation " + incarnation
                    + "` and then `mulberry node` for each of its nodes, on empty data directories.");
            return ExitCode.OK;
        }
    }

    @Command(name = "cutoffs", description = "Print the last surviving event index of each log of a retired site.")
    static final class CutoffsCommand extends TargetCommand {
        @Override
        protected int runSession(Session session) {
            SiteLinkReport report = readLinks(session);
            long closedShardCount = report.links().stream()
                    .filter(link ->
                            link.site() == getTarget() && !link.cutoffIndexes().isEmpty())
                    .map(SiteLinkStatus::shardId)
                    .distinct()
                    .count();
            printTable(report.tabulateCutoffs(getTarget()));
            if (closedShardCount < report.shardCount()) {
                throw new IllegalStateException("only " + closedShardCount + " of " + report.shardCount()
                        + " shards report a cut-off of site " + NodeId.formatSiteName(getTarget())
                        + ". It is not retired, or `mulberry status` shows what is missing");
            }
            return ExitCode.OK;
        }
    }
}
