package dev.mulberry.audit.recorder;

import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.Disconnected;
import dev.mulberry.audit.record.Observation.Rejected;
import dev.mulberry.audit.record.Observation.Sent;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.server.config.ClusterConfiguration;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeatedly gives a dealer one more session, with cancel-on-disconnect, which posts, stays for twice its timeout, and
 * closes. Only the final sweep can buy these postings, so one that is not cancelled shows as a fill.
 */
final class DisconnectCycle {
    private static final Logger LOG = LoggerFactory.getLogger(DisconnectCycle.class);
    private static final Duration DISCONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final int POSTING_COUNT = 16;

    /** The session must notice a hung node before the shard's leader does. */
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);

    private final MulberryClient client;
    private final ClusterConfiguration cluster;
    private final List<Instrument> instruments;
    private final RandomGenerator random;
    private final Map<Integer, List<SessionLog>> logsByShard = new HashMap<>();

    DisconnectCycle(
            MulberryClient client, ClusterConfiguration cluster, List<Instrument> instruments, RandomGenerator random) {
        this.client = client;
        this.cluster = cluster;
        this.instruments = instruments;
        this.random = random;
    }

    /** Returns the logs of the sessions by shard. */
    Map<Integer, List<SessionLog>> runCycles(List<SessionOptions> dealers, Duration duration)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        for (int index = 0; System.nanoTime() - deadlineNanos < 0; index++) {
            try {
                runSession(dealers.get(index % dealers.size()), random.nextInt(Protocol.MAX_SITE_COUNT));
            } catch (CompletionException e) {
                LOG.info("A logon with cancel-on-disconnect failed: {}", e.getMessage());
                Thread.sleep(HEARTBEAT_INTERVAL);
            }
        }
        return logsByShard;
    }

    private void runSession(SessionOptions dealer, int site) throws InterruptedException {
        SessionOptions options = dealer.withCancelOnDisconnect(DISCONNECT_TIMEOUT)
                .withConnectTimeout(DISCONNECT_TIMEOUT)
                .withHeartbeatInterval(HEARTBEAT_INTERVAL);
        Listener listener = new Listener();
        try (Session session = client.connect(cluster.getClientAddresses(site), options, listener)
                .join()) {
            for (int index = 0; index < POSTING_COUNT; index++) {
                Instrument instrument = instruments.get(random.nextInt(instruments.size()));
                Post post = Post.offer(session.nextRequestId(), instrument, RequestGenerator.SWEEP_PRICE, 90);
                List<Observation> observations =
                        new CopyOnWriteArrayList<>(List.of(new Sent(Observation.readWallNanos(), site, post)));
                listener.observationsByPost.put(post, observations);
                logsByShard
                        .computeIfAbsent(instrument.shard(), _ -> new ArrayList<>())
                        .add(new SessionLog(session.getLogon().accountId(), /* subscribed= */ false, observations));
                session.send(post);
            }
            Thread.sleep(DISCONNECT_TIMEOUT.multipliedBy(2));
            listener.recordDisconnect();
        }
        listener.observationsByPost.values().forEach(observations -> observations.add(listener.firstDisconnect.join()));
    }

    private static final class Listener implements SessionListener {
        final Map<Request, List<Observation>> observationsByPost = new ConcurrentHashMap<>();
        final CompletableFuture<Disconnected> firstDisconnect = new CompletableFuture<>();
        private int logonCount;

        void recordDisconnect() {
            firstDisconnect.complete(new Disconnected(Observation.readWallNanos()));
        }

        @Override
        public void onConnected(LogonDetails logon) {
            if (++logonCount > 1) {
                recordDisconnect();
            }
        }

        @Override
        public void onDisconnected(MulberryException cause) {
            recordDisconnect();
        }

        @Override
        public void onRejected(Request request, Reason reason, String detail) {
            Objects.requireNonNull(observationsByPost.get(request))
                    .add(new Rejected(Observation.readWallNanos(), request.requestId(), reason));
        }
    }
}
