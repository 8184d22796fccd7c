package dev.mulberry.fix.order;

import dev.mulberry.client.model.InstrumentDetails;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks a message that takes several venue requests before the first of them is sent. It uses the details that the
 * venue gave last, and passes an instrument without any, because the venue checks each request again. Thread-safe.
 */
public final class InstrumentChecks {
    /** Messages share a lookup, whose answer can precede the last of them by a moment. */
    private static final Duration MAX_DETAILS_AGE = Duration.ofMillis(500);

    private record ReceivedDetails(InstrumentDetails details, Instant receiptTime) {
        /** Details from before a message's arrival may have changed, so they cannot name a reason. */
        RequestRefusal createRefusal(Reason reason, String detail, Instant arrivalTime) {
            return receiptTime.plus(MAX_DETAILS_AGE).isBefore(arrivalTime)
                    ? new RequestRefusal(
                            Reason.UNAVAILABLE, "the venue did not confirm the instrument's rules and halt state")
                    : new RequestRefusal(reason, detail);
        }
    }

    private final Map<Integer, ReceivedDetails> detailsByInstrumentId = new ConcurrentHashMap<>();

    public void recordDetails(InstrumentDetails details) {
        detailsByInstrumentId.put(details.instrument().id(), new ReceivedDetails(details, Instant.now()));
    }

    void requireValidTerms(Terms terms, Instant arrivalTime) throws RequestRefusal {
        ReceivedDetails received = detailsByInstrumentId.get(terms.instrument().id());
        if (received == null) {
            return;
        }
        InstrumentRules.Violation violation = received.details().rules().findViolation(terms.price(), terms.quantity());
        if (violation == null) {
            violation = received.details().riskRules().findViolation(terms.price(), terms.quantity());
        }
        if (violation != null) {
            throw received.createRefusal(violation.reason(), violation.detail(), arrivalTime);
        }
    }

    void requireNoHalt(Terms terms, Instant arrivalTime) throws RequestRefusal {
        ReceivedDetails received = detailsByInstrumentId.get(terms.instrument().id());
        if (received != null && received.details().halted()) {
            throw received.createRefusal(Reason.HALTED, "an order cannot be replaced during a halt", arrivalTime);
        }
    }
}
