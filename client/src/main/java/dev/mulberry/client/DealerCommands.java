package dev.mulberry.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.client.model.ControlChange;
import dev.mulberry.client.model.CounterpartyPermission;
import dev.mulberry.protocol.CommandBody;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the commands that a dealer may send, and decodes their results. */
final class DealerCommands {
    private final Session session;

    DealerCommands(Session session) {
        this.session = session;
    }

    CompletableFuture<ControlChange> runChange(String name, String... arguments) {
        return runCommand(name, arguments)
                .thenApply(rows -> new ControlChange(
                        rows.get(0).get(0),
                        rows.stream().skip(1).map(row -> row.get(0)).toList()));
    }

    CompletableFuture<List<CounterpartyPermission>> listCounterparties(String dealerFirm) {
        return appendPermissions(dealerFirm, "", "", new ArrayList<>());
    }

    private CompletableFuture<List<CounterpartyPermission>> appendPermissions(
            String dealerFirm, String lastDealerFirm, String lastClientFirm, List<CounterpartyPermission> permissions) {
        return runCommand("list-counterparties", dealerFirm, lastDealerFirm, lastClientFirm)
                .thenCompose(rows -> {
                    if (rows.isEmpty()) {
                        return CompletableFuture.completedFuture(List.copyOf(permissions));
                    }
                    rows.forEach(row -> permissions.add(new CounterpartyPermission(
                            row.get(0),
                            row.get(1),
                            Boolean.parseBoolean(row.get(2)),
                            Boolean.parseBoolean(row.get(3)))));
                    List<String> lastRow = rows.get(rows.size() - 1);
                    return appendPermissions(dealerFirm, lastRow.get(0), lastRow.get(1), permissions);
                });
    }

    private CompletableFuture<List<List<String>>> runCommand(String name, String... arguments) {
        return session.runOperatorCommand("dealer." + name, arguments)
                .thenApply(result -> CommandBody.decodeRows(result.getBytes(UTF_8)));
    }
}
