package dev.mulberry.testbed.load;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.LeaderRoute;
import dev.mulberry.client.session.Prefetcher;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.server.os.Posix;
import dev.mulberry.server.os.PreferredCpu;
import dev.mulberry.server.trace.LoopTracer;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Response;
import dev.mulberry.testbed.record.ResponseLog;
import dev.mulberry.testbed.venue.ClientRequests;
import dev.mulberry.testbed.venue.RunClock;
import dev.mulberry.testbed.venue.VenueMapping;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends and records for the sessions of one client event loop. It is filled by one thread before the set-up, and runs
 * on the event loop from then on. A late tick delays a request but never its intended time, so the delay is measured.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A timer's only result is that requests are sent.
final class LoadLoop {
    /**
     * Lets the loop read answers during a backlog, yet is large enough for each session's requests to share a write.
     */
    private static final int MAX_REQUESTS_PER_POLL = 16_384;

    /**
     * Requests are looked up this many at a time, so that the cache misses on their rows, instruments and sessions
     * overlap.
     */
    private static final int PREPARED_COUNT = 32;

    private static final long SET_UP_RETRY_MILLIS = 50;

    private final RequestTable requests;
    private final VenueMapping mapping;
    private final boolean generatesIds;
    /** The values are indexed by shard, or hold the one session for all shards. */
    private final Int2ObjectHashMap<Session[]> sessionsByKey = new Int2ObjectHashMap<>();

    private final LoopLog log = new LoopLog();
    private final LoopTracer tracer = new LoopTracer(0);
    private final Response reusedResponse = new Response();
    private final Set<String> sessionFailures = ConcurrentHashMap.newKeySet();
    private final Instrument[] preparedInstruments = new Instrument[PREPARED_COUNT];
    private final Session[] preparedSessions = new Session[PREPARED_COUNT];
    private final long[] preparedTimesNanos = new long[PREPARED_COUNT];
    private int sentCount;
    private int preparedEnd;
    private volatile boolean timed;
    private volatile boolean stopped;

    LoadLoop(RequestTable requests, VenueMapping mapping, LoadProgress progress, boolean generatesIds) {
        this.requests = requests;
        this.mapping = mapping;
        this.generatesIds = generatesIds;
        progress.addLog(log);
    }

    void addSession(int connectionKey, Session session, @Nullable LeaderRoute route) {
        Session[] sessions = sessionsByKey.computeIfAbsent(
                connectionKey, _ -> new Session[route == null ? 1 : Protocol.MAX_SHARD_COUNT]);
        Arrays.setAll(sessions, shard -> route == null || route.hasShard(shard) ? session : sessions[shard]);
    }

    LoopLog getLog() {
        return log;
    }

    ResponseLog getResponseLog() {
        return log.getResponses();
    }

    LoopTracer getTracer() {
        return tracer;
    }

    Response getReusedResponse() {
        return reusedResponse;
    }

    int getUnsentCount() {
        return log.getUnsentCount();
    }

    /** Sends this loop's requests below {@code endIndex} without pacing. */
    CompletableFuture<?> sendSetUp(int endIndex) {
        if (getUnsentCount() == 0) {
            return CompletableFuture.completedFuture(true);
        }
        return CompletableFuture.runAsync(
                () -> {
                    while (sentCount < log.getRequestCount() && log.getRequestIndex(sentCount) < endIndex) {
                        sendRequest(prepareNextRequest(), 0);
                    }
                },
                getEventLoop());
    }

    void dedicateCpu(int cpu, List<Integer> fallbackCpus) {
        if (getUnsentCount() > 0) {
            getEventLoop().execute(() -> PreferredCpu.assignToCurrentThread(cpu, fallbackCpus));
        }
    }

    void startLoad(RunClock clock, Duration pollInterval) {
        log.getResponses().setOpenNanos(clock.openNanos());
        timed = true;
        if (getUnsentCount() > 0) {
            getEventLoop().execute(Posix::requestPreciseTimers);
            getFirstSession().startPolling(pollInterval, () -> sendDueRequests(clock, pollInterval.toNanos()));
        }
    }

    /** Ignores the rejections that the client library makes up for open requests when it is closed. */
    void stopRecording() {
        stopped = true;
    }

    void recordSessionFailure(String description) {
        sessionFailures.add(description);
    }

    Set<String> getSessionFailures() {
        return sessionFailures;
    }

    void recordResponse(Response response) {
        if (!stopped) {
            log.recordResponse(response);
        }
    }

    /** Records the rejection of {@code request}, unless the set-up will send it again. */
    void recordRejection(Response response, Request request) {
        Instrument instrument = request.instrument();
        if (!timed && !stopped && instrument != null && Protocol.isTransient(response.reason)) {
            Session session = getSession(Connection.getKey(response.account, response.site), instrument);
            getEventLoop().schedule(() -> session.send(request), SET_UP_RETRY_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            recordResponse(response);
        }
    }

    /** Returns false once no request is left. */
    private boolean sendDueRequests(RunClock clock, long intervalNanos) {
        long nowNanos = clock.getElapsedNanos();
        tracer.recordPoll(intervalNanos, clock.openNanos() + nowNanos);
        for (int count = 0; count < MAX_REQUESTS_PER_POLL; count++) {
            if (sentCount == log.getRequestCount() || stopped) {
                return false;
            }
            int slot = prepareNextRequest();
            long lagNanos = nowNanos - preparedTimesNanos[slot];
            if (lagNanos < 0) {
                break;
            }
            sendRequest(slot, lagNanos);
        }
        return true;
    }

    /** Returns the slot of the next unsent request. */
    private int prepareNextRequest() {
        if (sentCount == preparedEnd) {
            int count = Math.min(PREPARED_COUNT, log.getRequestCount() - sentCount);
            for (int slot = 0; slot < count; slot++) {
                preparedTimesNanos[slot] = requests.getTimeNanos(log.getRequestIndex(sentCount + slot));
            }
            for (int slot = 0; slot < count; slot++) {
                int index = log.getRequestIndex(sentCount + slot);
                preparedInstruments[slot] = getInstrument(index);
                preparedSessions[slot] = getSession(Connection.getKey(requests, index), preparedInstruments[slot]);
                Prefetcher.loadObject(preparedSessions[slot]);
            }
            preparedEnd += count;
        }
        return sentCount % PREPARED_COUNT;
    }

    private void sendRequest(int slot, long lagNanos) {
        int index = log.getRequestIndex(sentCount);
        Session session = preparedSessions[slot];
        Request request = generatesIds
                ? ClientRequests.createRequest(
                        requests,
                        index,
                        preparedInstruments[slot],
                        session.nextRequestId(),
                        log.getTargetWireId(sentCount))
                : ClientRequests.createRequest(
                        requests, index, preparedInstruments[slot], mapping.getRequestIdOffset());
        log.recordSend(sentCount++, request.requestId(), lagNanos);
        session.send(mapping.hasClientOrderIds() ? ClientRequests.addClientOrderId(request) : request);
    }

    private Instrument getInstrument(int requestIndex) {
        return mapping.getInstruments().get(requests.getInstrument(requestIndex));
    }

    private Session getSession(int connectionKey, Instrument instrument) {
        Session[] sessions = sessionsByKey.get(connectionKey);
        return sessions[sessions.length == 1 ? 0 : instrument.shard()];
    }

    private Session getFirstSession() {
        int index = log.getRequestIndex(0);
        return getSession(Connection.getKey(requests, index), getInstrument(index));
    }

    private ScheduledExecutorService getEventLoop() {
        return getFirstSession().getExecutor();
    }
}
