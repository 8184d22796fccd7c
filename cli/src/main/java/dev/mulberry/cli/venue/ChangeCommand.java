package dev.mulberry.cli.venue;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.client.Session;
import dev.mulberry.node.control.ChangeResult;
import dev.mulberry.node.control.ControlJson;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.ExitCode;

/** An operator's command that changes reference data, and fails if a site may still trade without the change. */
abstract class ChangeCommand extends SessionCommand {
    /** Returns a future for one line of JSON per command sent. */
    abstract CompletableFuture<String> sendChange(Session session) throws IOException;

    /** Returns how to put the change in force at {@code pendingSites}, after a space, or nothing if there is no way. */
    String describeRemedy(List<String> pendingSites) {
        return "";
    }

    @Override
    protected int runSession(Session session) throws IOException {
        List<String> pendingNodes = List.of();
        List<String> pendingSites = List.of();
        for (String json : sendChange(session).join().lines().toList()) {
            ChangeResult result = ControlJson.decodeValue(json, ChangeResult.class);
            getOutput().println(isJson() ? json : result.summary());
            pendingNodes = result.pendingNodes();
            pendingSites = result.pendingSites();
        }
        if (!pendingNodes.isEmpty()) {
            printNote("Not yet in force on " + String.join(", ", pendingNodes)
                    + "; each applies it once it is reachable.");
        }
        if (!pendingSites.isEmpty()) {
            throw new IllegalStateException("the change is saved, but site " + String.join(" and site ", pendingSites)
                    + " may be running without it. The cause is a partition, or a shard whose leader did not answer."
                    + describeRemedy(pendingSites));
        }
        return ExitCode.OK;
    }
}
