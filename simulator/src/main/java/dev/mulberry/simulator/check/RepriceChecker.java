package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.EventId;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Checks that a site which a dealer was told has an amend fills only at its price, or at that of a later amend. */
public final class RepriceChecker {
    /** @param eventCount how many events were committed when the dealer got the answer */
    private record Answer(CommittedEvent amend, List<Integer> pendingSites, int eventCount) {}

    private final List<Answer> answers = new ArrayList<>();
    private final CommittedLogs logs;

    public RepriceChecker(CommittedLogs logs) {
        this.logs = logs;
    }

    public void recordAnswer(EventId amendId, List<Integer> pendingSites) {
        answers.add(new Answer(
                Objects.requireNonNull(logs.findEvent(amendId)),
                pendingSites,
                logs.getEvents().size()));
    }

    /** Checks all fills so far against all answers. */
    public void checkFills() {
        List<CommittedEvent> events = List.copyOf(logs.getEvents());
        answers.stream()
                .filter(answer -> logs.mustSurvive(answer.amend()))
                .forEach(answer -> checkAnswer(answer, events));
    }

    private void checkAnswer(Answer answer, List<CommittedEvent> events) {
        Event amend = answer.amend().event();
        Set<Long> allowedPrices = new HashSet<>();
        for (int index = events.indexOf(answer.amend()); index < events.size(); index++) {
            CommittedEvent committed = events.get(index);
            Event event = committed.event();
            if (event.getType() == EventType.REPRICED || event.getType() == EventType.AMENDED) {
                if (isTarget(amend, event, event.getAccountId(), event.getTargetRequestId())) {
                    allowedPrices.add(event.get(EventField.PRICE));
                }
            } else if (event.getType() == EventType.FILL
                    && index >= answer.eventCount()
                    && !answer.pendingSites().contains(committed.id().origin())
                    && logs.mustSurvive(committed)
                    && isTarget(amend, event, event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID))) {
                require(
                        allowedPrices.contains(event.get(EventField.PRICE)),
                        "%s has an earlier price than %s, which only the sites %s were said to lack",
                        committed,
                        answer.amend(),
                        answer.pendingSites());
            }
        }
    }

    private static boolean isTarget(Event amend, Event event, int postingAccountId, long postingRequestId) {
        return postingAccountId == amend.getAccountId()
                && postingRequestId == amend.getTargetRequestId()
                && event.getInstrumentId() == amend.getInstrumentId()
                && event.get(EventField.POSTING_SITE) == amend.get(EventField.POSTING_SITE);
    }
}
