package dev.mulberry.audit.record;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryPage;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a history event that reports are compared with. A field that the event lacks is 0.
 *
 * @param recorded only if the event has a client order id or is a bust, which saves memory
 * @param hash covers the id, the timestamp, the type and all fields
 */
public record HistoryEvent(
        EventId eventId,
        long timestamp,
        long wallNanos,
        String type,
        int accountId,
        long requestId,
        int postingAccountId,
        long postingRequestId,
        long price,
        long quantity,
        BookFields book,
        @Nullable RecordedFields recorded,
        long hash) {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    private static final ObjectReader FIELDS_READER = JSON.readerFor(Fields.class);
    private static final ObjectReader BOOK_FIELDS_READER = JSON.readerFor(BookFields.class);
    private static final ObjectReader RECORDED_FIELDS_READER = JSON.readerFor(RecordedFields.class);

    private record Fields(
            long wallNanos,
            int accountId,
            long requestId,
            int postingAccountId,
            long postingRequestId,
            long price,
            long quantity) {}

    public static HistoryEvent parseEvent(HistoryPage.Event event) {
        try {
            Fields fields = FIELDS_READER.readValue(event.fieldsJson());
            return new HistoryEvent(
                    event.eventId(),
                    event.timestamp(),
                    fields.wallNanos(),
                    event.type().intern(),
                    fields.accountId(),
                    fields.requestId(),
                    fields.postingAccountId(),
                    fields.postingRequestId(),
                    fields.price(),
                    fields.quantity(),
                    BOOK_FIELDS_READER.readValue(event.fieldsJson()),
                    hasRecordedFields(event) ? RECORDED_FIELDS_READER.readValue(event.fieldsJson()) : null,
                    computeHash(event));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException("fieldsJson is invalid in " + event, e);
        }
    }

    private static boolean hasRecordedFields(HistoryPage.Event event) {
        return event.type().equals("FILL_BUSTED") || event.fieldsJson().contains("\"client_order_id\"");
    }

    public boolean isFill() {
        return type.equals("FILL");
    }

    public boolean isFillOf(int partyAccountId) {
        return isFill() && (accountId == partyAccountId || postingAccountId == partyAccountId);
    }

    public static long computeHash(HistoryPage.Event event) {
        return event.timestamp() * HASH_MULTIPLIER + event.hashCode();
    }
}
