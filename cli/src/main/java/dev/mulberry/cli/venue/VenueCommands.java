package dev.mulberry.cli.venue;

import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The operator's commands that act on the whole venue. */
public final class VenueCommands {
    private VenueCommands() {}

    /** Demands an explicit choice, so that an empty shell variable cannot halt or resume the whole venue. */
    static final class HaltTarget {
        @Parameters(arity = "0..1", paramLabel = "INSTRUMENT", description = "The instrument's symbol.")
        private String symbol = "";

        @Option(names = "--all", description = "The whole venue.")
        private boolean wholeVenue;

        String getSymbol() {
            if (symbol.isEmpty() != wholeVenue) {
                throw new IllegalArgumentException("give either INSTRUMENT or --all");
            }
            return symbol;
        }
    }

    @Command(name = "halt", description = "Stop trading in an instrument or the venue. Cancels are still accepted.")
    public static final class HaltCommand extends SiteChangeCommand {
        @Mixin
        private HaltTarget target = new HaltTarget();

        @Override
        CompletableFuture<String> sendChange(Session session) {
            return new Administration(session).haltTrading(target.getSymbol());
        }
    }

    @Command(name = "pre-open", description = "Accept postings and refuse orders, until `resume --all`.")
    public static final class PreOpenCommand extends SiteChangeCommand {
        @Override
        CompletableFuture<String> sendChange(Session session) {
            return new Administration(session).startPreOpen();
        }
    }

    @Command(name = "close", description = "End the trading day: halt the venue and expire DAY orders at all sites.")
    public static final class CloseCommand extends WithdrawalCommand {
        @Option(names = "--cancel-postings", description = "Cancel all postings too.")
        private boolean cancelPostings;

        @Override
        CompletableFuture<String> sendWithdrawal(Administration administration, String id) {
            return administration.closeVenue(cancelPostings, id);
        }
    }

    @Command(
            name = "resume",
            description =
                    "End a halt of an instrument or the venue. With --all, it also opens after a close or a pre-open.")
    public static final class ResumeCommand extends SiteChangeCommand {
        @Mixin
        private HaltTarget target = new HaltTarget();

        @Override
        CompletableFuture<String> sendChange(Session session) {
            return new Administration(session).resumeTrading(target.getSymbol());
        }
    }

    @Command(name = "policy", description = "Change how quota moves between sites. The defaults need no tuning.")
    public static final class PolicyCommand extends ChangeCommand {
        @Parameters(
                arity = "1..*",
                paramLabel = "KEY=VALUE",
                description = "policy, disabled_features, park_percent or park_idle_ms.")
        private Map<String, String> settings = new LinkedHashMap<>();

        @Override
        CompletableFuture<String> sendChange(Session session) {
            return session.runOperatorCommand(
                    "policy.set",
                    settings.entrySet().stream()
                            .map(entry -> List.of(entry.getKey(), entry.getValue()))
                            .toList());
        }
    }
}
