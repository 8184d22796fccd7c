package dev.mulberry.node.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** What one account's sessions on a gateway loop have in common. */
final class AccountState {
    /** An account that has been idle may send this much of its rate at once. */
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final List<Session> subscribers = new ArrayList<>(1);
    /** When the requests admitted so far would have ended, had they been sent at exactly the limit. */
    private long scheduledNanos;

    /** Returns the mutable list of sessions that receive this account's reports. */
    List<Session> getSubscribers() {
        return subscribers;
    }

    /** Returns the cancel-on-disconnect timeout of the newest session that has one, or 0. */
    int getDisconnectTimeoutMillis() {
        for (Session session : subscribers.reversed()) {
            if (session.getDisconnectTimeoutMillis() > 0) {
                return session.getDisconnectTimeoutMillis();
            }
        }
        return 0;
    }

    boolean tryAcquirePermit(int maxRequestsPerSecond, long nowNanos) {
        long endNanos = Math.max(scheduledNanos, nowNanos) + TimeUnit.SECONDS.toNanos(1) / maxRequestsPerSecond;
        if (endNanos > nowNanos + BURST_NANOS) {
            return false;
        }
        scheduledNanos = endNanos;
        return true;
    }
}
