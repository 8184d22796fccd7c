package dev.mulberry.simulator.workload;

import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.Query;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.simulator.check.OperatorCommands;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.SessionDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** An operator's session at one site. Commands are idempotent, so a failed one is repeated until it succeeds. */
public final class Operator {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private final Cluster cluster;
    private final SessionDriver driver;
    private final int site;
    private final OperatorCommands commands;
    private int pendingCommandCount;

    public Operator(Cluster cluster, int site, OperatorCommands commands) {
        this.cluster = cluster;
        this.site = site;
        this.commands = commands;
        driver = new SessionDriver(cluster, site, ReferenceData.INITIAL_OPERATOR_NAME, SessionListener.NONE);
    }

    /** Returns the name of an account that {@link #addAccounts} creates, such as {@code dealer-1}. */
    public static String formatAccountName(AccountRole role, long number) {
        return role.name().toLowerCase(Locale.ROOT) + "-" + number;
    }

    public CompletableFuture<String> addInstruments(int count) {
        return runCommand(
                "instruments.load",
                IntStream.range(0, count).mapToObj(id -> List.of("BOND" + id)).toList());
    }

    /** Creates {@code countPerRole} dealers and then as many traders. */
    public CompletableFuture<String> addAccounts(int countPerRole) {
        List<List<String>> rows = new ArrayList<>();
        for (AccountRole role : List.of(AccountRole.DEALER, AccountRole.TRADER)) {
            for (int number = 1; number <= countPerRole; number++) {
                rows.add(List.of(formatAccountName(role, number), role.name(), Cluster.SECRET, "", ""));
            }
        }
        return runCommand("accounts.load", rows);
    }

    public CompletableFuture<String> retireSite(String siteName) {
        return runCommand("site.retire", siteName);
    }

    public CompletableFuture<String> joinSite(String siteName) {
        return runCommand("site.join", siteName);
    }

    /** Repeats the command until it succeeds. To see a failure, use {@link #sendQuery}. */
    public CompletableFuture<String> runCommand(String command, String... arguments) {
        return runCommand(command, List.of(List.of(arguments)));
    }

    /**
     * Repeats a close or disable until it succeeds, or until the site refuses {@code id} because that change has ended
     * there.
     *
     * @param id empty to let the site draw one for each attempt
     */
    public CompletableFuture<String> runChange(String command, String argument, String id) {
        return runCommand(
                command,
                List.of(List.of(argument, id)),
                failure -> String.valueOf(failure.getMessage()).contains("has already ended"));
    }

    /** Sends the command once, and tells the checkers of it. */
    public CompletableFuture<String> sendCommand(String command, List<List<String>> rows) {
        Consumer<Boolean> outcomeRecorder = commands.beginAttempt(site, command, rows);
        CompletableFuture<String> result = new CompletableFuture<>();
        var _ = driver.sendQuery(Queries.runOperatorCommand(command, rows)).whenComplete((answer, failure) -> {
            outcomeRecorder.accept(failure == null);
            var _ = failure == null ? result.complete(answer) : result.completeExceptionally(failure);
        });
        return result;
    }

    /** Sends the command once, and accepts a refusal. */
    public void tryCommand(String command, List<List<String>> rows) {
        var _ = driver.sendQuery(
                Queries.runOperatorCommand(command, rows),
                answer -> cluster.getRecorder().recordOccurrence("operator." + command, answer));
    }

    public <T> CompletableFuture<T> sendQuery(Query<T> query) {
        return driver.sendQuery(query);
    }

    /** Returns whether every command has succeeded. */
    public boolean isIdle() {
        return pendingCommandCount == 0;
    }

    public CompletableFuture<String> runCommand(String command, List<List<String>> rows) {
        return runCommand(command, rows, _ -> false);
    }

    private CompletableFuture<String> runCommand(
            String command, List<List<String>> rows, Predicate<Throwable> isFinal) {
        CompletableFuture<String> result = new CompletableFuture<>();
        pendingCommandCount++;
        attemptCommand(command, rows, isFinal, result);
        return result;
    }

    private void attemptCommand(
            String command, List<List<String>> rows, Predicate<Throwable> isFinal, CompletableFuture<String> result) {
        cluster.getRecorder()
                .recordOccurrence(
                        "operator.attempts",
                        NodeId.formatSiteName(site),
                        command,
                        rows.stream().limit(1).toList());
        var _ = sendCommand(command, rows).whenComplete((answer, failure) -> {
            if (failure == null || isFinal.test(failure)) {
                String text = failure == null ? answer : failure.toString();
                cluster.getRecorder()
                        .recordOccurrence(
                                failure == null ? "operator." + command : "operator.refusals",
                                NodeId.formatSiteName(site),
                                text);
                pendingCommandCount--;
                result.complete(text);
            } else {
                cluster.getRecorder().recordOccurrence("operator.retries", command, failure);
                cluster.getScheduler().schedule(RETRY_INTERVAL, () -> attemptCommand(command, rows, isFinal, result));
            }
        });
    }
}
