package dev.mulberry.simulator.runtime;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.Connector;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.client.session.Query;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionCodecs;
import dev.mulberry.client.session.SessionCore;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.client.session.UnsentIds;
import dev.mulberry.node.runtime.NodeId;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/** The client library's event loop: it connects a production session to simulated nodes, and polls it. */
public final class SessionDriver {
    private final Cluster cluster;
    private final Scheduler scheduler;
    private final SessionCore session;
    private final UnsentIds unsentIds = new UnsentIds();
    private long nextPollNanos = Long.MAX_VALUE;
    private boolean isReading = true;

    public SessionDriver(Cluster cluster, int site, String account, SessionListener listener) {
        this(cluster, site, account, listener, ResumeToken.PRESENT);
    }

    public SessionDriver(Cluster cluster, int site, String account, SessionListener listener, ResumeToken token) {
        this(cluster, site, SessionOptions.of(account, Cluster.SECRET).withResumeToken(token), listener);
    }

    public SessionDriver(Cluster cluster, int site, SessionOptions clientOptions, SessionListener listener) {
        this.cluster = cluster;
        scheduler = cluster.getScheduler();
        SessionOptions options = clientOptions.withConnectTimeout(Duration.ofHours(1));
        if (cluster.getSettings().nodeSettings().fastFailureDetection()) {
            options = options.withFailoverTimeout(Duration.ofMillis(80));
        }
        session = new SessionCore(
                new SiteConnector(cluster.getNodes(site)),
                options,
                listener,
                new SessionCodecs(),
                scheduler::getNowNanos,
                scheduler.getRandom());
        session.setUnsentIds(unsentIds);
        requestPoll();
    }

    /** Sends {@code request} as if {@code nextRequestId} had generated its id. */
    public void sendNewRequest(Request request) {
        unsentIds.addId(request.requestId());
        sendRequest(request);
    }

    public void sendRequest(Request request) {
        session.sendRequest(request);
        requestPoll();
    }

    /** Sends {@code request} as {@code Session.resend} does. */
    public void resendRequest(Request request) {
        session.resendRequest(request);
        requestPoll();
    }

    /** Sends {@code request} as {@code Session.sendWithAge} does. {@code age} must be positive. */
    public void sendWithAge(Request request, Duration age) {
        session.sendRequest(request, age.toNanos());
        requestPoll();
    }

    public void repeatMassCancel(MassCancel massCancel) {
        session.repeatMassCancel(massCancel, /* ageNanos= */ 0);
        requestPoll();
    }

    public long getSenderId() {
        return session.getSenderId();
    }

    /** Returns the tag of the requests of {@link #sendNewRequest}. */
    public int getSenderTag() {
        return session.getSenderTag();
    }

    /** Returns whether the session takes the current report with {@code requestId} for another process's. */
    public boolean isAwaitingStart(long requestId) {
        return session.isAwaitingStart(requestId);
    }

    public <T> CompletableFuture<T> sendQuery(Query<T> query) {
        session.sendQuery(query);
        requestPoll();
        return query.getResult();
    }

    /** Passes a successful answer to {@code check} in a step of its own, because a future would swallow a violation. */
    public <T> CompletableFuture<T> sendQuery(Query<T> query, Consumer<T> check) {
        return sendQuery(query).thenApply(answer -> {
            scheduler.schedule(Duration.ZERO, () -> check.accept(answer));
            return answer;
        });
    }

    public void moveToSite(int site, MovePolicy policy) {
        session.moveToSite(new SiteConnector(cluster.getNodes(site)), policy);
        requestPoll();
    }

    /** Stops reading from the sockets, so that the gateway's output backs up. */
    public Fault stopReading() {
        isReading = false;
        return () -> isReading = true;
    }

    public ResumeToken getResumeToken() {
        return session.getResumeToken();
    }

    public void close() {
        session.close();
    }

    public boolean isClosed() {
        return session.isClosed();
    }

    private void requestPoll() {
        schedulePoll(scheduler.getNowNanos());
    }

    private void schedulePoll(long timeNanos) {
        if (timeNanos < nextPollNanos) {
            nextPollNanos = timeNanos;
            scheduler.scheduleAt(timeNanos, this::pollIfDue);
        }
    }

    private void pollIfDue() {
        if (nextPollNanos <= scheduler.getNowNanos() && !session.isClosed()) {
            nextPollNanos = Long.MAX_VALUE;
            schedulePoll(Math.max(session.poll(), scheduler.getNowNanos() + Network.SITE_LATENCY_NANOS));
        }
    }

    private final class SiteConnector implements Connector {
        private final List<SimulatedNode> nodes;

        SiteConnector(List<SimulatedNode> nodes) {
            this.nodes = nodes;
        }

        @Override
        public int getNodeCount() {
            return nodes.size();
        }

        /** Rotates as the client library does, so that a few sessions reach every node. */
        @Override
        public int chooseHomeIndex(RandomGenerator random) {
            return cluster.takeSessionNumber() % nodes.size();
        }

        @Override
        public Connection openConnection(int nodeIndex, Listener listener) {
            return new ClientLink(scheduler, nodes.get(nodeIndex), new PollingListener(listener), () -> isReading);
        }

        /** A simulated node advertises each other site by its name. */
        @Override
        public Connector withAddresses(List<InetSocketAddress> addresses) {
            cluster.getRecorder().recordOccurrence("client.cancel_relay", addresses);
            return new SiteConnector(
                    cluster.getNodes(NodeId.parseSiteName(addresses.getFirst().getHostString())));
        }
    }

    /** Follows each event of a connection with a poll. */
    private final class PollingListener implements Connector.Listener {
        private final Connector.Listener delegate;

        PollingListener(Connector.Listener delegate) {
            this.delegate = delegate;
        }

        @Override
        public void onConnected() {
            delegate.onConnected();
            requestPoll();
        }

        @Override
        public void onBytes(DirectBuffer buffer, int offset, int length) {
            delegate.onBytes(buffer, offset, length);
            requestPoll();
        }

        @Override
        public void onClosed(MulberryException cause) {
            delegate.onClosed(cause);
            requestPoll();
        }
    }
}
