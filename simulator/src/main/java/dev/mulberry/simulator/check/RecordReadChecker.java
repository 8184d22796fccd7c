package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.Trailer;
import dev.mulberry.node.reference.Account;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.simulator.runtime.Violation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks what one account reads of the order record: the histories of single requests, and the nodes' access logs. */
public record RecordReadChecker(CommittedLogs logs, Account reader) {
    private static final ObjectMapper JSON = new ObjectMapper();

    /**
     * Checks the history of a request of {@code accountId}.
     *
     * @param seenId an event of it that the session had read before. Unless retention or a lost site has removed any,
     *     the history must hold all its events in that log up to this one
     */
    public void checkRequestHistory(
            int accountId, long requestId, List<HistoryPage.Event> events, EventId seenId, boolean mayBeArchived) {
        Set<EventId> ids = new HashSet<>();
        long lastTimestamp = 0;
        for (HistoryPage.Event read : events) {
            CommittedEvent committed = logs.findEvent(read.eventId());
            if (committed == null || !namesRequest(committed.event(), accountId, requestId)) {
                throw new Violation("the history of request " + requestId + " has the foreign event " + read);
            }
            require(ids.add(read.eventId()), "the history of request %d repeats %s", requestId, read);
            require(read.timestamp() >= lastTimestamp, "the history of request %d misorders %s", requestId, read);
            lastTimestamp = read.timestamp();
            checkFields(committed, parseObject(read.fieldsJson()));
        }
        for (CommittedEvent committed : logs.getAccountEvents(accountId)) {
            EventId id = committed.id();
            require(
                    ids.contains(id)
                            || id.shard() != seenId.shard()
                            || id.origin() != seenId.origin()
                            || id.position() > seenId.position()
                            || !namesRequest(committed.event(), accountId, requestId)
                            || mayBeArchived
                            || logs.isFromLostSite(committed),
                    "the history of request %d lacks %s",
                    requestId,
                    committed);
        }
    }

    /** Checks the records of one node, for the selection {@code account}, which is empty for all. */
    public void checkAccessLog(String account, List<String> records) {
        String expectedAccount = AccountRoles.readsAllAccounts(reader.role()) ? account : reader.name();
        long lastTimestamp = 0;
        for (String line : records) {
            JsonNode record = parseObject(line);
            require(
                    expectedAccount.isEmpty() || record.path("account").asText().equals(expectedAccount),
                    "%s must not see the access record %s",
                    reader.name(),
                    line);
            require(record.path("timestamp").asLong() >= lastTimestamp, "the access log misorders %s", line);
            lastTimestamp = record.path("timestamp").asLong();
        }
    }

    private void checkFields(CommittedEvent committed, JsonNode fields) {
        boolean seesOrder = AccountRoles.readsAllAccounts(reader.role())
                || committed.event().getAccountId() == reader.id();
        Trailer expected = seesOrder ? Trailer.decode(committed.event()) : Trailer.EMPTY;
        Trailer.Terms terms = expected.terms();
        require(
                fields.path("client_order_id")
                                .asText()
                                .equals(expected.clientReference().clientOrderId())
                        && fields.path("limit_price").asLong()
                                == (terms == null || terms.options() == null ? 0 : terms.price())
                        && fields.path("best_price").asLong() == expected.bestPrice(),
                "%s read %s, expected %s",
                reader.name(),
                fields,
                expected);
    }

    private static boolean namesRequest(Event event, int accountId, long requestId) {
        return event.getAccountId() == accountId
                ? event.getRequestId() == requestId || event.getTargetRequestId() == requestId
                : event.getPostingAccountId() == accountId && event.get(EventField.POSTING_REQUEST_ID) == requestId;
    }

    private static JsonNode parseObject(String text) {
        try {
            return JSON.readTree(text);
        } catch (JsonProcessingException e) {
            throw new Violation("'" + text + "' is not JSON: " + e.getMessage());
        }
    }
}
