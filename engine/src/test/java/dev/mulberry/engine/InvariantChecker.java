package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.PendingRequests;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Checks the promises against the events of all sites in the real-time order of their creation. It reads only what
 * clients are told, and shares no logic with the ledger.
 */
final class InvariantChecker {
    private record PostingName(int accountId, long requestId, int instrumentId, long site) {}

    private static final class Account {
        long postedQuantity;
        long filled;
        long inDoubt;
        boolean cancelled;

        /** Fills, and the largest total, in events that were lost with their site. */
        long lostFilled;

        long lostIssued;
    }

    private final Map<PostingName, Account> accounts = new LinkedHashMap<>();

    /** Whether a request ran at any site, or a cancel said that it never would. The site of each key is unknown. */
    private final Map<PostingName, Boolean> hasRunByRequest = new HashMap<>();

    private final boolean settlesAmends;

    /** @param rulesVersion the lowest that any event was logged under */
    InvariantChecker(int rulesVersion) {
        settlesAmends = rulesVersion >= PendingRequests.SETTLEMENT_RULES_VERSION;
    }

    /** Takes an event that is part of the final history. */
    void checkEvent(int origin, Event event) {
        if (event.getType() == EventType.POSTED || event.hasFlag(Event.FLAG_FIRST)) {
            checkExecution(event, event.getRequestId(), true);
        } else if (event.getType() == EventType.CANCELLED
                && event.getReason() == Reason.UNKNOWN_TARGET
                && event.get(EventField.FILLED_QUANTITY) == 0) {
            // Without a total, the event is of rules version 3 and is reported as OUTCOME_UNKNOWN.
            checkExecution(event, event.getTargetRequestId(), false);
        }
        switch (event.getType()) {
            case POSTED ->
                getAccount(event, event.getRequestId(), origin).postedQuantity = event.get(EventField.QUANTITY);
            case FILL -> {
                Account account = getFilledAccount(event);
                account.filled += event.get(EventField.QUANTITY);
                assertThat(account.cancelled)
                        .as("fill after the final cancel: %s", event)
                        .isFalse();
                assertThat(account.filled).as("oversold by %s", event).isLessThanOrEqualTo(account.postedQuantity);
            }
            case AMENDED -> {
                Account account = getTarget(event);
                account.postedQuantity = event.get(EventField.QUANTITY);
                assertThat(account.filled).as("oversold at %s", event).isLessThanOrEqualTo(account.postedQuantity);
            }
            case CANCELLED -> checkCancelled(event);
            case IN_DOUBT -> {
                Account account = getAccount(event, event.getRequestId(), event.get(EventField.POSTING_SITE));
                assertThat(event.get(EventField.QUANTITY))
                        .as("quantity of %s", event)
                        .isGreaterThanOrEqualTo(settlesAmends ? account.inDoubt : 0);
                account.inDoubt = event.get(EventField.QUANTITY);
            }
            default -> {}
        }
    }

    /** Takes an event beyond a retired site's cut-off. Clients may have seen it. */
    void recordLostEvent(int origin, Event event) {
        switch (event.getType()) {
            case POSTED -> getAccount(event, event.getRequestId(), origin).lostIssued += event.get(EventField.QUANTITY);
            case AMENDED -> {
                // The survivors know an amend that one of them forwarded.
                long forwarder = event.get(EventField.FORWARDER);
                if (!settlesAmends || forwarder == 0 || forwarder == 1 + origin) {
                    getTarget(event).lostIssued += event.get(EventField.QUANTITY);
                }
            }
            case FILL -> getFilledAccount(event).lostFilled += event.get(EventField.QUANTITY);
            default -> {}
        }
    }

    /** Whatever a lost site sold must have been reported as in doubt, and not sold again. */
    void checkLostFills() {
        accounts.forEach((name, account) -> {
            assertThat(account.lostFilled)
                    .as("lost fills of %s", name)
                    .isLessThanOrEqualTo(account.inDoubt + account.lostIssued);
            assertThat(account.filled + account.inDoubt)
                    .as("in-doubt quota of %s was sold", name)
                    .isLessThanOrEqualTo(account.postedQuantity);
        });
    }

    private void checkExecution(Event event, long requestId, boolean hasRun) {
        PostingName name =
                new PostingName(event.getAccountId(), requestId, event.getInstrumentId(), Event.UNKNOWN_SITE);
        assertThat(hasRunByRequest.put(name, hasRun))
                .as("whether %s ran, before %s", name, event)
                .isNotEqualTo(!hasRun);
    }

    private void checkCancelled(Event event) {
        long namedSite = event.get(EventField.POSTING_SITE);
        if (namedSite == Event.UNKNOWN_SITE && event.getReason() == Reason.TARGET_CLOSED) {
            return; // It answers for one ended request, and an equal id may be live at another site.
        }
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (namedSite == site || namedSite == Event.UNKNOWN_SITE) {
                getAccount(event, event.getTargetRequestId(), site).cancelled = true;
            }
        }
        if (namedSite != Event.UNKNOWN_SITE && event.get(EventField.FILLED_QUANTITY) != Protocol.UNKNOWN_QUANTITY) {
            assertThat(event.get(EventField.FILLED_QUANTITY))
                    .as("total of %s", event)
                    .isEqualTo(getTarget(event).filled);
        }
    }

    private Account getTarget(Event event) {
        return getAccount(event, event.getTargetRequestId(), event.get(EventField.POSTING_SITE));
    }

    private Account getAccount(Event event, long requestId, long site) {
        return accounts.computeIfAbsent(
                new PostingName(event.getAccountId(), requestId, event.getInstrumentId(), site), _ -> new Account());
    }

    private Account getFilledAccount(Event fill) {
        PostingName name = new PostingName(
                fill.getPostingAccountId(),
                fill.get(EventField.POSTING_REQUEST_ID),
                fill.getInstrumentId(),
                fill.get(EventField.POSTING_SITE));
        return accounts.computeIfAbsent(name, _ -> new Account());
    }
}
