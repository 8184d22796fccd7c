package dev.mulberry.cli.venue;

import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Option;

/** A close or a disable. Its id lets the operator give the same one at a partitioned site. */
abstract class WithdrawalCommand extends SiteChangeCommand {
    private static final String ID_OPTION = "--id";

    @Option(
            names = ID_OPTION,
            paramLabel = "ID",
            description = "Commands with one id run once, even on both sides of a partition. Default: a random id.")
    private String id = "";

    abstract CompletableFuture<String> sendWithdrawal(Administration administration, String id);

    @Override
    final CompletableFuture<String> sendChange(Session session) {
        if (!getSpec().commandLine().getParseResult().hasMatchedOption(ID_OPTION)) {
            id = Administration.generateId();
            // Printed first, so that a command whose outcome stays unknown can be repeated.
            printNote("Using " + ID_OPTION + " " + id + ". To repeat this change, pass that option.");
        }
        return sendWithdrawal(new Administration(session), id);
    }

    @Override
    final Map<String, String> getRepeatOptions() {
        return Map.of(ID_OPTION, id);
    }
}
