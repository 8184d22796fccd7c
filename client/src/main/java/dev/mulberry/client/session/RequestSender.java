package dev.mulberry.client.session;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.session.PendingRequest.CopyState;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Writes the copies of pending requests to the active link: at once, when their stream starts, or after a delay. */
final class RequestSender {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Requests whose shard's stream has no known start yet. After a reconnection their reports would be skipped. */
    private final List<PendingRequest> heldRequests = new ArrayList<>();

    private final List<PendingRequest> retriedRequests = new ArrayList<>();
    private final OverloadRetries overloadRetries = new OverloadRetries();
    private final Cursors cursors;
    private final RequestEncoder encoder;
    private final MassCancelSender massCancels;
    private final ReferenceClock referenceClock;
    private final LongSupplier nanoClock;
    private final Runnable onRequestDelayed;
    private PostingSites postingSites = new PostingSites();
    private long nextRetryNanos = Long.MAX_VALUE;
    private int site;
    private boolean subscribed;

    RequestSender(
            Cursors cursors,
            RequestEncoder encoder,
            MassCancelSender massCancels,
            ReferenceClock referenceClock,
            LongSupplier nanoClock,
            Runnable onRequestDelayed) {
        this.onRequestDelayed = onRequestDelayed;
        this.cursors = cursors;
        this.encoder = encoder;
        this.massCancels = massCancels;
        this.referenceClock = referenceClock;
        this.nanoClock = nanoClock;
    }

    void setPostingSites(PostingSites postingSites) {
        this.postingSites = postingSites;
    }

    /**
     * Sends {@code requests}, which are in id order, on a new connection. Repeated mass cancels go first: a site that
     * lacks one must apply it before the session's new postings, which it would otherwise end.
     */
    void onConnected(FrameWriter writer, int newSite, boolean subscribedToReports, List<PendingRequest> requests) {
        site = newSite;
        subscribed = subscribedToReports;
        heldRequests.clear();
        retriedRequests.clear();
        overloadRetries.clear();
        if (requests.stream().anyMatch(pending -> !pending.request.isCancel())) {
            // Such a request must not run if a copy of a later mass cancel has overtaken it.
            massCancels.writeEarlyNames(
                    requests.stream()
                            .filter(pending -> pending.mayHaveRun && pending.request instanceof MassCancel)
                            .toList(),
                    writer);
        }
        requests.stream().filter(RequestSender::isRepeatedMassCancel).forEach(repeat -> sendRequest(repeat, writer));
        requests.stream()
                .filter(pending -> !isRepeatedMassCancel(pending))
                .forEach(other -> sendRequest(other, writer));
    }

    /** Sends or holds {@code pending}. Without a {@code writer} it stays unsent until the next connection. */
    void sendRequest(PendingRequest pending, @Nullable FrameWriter writer) {
        if (writer == null || (pending.expiresAtVenue && pending.isExpired(nanoClock.getAsLong()))) {
            return;
        }
        Instrument instrument = pending.request.instrument();
        if (subscribed && instrument != null && !cursors.isStarted(instrument.shard())) {
            onRequestDelayed.run();
            heldRequests.add(pending);
        } else {
            writeCopy(pending, writer);
        }
    }

    void scheduleRetry(PendingRequest pending) {
        pending.copyState = CopyState.UNSENT;
        onRequestDelayed.run();
        retriedRequests.add(pending);
    }

    /** Like {@link #scheduleRetry}, but at the rate at which the site accepts such requests. */
    void scheduleOverloadRetry(PendingRequest pending) {
        onRequestDelayed.run();
        overloadRetries.addRequest(pending);
    }

    void sendHeldRequests(@Nullable FrameWriter writer) {
        if (!heldRequests.isEmpty()) {
            sendAndClear(heldRequests, writer);
        }
    }

    /** Returns whether {@link #poll} has nothing to do until a request is delayed. */
    boolean isIdle() {
        return nextRetryNanos == Long.MAX_VALUE && !hasDelayedRequests();
    }

    /** Sends the retries that are due, and returns the next deadline. */
    long poll(@Nullable FrameWriter writer, long nowNanos) {
        if (nowNanos >= nextRetryNanos) {
            sendAndClear(retriedRequests, writer);
            overloadRetries.takeNextRound().forEach(pending -> sendRequest(pending, writer));
            sendHeldCancels(writer);
            nextRetryNanos = Long.MAX_VALUE;
        }
        nextRetryNanos = hasDelayedRequests() ? Math.min(nextRetryNanos, nowNanos + RETRY_DELAY_NANOS) : Long.MAX_VALUE;
        return nextRetryNanos;
    }

    private boolean hasDelayedRequests() {
        return !retriedRequests.isEmpty() || !heldRequests.isEmpty() || !overloadRetries.isEmpty();
    }

    private void sendAndClear(List<PendingRequest> requests, @Nullable FrameWriter writer) {
        List<PendingRequest> waiting = List.copyOf(requests);
        requests.clear();
        for (PendingRequest pending : waiting) {
            if (pending.copyState == CopyState.UNSENT) {
                sendRequest(pending, writer);
            }
        }
    }

    /** No stream starts at a node without a leader. Such a node sends the session of a waiting cancel elsewhere. */
    void sendHeldCancels(@Nullable FrameWriter writer) {
        for (PendingRequest pending : heldRequests) {
            if (writer != null && pending.request.isCancel() && pending.copyState == CopyState.UNSENT) {
                writeCopy(pending, writer);
            }
        }
    }

    private void writeCopy(PendingRequest pending, FrameWriter writer) {
        if (pending.request instanceof Post) {
            postingSites.recordPosting(pending.getId(), site);
        }
        if (pending.request instanceof MassCancel) {
            massCancels.writeCopy(pending, heldRequests, writer);
        } else {
            long expiryTimestamp = pending.expiresAtVenue
                    ? referenceClock.getTimestampAt(pending.deadlineNanos)
                    : Protocol.NO_TIMESTAMP;
            encoder.encodeRequest(pending, expiryTimestamp, cursors, writer);
        }
        pending.copyState = CopyState.IN_FLIGHT;
    }

    private static boolean isRepeatedMassCancel(PendingRequest pending) {
        return pending.isRepeatOfAcceptedCancel() && pending.request instanceof MassCancel;
    }
}
