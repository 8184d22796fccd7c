package dev.mulberry.client;

import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.Connector;
import dev.mulberry.client.session.Prefetcher;
import dev.mulberry.client.session.SessionCore;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link SessionCore} on its event loop. */
final class SessionDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionDriver.class);

    /** Processes that start at the same time must not draw the same sender id. */
    private static final SecureRandom SEED_SOURCE = new SecureRandom();

    private final SessionLoop loop;
    private final SessionCore core;
    private final @Nullable Object[] prefetchedObjects;
    private final SessionListener applicationListener;
    private int timerIndex = SessionTimers.NO_INDEX;
    private boolean calledSincePoll;

    SessionDriver(
            SessionLoop loop,
            List<InetSocketAddress> addresses,
            SessionOptions options,
            RequestTracker tracker,
            SessionListener applicationListener) {
        this.applicationListener = applicationListener;
        this.loop = loop;
        this.core = new SessionCore(
                createConnector(addresses),
                options,
                tracker,
                loop.getCodecs(),
                System::nanoTime,
                new SplittableRandom(SEED_SOURCE.nextLong()));
        this.prefetchedObjects = core.getPrefetchedObjects();
    }

    /** Returns the core, which only the event loop may call. */
    SessionCore getCore() {
        return core;
    }

    SessionLoop getLoop() {
        return loop;
    }

    boolean isInEventLoop() {
        return loop.getEventLoop().inEventLoop();
    }

    ScheduledExecutorService getExecutor() {
        return loop.getEventLoop();
    }

    Connector createConnector(List<InetSocketAddress> addresses) {
        return loop.createConnector(addresses, this);
    }

    void enqueueRequest(Request request) {
        loop.getCalls().enqueueCall(this, request);
    }

    void enqueueTask(Runnable task) {
        loop.getCalls().enqueueCall(this, task);
    }

    /** Thread-safe. */
    void closeSession() {
        if (!getExecutor().isShutdown()) {
            enqueueTask(core::logOut);
        }
    }

    void setTimerIndex(int timerIndex) {
        this.timerIndex = timerIndex;
    }

    /** Sends a {@link Request} or runs a {@link Runnable}. */
    void runCall(Object call) {
        if (!calledSincePoll) {
            Prefetcher.loadObjects(prefetchedObjects);
        }
        calledSincePoll = true;
        try {
            if (call instanceof Request request) {
                core.sendRequest(request);
            } else {
                ((Runnable) call).run();
            }
        } catch (RuntimeException e) {
            LOGGER.error("The session call {} failed", call, e);
        }
    }

    void prefetchForInput() {
        Prefetcher.loadObject(applicationListener);
        Prefetcher.loadInputObjects(prefetchedObjects);
    }

    void pollIfCalled() {
        if (calledSincePoll) {
            pollCore();
        }
    }

    void pollCore() {
        calledSincePoll = false;
        long deadlineNanos;
        try {
            deadlineNanos = core.poll();
        } catch (RuntimeException e) {
            LOGGER.error("A session callback failed", e);
            deadlineNanos = System.nanoTime();
        }
        if (timerIndex == SessionTimers.NO_INDEX) {
            return;
        }
        if (core.isFinished()) {
            loop.getTimers().removeSession(timerIndex);
        } else {
            loop.getTimers().setDeadline(timerIndex, deadlineNanos);
        }
    }
}
