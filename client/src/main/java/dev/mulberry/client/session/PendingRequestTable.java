package dev.mulberry.client.session;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Request;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The pending requests of a session by id, and the limit on their number. */
final class PendingRequestTable {
    /** A low {@code maxPendingRequests} must not keep an application from cancelling all that it has placed. */
    private static final long MIN_CANCEL_LIMIT = 131_072;

    /** Lets a session that is at its limit of cancels still end all that it has. */
    private static final long MASS_CANCEL_RESERVE = 1024;

    private final SmallLongMap<PendingRequest> requestsById = new SmallLongMap<>();
    private final int maxPendingRequests;

    /** The repeats of accepted cancels, which do not count towards the limit. */
    private int repeatCount;

    PendingRequestTable(int maxPendingRequests) {
        this.maxPendingRequests = maxPendingRequests;
    }

    List<Object> listPrefetchedObjects() {
        return List.of(requestsById);
    }

    boolean isEmpty() {
        return requestsById.isEmpty();
    }

    int getUnansweredCount() {
        return requestsById.size() - repeatCount;
    }

    boolean hasRoomFor(Request request) {
        long maxCount = request.isCancel() ? Math.max(MIN_CANCEL_LIMIT, 2L * maxPendingRequests) : maxPendingRequests;
        return getUnansweredCount() < maxCount + (request instanceof MassCancel ? MASS_CANCEL_RESERVE : 0);
    }

    @Nullable
    PendingRequest findRequest(long requestId) {
        return requestsById.get(requestId);
    }

    /** Adds {@code pending}, which replaces any request with its id. */
    void putRequest(PendingRequest pending) {
        onRemoved(requestsById.put(pending.getId(), pending));
        repeatCount += pending.isRepeatOfAcceptedCancel() ? 1 : 0;
    }

    void putRequestIfAbsent(PendingRequest pending) {
        if (findRequest(pending.getId()) == null) {
            putRequest(pending);
        }
    }

    void removeRequest(long requestId) {
        onRemoved(requestsById.remove(requestId));
    }

    /** Returns a copy in id order, so that a listener may add requests while the caller iterates. */
    List<PendingRequest> selectRequests(Predicate<PendingRequest> filter) {
        return requestsById.listValues().stream()
                .filter(filter)
                .sorted(Comparator.comparingLong(PendingRequest::getId))
                .toList();
    }

    List<PendingRequest> listRequests() {
        return selectRequests(pending -> true);
    }

    private void onRemoved(@Nullable PendingRequest pending) {
        if (pending != null) {
            pending.copyState = PendingRequest.CopyState.REMOVED;
            repeatCount -= pending.isRepeatOfAcceptedCancel() ? 1 : 0;
        }
    }
}
