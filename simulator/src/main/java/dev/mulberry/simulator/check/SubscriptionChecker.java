package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.EventId;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.Account;
import dev.mulberry.protocol.AccountRole;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Checks that a subscriber receives exactly the surviving events that it may see, and each shard's in history order.
 */
public final class SubscriptionChecker {
    private static final Comparator<CommittedEvent> HISTORY_ORDER = Comparator.<CommittedEvent>comparingLong(
                    committed -> committed.event().getTimestamp())
            .thenComparingInt(committed -> committed.id().origin());

    private final Map<Integer, List<EventId>> deliveredIdsByShard = new TreeMap<>();
    private final CommittedLogs logs;
    private final Account account;

    public SubscriptionChecker(CommittedLogs logs, Account account) {
        this.logs = logs;
        this.account = account;
    }

    public void onEvent(EventId id) {
        deliveredIdsByShard.computeIfAbsent(id.shard(), _ -> new ArrayList<>()).add(id);
    }

    /** Checks the deliveries so far, and describes an event that has yet to arrive, if there is one. */
    public Optional<String> findMissingEvent(int shard) {
        List<CommittedEvent> expected = logs.getEvents().stream()
                .filter(committed ->
                        committed.id().shard() == shard && logs.mustSurvive(committed) && isVisible(committed.event()))
                .sorted(HISTORY_ORDER)
                .toList();
        List<EventId> deliveredIds = deliveredIdsByShard.getOrDefault(shard, List.of());
        require(
                deliveredIds.size() <= expected.size(),
                "subscriber received %d events of shard %d, which has %d",
                deliveredIds.size(),
                shard,
                expected.size());
        for (int index = 0; index < deliveredIds.size(); index++) {
            require(
                    deliveredIds.get(index).equals(expected.get(index).id()),
                    "subscriber received %s instead of %s",
                    deliveredIds.get(index),
                    expected.get(index));
        }
        // The last acknowledgements of an idle shard never become stable.
        return expected.stream()
                .skip(deliveredIds.size())
                .filter(committed -> committed.event().getType() != EventType.IMPORTED)
                .findFirst()
                .map(committed -> "the subscriber " + account.name() + " lacks " + committed);
    }

    private boolean isVisible(Event event) {
        return account.role() == AccountRole.OPERATOR
                || event.getAccountId() == account.id()
                || event.getPostingAccountId() == account.id();
    }
}
