package dev.mulberry.client.session;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The immutable settings of one session. Start with {@link #of}; each {@code with} method returns a changed copy. */
public final class SessionOptions {
    private final String account;
    private final Supplier<String> secretSupplier;
    private Duration cancelOnDisconnect = Duration.ZERO;
    private boolean dropCopy;
    private @Nullable LeaderRoute leaderRoute;
    private ResumeToken resumeToken = ResumeToken.PRESENT;
    private boolean standbyConnection = true;
    private Duration heartbeatInterval = Duration.ofSeconds(5);
    private Duration failoverTimeout = Duration.ofMillis(260);
    private Duration connectTimeout = Duration.ofSeconds(30);
    private Duration requestTimeout = Duration.ofSeconds(30);
    private Duration cancelRelayDelay = Duration.ofSeconds(3);
    private int maxPendingRequests = 65_536;
    private int reportWindowBytes = ReportWindow.UNLIMITED;

    private SessionOptions(String account, Supplier<String> secretSupplier) {
        this.account = account;
        this.secretSupplier = secretSupplier;
    }

    public static SessionOptions of(String account, String secret) {
        return new SessionOptions(account, () -> secret);
    }

    /** Reads the secret at every logon, so that the session outlives a rotation. */
    public static SessionOptions of(String account, Supplier<String> secretSupplier) {
        return new SessionOptions(account, secretSupplier);
    }

    /** Has the site cancel everything of the account once it has had no session for {@code delay}. Default: never. */
    public SessionOptions withCancelOnDisconnect(Duration delay) {
        return copyWith(copy -> copy.cancelOnDisconnect = requireMillis("cancelOnDisconnect", delay));
    }

    /** Gives an operator the reports of every account. Any other account receives only its own in any case. */
    public SessionOptions withDropCopy() {
        return copyWith(copy -> copy.dropCopy = true);
    }

    /** Sets where the report stream starts. Default: {@link ResumeToken#PRESENT}. */
    public SessionOptions withResumeToken(ResumeToken token) {
        return copyWith(copy -> copy.resumeToken = token);
    }

    /**
     * Sets whether to keep an idle connection to a second node, which saves a TLS handshake in a failover. Default:
     * true.
     */
    public SessionOptions withStandbyConnection(boolean enabled) {
        return copyWith(copy -> copy.standbyConnection = enabled);
    }

    /**
     * Limits the session to the requests and reports of the shards of {@code route}, and connects it to their leader.
     * An account with a session for every route saves one network round trip per request. Off by default, because
     * connections multiply by the number of nodes and a route does not follow its leaders. Use it for a few accounts on
     * a slow network; see journal/decisions/direct-to-leader.md.
     */
    public SessionOptions withLeaderRoute(LeaderRoute route) {
        return copyWith(copy -> copy.leaderRoute = route);
    }

    /** Sets how often an idle connection is checked. Default: 5 s. */
    public SessionOptions withHeartbeatInterval(Duration interval) {
        return copyWith(copy -> copy.heartbeatInterval = requireMillis("heartbeatInterval", interval));
    }

    /**
     * Sets how long a node that owes an answer may be silent. The default, 260 ms, outlasts one TCP retransmission. The
     * session raises it by itself while nodes answer slowly.
     */
    public SessionOptions withFailoverTimeout(Duration timeout) {
        return copyWith(copy -> copy.failoverTimeout = requireMillis("failoverTimeout", timeout));
    }

    /** Sets how long the first logon may take. Later reconnections never give up. Default: 30 s. */
    public SessionOptions withConnectTimeout(Duration timeout) {
        return copyWith(copy -> copy.connectTimeout = requireMillis("connectTimeout", timeout));
    }

    /** Sets how long an unanswered query or request is retried. Cancels are retried without limit. Default: 30 s. */
    public SessionOptions withRequestTimeout(Duration timeout) {
        return copyWith(copy -> copy.requestTimeout = requireMillis("requestTimeout", timeout));
    }

    /** Sets how long a cancel may be unanswered before a copy goes to another site; zero for never. Default: 3 s. */
    public SessionOptions withCancelRelayDelay(Duration delay) {
        return copyWith(
                copy -> copy.cancelRelayDelay = delay.isZero() ? delay : requireMillis("cancelRelayDelay", delay));
    }

    /**
     * Sets the number of unanswered requests at which more are {@code OVERLOADED}; for cancels twice that, and at least
     * 131,072. Default: 65,536.
     */
    public SessionOptions withMaxPendingRequests(int count) {
        if (count < 1) {
            throw new IllegalArgumentException("maxPendingRequests must be positive: " + count);
        }
        return copyWith(copy -> copy.maxPendingRequests = count);
    }

    /**
     * Lets the node send at most {@code windowBytes} of reports ahead, which enables {@code Session.setReportsPaused}.
     * A listener that queues reports for another thread needs this to bound its queue. Default: only TCP slows the
     * stream.
     */
    public SessionOptions withReportWindow(int windowBytes) {
        if (windowBytes < 1) {
            throw new IllegalArgumentException("windowBytes must be positive: " + windowBytes);
        }
        return copyWith(copy -> copy.reportWindowBytes = windowBytes);
    }

    /** Returns the default options for this account and secret. */
    public SessionOptions withDefaults() {
        return new SessionOptions(account, secretSupplier);
    }

    public String getAccount() {
        return account;
    }

    String getSecret() {
        return secretSupplier.get();
    }

    Duration getCancelOnDisconnect() {
        return cancelOnDisconnect;
    }

    @Nullable
    LeaderRoute getLeaderRoute() {
        return leaderRoute;
    }

    boolean isDropCopy() {
        return dropCopy;
    }

    ResumeToken getResumeToken() {
        return resumeToken;
    }

    boolean hasStandbyConnection() {
        return standbyConnection;
    }

    Duration getHeartbeatInterval() {
        return heartbeatInterval;
    }

    Duration getFailoverTimeout() {
        return failoverTimeout;
    }

    Duration getConnectTimeout() {
        return connectTimeout;
    }

    Duration getRequestTimeout() {
        return requestTimeout;
    }

    Duration getCancelRelayDelay() {
        return cancelRelayDelay;
    }

    int getMaxPendingRequests() {
        return maxPendingRequests;
    }

    int getReportWindowBytes() {
        return reportWindowBytes;
    }

    private SessionOptions copyWith(Consumer<SessionOptions> change) {
        SessionOptions copy = new SessionOptions(account, secretSupplier);
        copy.cancelOnDisconnect = cancelOnDisconnect;
        copy.dropCopy = dropCopy;
        copy.leaderRoute = leaderRoute;
        copy.resumeToken = resumeToken;
        copy.standbyConnection = standbyConnection;
        copy.heartbeatInterval = heartbeatInterval;
        copy.failoverTimeout = failoverTimeout;
        copy.connectTimeout = connectTimeout;
        copy.requestTimeout = requestTimeout;
        copy.cancelRelayDelay = cancelRelayDelay;
        copy.maxPendingRequests = maxPendingRequests;
        copy.reportWindowBytes = reportWindowBytes;
        change.accept(copy);
        return copy;
    }

    private static Duration requireMillis(String name, Duration duration) {
        if (duration.toMillis() < 1 || duration.toMillis() > Integer.MAX_VALUE) {
            throw new IllegalArgumentException(name + " must be 1 to " + Integer.MAX_VALUE + " ms: " + duration);
        }
        return duration;
    }
}
