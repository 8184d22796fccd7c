package dev.mulberry.simulator.workload;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.check.TrackedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The latest requests and resume tokens of a client, from which it can restart. */
final class ApplicationStore {
    private static final int CAPACITY = 12;

    private final List<TrackedRequest<?>> requests = new ArrayList<>();
    private final List<ResumeToken> tokens = new ArrayList<>();

    void addRequest(TrackedRequest<?> request) {
        requests.removeIf(earlierCopy -> earlierCopy.getRequest().equals(request.getRequest()));
        addBounded(requests, request);
    }

    void addToken(ResumeToken token) {
        addBounded(tokens, token);
    }

    ResumeToken chooseToken(RandomGenerator random) {
        return tokens.get(random.nextInt(tokens.size())).withUnstartedShardsReplayed();
    }

    /** Returns the requests that ran or may have run, and that may be sent to {@code site} again. */
    List<TrackedRequest<?>> listResendableRequests(int site) {
        return requests.stream()
                .filter(tracked -> tracked.getRequest() instanceof Cancel
                        || (!tracked.getRequest().isCancel() && tracked.getSite() == site))
                .filter(tracked -> !tracked.mayHaveReachedLostSite())
                .filter(tracked -> !tracked.getReports().isEmpty() || tracked.getReason() == Reason.OUTCOME_UNKNOWN)
                .toList();
    }

    private static <T> void addBounded(List<T> elements, T element) {
        if (elements.size() == CAPACITY) {
            elements.removeFirst();
        }
        elements.add(element);
    }
}
