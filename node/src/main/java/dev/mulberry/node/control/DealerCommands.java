package dev.mulberry.node.control;

import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.CommandBody;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Runs the commands with which a dealer changes its own controls, at the control leader of its site. Their results are
 * rows of a {@link CommandBody}, because the client library has no JSON parser.
 */
public final class DealerCommands {
    /** Starts the name of each command that a dealer may run. */
    public static final String NAME_PREFIX = "dealer.";

    /** The log of changes is never compacted, so a dealer's part of it must be bounded. */
    private static final int MAX_BURST_COUNT = 100;

    private static final Duration CHANGE_INTERVAL = Duration.ofSeconds(10);

    /** Validates a dealer's command, records its changes, and returns a summary. */
    interface Edit {
        String applyEdit(Account dealer, Arguments arguments, ChangeSet changes);
    }

    private final ControlLoop control;
    private final CommandServer server;
    private final LongSupplier monotonicClock;

    /** When each account's changes would have ended, had they been made at exactly the limit. */
    private final Map<Integer, Long> scheduledNanosByAccountId = new HashMap<>();

    DealerCommands(ControlLoop control, CommandServer server, LongSupplier monotonicClock) {
        this.control = control;
        this.server = server;
        this.monotonicClock = monotonicClock;
    }

    /** Registers a command whose result has the summary in its first row, and a pending site in each other row. */
    void registerEdit(String name, Edit edit) {
        server.registerCommand(
                NAME_PREFIX + name,
                Scope.SITE_LEADER,
                (invocation, rows) -> control.commitCommand(
                                Scope.SITE_LEADER,
                                invocation,
                                changes -> edit.applyEdit(
                                        findDealer(changes.getData(), invocation.operatorId()),
                                        Arguments.requireOneRow(rows),
                                        changes))
                        .thenApply(result -> CommandBody.encodeRows(
                                Stream.concat(Stream.of(result.summary()), result.pendingSites().stream())
                                        .map(List::of)
                                        .toList())));
    }

    /** Counts a change of {@code dealer}, or throws {@link CommandException} if it has made too many. */
    void acquirePermit(Account dealer) {
        long nowNanos = monotonicClock.getAsLong();
        long endNanos = Math.max(scheduledNanosByAccountId.getOrDefault(dealer.id(), nowNanos), nowNanos)
                + CHANGE_INTERVAL.toNanos();
        if (endNanos - nowNanos > MAX_BURST_COUNT * CHANGE_INTERVAL.toNanos()) {
            throw new CommandException(
                    Reason.RATE_LIMIT,
                    "after " + MAX_BURST_COUNT + " changes, an account can make one every "
                            + CHANGE_INTERVAL.toSeconds() + " s. Nothing changed");
        }
        scheduledNanosByAccountId.put(dealer.id(), endNanos);
    }

    /** Returns the account that has sent a command. */
    static Account findCaller(ReferenceData data, int accountId) {
        Account account = data.findAccount(accountId);
        if (account == null) {
            throw new CommandException(Reason.NOT_CAUGHT_UP, "this node does not have account " + accountId + " yet");
        }
        return account;
    }

    private static Account findDealer(ReferenceData data, int accountId) {
        Account account = findCaller(data, accountId);
        if (account.role() != AccountRole.DEALER) {
            throw new CommandException(
                    Reason.NOT_PERMITTED,
                    "only a dealer can run this command, and " + account.name() + " has role " + account.role());
        }
        if (data.isDisabled(accountId)) {
            throw new CommandException(
                    Reason.ACCOUNT_DISABLED, "account " + account.name() + " is disabled. Nothing changed");
        }
        return account;
    }
}
