package dev.mulberry.client.session;

import dev.mulberry.client.session.PendingRequest.CopyState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The requests that may have run, and whose latest copy was refused as {@code OVERLOADED}. After a reconnection these
 * can be all of a session's backlog, and a fixed retry interval would keep the site busy with refusing them. So they
 * are sent in rounds. A round without a refusal doubles the size of the next, and any other reduces it to what was
 * accepted.
 */
final class OverloadRetries {
    private static final int INITIAL_ROUND_SIZE = 16;

    /** How often a round with unanswered copies delays the next, so that a stalled shard cannot block the others. */
    private static final int MAX_WAIT_COUNT = 10;

    private final Queue<PendingRequest> waitingRequests = new ArrayDeque<>(0);
    private List<PendingRequest> round = List.of();
    private int roundSize = INITIAL_ROUND_SIZE;
    private int waitCount;

    boolean isEmpty() {
        return waitingRequests.isEmpty();
    }

    void addRequest(PendingRequest pending) {
        waitingRequests.add(pending);
    }

    void clear() {
        waitingRequests.clear();
        round = List.of();
    }

    /** Returns the requests to send now. Call once per retry interval. */
    List<PendingRequest> takeNextRound() {
        if (round.stream().anyMatch(PendingRequest::isInFlight) && ++waitCount < MAX_WAIT_COUNT) {
            return List.of();
        }
        waitCount = 0;
        int acceptedCount = (int) round.stream()
                .filter(pending -> pending.copyState == CopyState.REMOVED)
                .count();
        roundSize = acceptedCount == round.size() ? Math.max(roundSize, 2 * acceptedCount) : Math.max(1, acceptedCount);
        round = new ArrayList<>();
        while (round.size() < roundSize && !waitingRequests.isEmpty()) {
            PendingRequest pending = waitingRequests.remove();
            if (pending.copyState == CopyState.UNSENT) {
                round.add(pending);
            }
        }
        return round;
    }
}
