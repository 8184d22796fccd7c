package dev.mulberry.client;

import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.Connector;
import dev.mulberry.client.session.SessionCore;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link SessionCore} on its event loop, and hands it the calls of other threads in order. Calls that accumulate
 * while the loop is busy share one write. A listener's own calls are queued too, so the core is never re-entered.
 */
final class SessionDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionDriver.class);

    /** Reached only if a listener blocks the event loop or callers outrun it for a long time. */
    private static final int MAX_QUEUED_CALLS = 1 << 20;

    private final SessionLoop loop;
    private final SessionCore core;
    private final Runnable drainTask = this::drainCalls;
    private final Object lock = new Object();

    /** Holds a {@link Request} to send or a {@link Runnable} to run; wrapping each request would double the garbage. */
    private Queue<Object> queuedCalls = new ArrayDeque<>();

    private Queue<Object> drainingCalls = new ArrayDeque<>();
    private long deadlineNanos;
    private boolean closed;

    SessionDriver(
            SessionLoop loop, List<InetSocketAddress> addresses, SessionOptions options, SessionListener listener) {
        this.loop = loop;
        this.core = new SessionCore(
                createConnector(addresses), options, listener, System::nanoTime, new SplittableRandom());
    }

    /** Returns the core, which only the event loop may call. */
    SessionCore getCore() {
        return core;
    }

    boolean isInEventLoop() {
        return loop.getEventLoop().inEventLoop();
    }

    ScheduledExecutorService getExecutor() {
        return loop.getEventLoop();
    }

    Connector createConnector(List<InetSocketAddress> addresses) {
        return loop.createConnector(addresses, this::pollCore);
    }

    void enqueueRequest(Request request) {
        enqueueCall(request);
    }

    void enqueueTask(Runnable task) {
        enqueueCall(task);
    }

    void pollCore() {
        try {
            deadlineNanos = core.poll();
        } catch (RuntimeException e) {
            LOGGER.error("A session callback failed", e);
            deadlineNanos = System.nanoTime();
        }
        closed = core.isClosed();
    }

    /** Runs the session's timers if they are due. Returns false once the session is closed. */
    boolean pollIfDue(long nowNanos) {
        if (nowNanos >= deadlineNanos) {
            pollCore();
        }
        return !closed;
    }

    /** Runs the calls already queued, and then closes the session. */
    void closeCore() {
        drainCalls();
        core.close();
    }

    private void enqueueCall(Object call) {
        if (loop.getEventLoop().isShuttingDown()) {
            throw new RejectedExecutionException("the MulberryClient is closed");
        }
        boolean wasEmpty;
        synchronized (lock) {
            if (queuedCalls.size() >= MAX_QUEUED_CALLS) {
                throw new RejectedExecutionException(
                        "the session's event loop is " + MAX_QUEUED_CALLS + " calls behind");
            }
            wasEmpty = queuedCalls.isEmpty();
            queuedCalls.add(call);
        }
        if (wasEmpty) {
            loop.getEventLoop().execute(drainTask);
        }
    }

    private void drainCalls() {
        Queue<Object> calls;
        synchronized (lock) {
            calls = queuedCalls;
            queuedCalls = drainingCalls;
        }
        drainingCalls = calls;
        for (Object call = calls.poll(); call != null; call = calls.poll()) {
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
        pollCore();
    }
}
