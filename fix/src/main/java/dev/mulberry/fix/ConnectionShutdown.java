package dev.mulberry.fix;

import dev.mulberry.fix.loop.StepQueue;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Delays the end of one connection until its input has been processed and the venue has acknowledged its requests. The
 * venue session ends with the connection, so a cancel that is still on its way would wait for the next logon.
 */
final class ConnectionShutdown {
    /** Below the 2 s for which common engines await the answer to a Logout. */
    private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofMillis(1_500);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /** A cancel can wait 2 s for earlier lookups, and then for its acknowledgement. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private final GatewayContext context;
    private final StepQueue inputSteps;
    private final BooleanSupplier areRequestsAcknowledged;
    private final AtomicBoolean inputEnded = new AtomicBoolean();
    private final CompletableFuture<Boolean> disconnected = new CompletableFuture<>();

    ConnectionShutdown(GatewayContext context, StepQueue inputSteps, BooleanSupplier areRequestsAcknowledged) {
        this.context = context;
        this.inputSteps = inputSteps;
        this.areRequestsAcknowledged = areRequestsAcknowledged;
    }

    /**
     * Runs {@code finalInputStep} after the input so far, and then {@code closeAction}. Returns false if the input had
     * ended before. Thread-safe.
     */
    boolean endInput(Runnable finalInputStep, Runnable closeAction) {
        if (inputEnded.getAndSet(true) || isDisconnected()) {
            return false;
        }
        inputSteps.addStep(() -> {
            finalInputStep.run();
            runAfterAcknowledgements(closeAction);
        });
        Future<?> timeout = scheduleStep(closeAction, CLOSE_TIMEOUT);
        var _ = disconnected.thenRun(() -> timeout.cancel(false));
        return true;
    }

    boolean hasInputEnded() {
        return inputEnded.get();
    }

    /** Returns a future that is incomplete only while the connection is closing. */
    CompletableFuture<?> awaitPendingClose() {
        return hasInputEnded() ? disconnected : CompletableFuture.allOf();
    }

    /** Returns false if that had been recorded before. */
    boolean recordDisconnect() {
        return disconnected.complete(true);
    }

    boolean isDisconnected() {
        return disconnected.isDone();
    }

    void runAfterAcknowledgements(Runnable action) {
        runWhen(areRequestsAcknowledged, action);
    }

    /** Runs {@code action} once {@code condition} holds, or after the timeout. */
    void runWhen(BooleanSupplier condition, Runnable action) {
        pollCondition(ACKNOWLEDGEMENT_TIMEOUT, condition, action);
    }

    private void pollCondition(Duration remainingTime, BooleanSupplier condition, Runnable action) {
        if (isDisconnected()) {
            return;
        }
        if (!remainingTime.isPositive() || condition.getAsBoolean()) {
            action.run();
        } else {
            var _ = scheduleStep(
                    () -> pollCondition(remainingTime.minus(POLL_INTERVAL), condition, action), POLL_INTERVAL);
        }
    }

    private Future<?> scheduleStep(Runnable action, Duration delay) {
        return context.eventLoop()
                .schedule(() -> context.commit().runStep(action), delay.toNanos(), TimeUnit.NANOSECONDS);
    }
}
