package dev.mulberry.node.feed;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.cancel.MassCancels;
import dev.mulberry.node.intake.CommandIntake;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Protocol;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2IntHashMap;

/**
 * Cancel-on-disconnect. The engine replicates which accounts asked for it, and the leader times how long each has had
 * no session. It therefore also works when the gateway's node dies, when that node led the shard, and after a restart
 * of the whole site.
 */
final class DisconnectTimers {
    /** How long gateways get to repeat an account's presence after a subscription or a leader was lost. */
    private static final int RESUBSCRIBE_GRACE_MILLIS = 1000;

    private final Map<Integer, Long> deadlineNanosByAccount = new TreeMap<>();
    private final CommandWriter commands = new CommandWriter();
    private final Shard shard;
    private final CommandIntake intake;
    private final List<Subscription> openSubscriptions;
    private long nextDeadlineNanos = Loop.NO_DEADLINE;

    DisconnectTimers(Shard shard, CommandIntake intake, List<Subscription> openSubscriptions) {
        this.shard = shard;
        this.intake = intake;
        this.openSubscriptions = openSubscriptions;
    }

    void onLeadershipGained() {
        deadlineNanosByAccount.clear();
        for (int accountId : shard.getEngine().getControls().getDisconnectTimeoutAccountIds()) {
            startGraceTimer(accountId, shard.getEngine().getControls().getDisconnectTimeoutMillis(accountId));
        }
    }

    void onPresence(Subscription subscription, int accountId, int timeoutMillis) {
        Int2IntHashMap timeouts = subscription.getDisconnectTimeoutMillisByAccount();
        if (timeoutMillis > 0) {
            timeouts.put(accountId, timeoutMillis);
            deadlineNanosByAccount.remove(accountId);
            proposeTimeout(accountId, timeoutMillis);
        } else if (timeouts.containsKey(accountId)) {
            startTimer(accountId, timeouts.remove(accountId));
        }
    }

    /** Starts the timers of a subscription that is no longer among the open ones. */
    void onSubscriptionEnded(Subscription subscription) {
        subscription.getDisconnectTimeoutMillisByAccount().forEachInt(this::startGraceTimer);
    }

    long poll(long nowNanos) {
        if (nowNanos < nextDeadlineNanos) {
            return nextDeadlineNanos;
        }
        nextDeadlineNanos = Loop.NO_DEADLINE;
        deadlineNanosByAccount.forEach((accountId, deadlineNanos) -> {
            if (deadlineNanos <= nowNanos) {
                cancelAll(accountId);
            } else {
                nextDeadlineNanos = Math.min(nextDeadlineNanos, deadlineNanos);
            }
        });
        deadlineNanosByAccount.values().removeIf(deadlineNanos -> deadlineNanos <= nowNanos);
        return nextDeadlineNanos;
    }

    private void startGraceTimer(int accountId, int timeoutMillis) {
        startTimer(accountId, Math.max(timeoutMillis, RESUBSCRIBE_GRACE_MILLIS));
    }

    private void startTimer(int accountId, int timeoutMillis) {
        for (Subscription subscription : openSubscriptions) {
            if (subscription.getDisconnectTimeoutMillisByAccount().containsKey(accountId)) {
                return;
            }
        }
        long deadlineNanos = shard.getLoopContext().getTimeSource().getMonotonicNanos()
                + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
        deadlineNanosByAccount.put(accountId, deadlineNanos);
        nextDeadlineNanos = Math.min(nextDeadlineNanos, deadlineNanos);
    }

    private void cancelAll(int accountId) {
        int length = commands.writeMassCancel(accountId, MassCancels.UNSOLICITED, Protocol.ALL_INSTRUMENTS);
        intake.submitOwnCommand(commands.getBuffer(), length);
        proposeTimeout(accountId, 0);
        shard.getNodeContext()
                .getCounters()
                .getCounter("feed_disconnect_cancels")
                .increment();
    }

    private void proposeTimeout(int accountId, int timeoutMillis) {
        shard.propose(commands.getBuffer(), 0, commands.writeDisconnectTimeout(accountId, timeoutMillis));
    }
}
