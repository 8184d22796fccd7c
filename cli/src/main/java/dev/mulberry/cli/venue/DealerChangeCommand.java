package dev.mulberry.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.ControlChange;
import dev.mulberry.node.control.ChangeResult;
import dev.mulberry.node.control.ControlJson;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A dealer's change of its own controls. */
abstract class DealerChangeCommand extends ChangeCommand {
    abstract CompletableFuture<ControlChange> sendDealerChange(Session session);

    @Override
    final CompletableFuture<String> sendChange(Session session) {
        return sendDealerChange(session)
                .thenApply(change -> new String(
                        ControlJson.encodeLargeValue(
                                new ChangeResult(change.summary(), List.of(), change.pendingSites())),
                        UTF_8));
    }

    @Override
    final String describeRemedy(List<String> pendingSites) {
        return CounterpartiesCommand.describeRepeat(pendingSites);
    }
}
