package dev.mulberry.node.control;

import dev.mulberry.node.runtime.Loop;
import java.time.Duration;

/**
 * A node's permission to let the shards that it leads trade. Halts reach a shard only through its site's control
 * leader, so the lease lasts {@link #DURATION} from the last announcement whose changes the node has published.
 * {@link LeaseExchange} renews it, and the shard loops read it. See journal/decisions/control-lease.md.
 */
public final class ControlLease {
    /** Far longer than an election, and shorter than the timeout of an operator command. */
    public static final Duration DURATION = Duration.ofSeconds(10);

    private volatile long expiryNanos = Loop.NO_DEADLINE;

    /**
     * The first call grants one lease without an announcement, so that an ordinary restart halts nothing. The node's
     * shards still log nothing until it has reference data.
     */
    void startOnce(long nowNanos) {
        if (expiryNanos == Loop.NO_DEADLINE) {
            expiryNanos = nowNanos + DURATION.toNanos();
        }
    }

    void extendTo(long newExpiryNanos) {
        expiryNanos = Math.max(expiryNanos, newExpiryNanos);
    }

    boolean isExpired(long nowNanos) {
        return nowNanos >= expiryNanos;
    }

    /** Returns the sentence for operators about an expired lease, without its subject. */
    static String describeExpiry() {
        return "has been without its site's control leader for over " + DURATION.toSeconds()
                + " s. Halts cannot reach it, so the shards that it leads have halted themselves, and resume when the"
                + " leader is back. Start or reconnect a majority of the control group's voters. To keep the site"
                + " halted, give the halt at another site with --site, or repeat it when the leader is back.";
    }
}
