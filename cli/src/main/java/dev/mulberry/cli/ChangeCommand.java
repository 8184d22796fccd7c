package dev.mulberry.cli;

import dev.mulberry.client.Session;
import dev.mulberry.node.control.ChangeResult;
import dev.mulberry.node.control.ControlJson;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.ExitCode;

/** An operator's command that changes reference data, and reports which nodes have yet to apply the change. */
abstract class ChangeCommand extends SessionCommand {
    /** Returns a future for one line of JSON per command sent. */
    abstract CompletableFuture<String> sendChange(Session session) throws IOException;

    @Override
    final int runSession(Session session) throws IOException {
        for (String json : sendChange(session).join().lines().toList()) {
            ChangeResult result = ControlJson.decodeValue(json, ChangeResult.class);
            getOutput().println(isJson() ? json : result.summary());
            if (!result.pendingNodes().isEmpty()) {
                printNote("Not yet in force on " + String.join(", ", result.pendingNodes())
                        + "; each applies it once it is reachable.");
            }
        }
        return ExitCode.OK;
    }
}
