package dev.mulberry.fix.order;

import dev.mulberry.client.model.InstrumentDetails;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Reason;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks a message that takes several venue requests before the first of them is sent. It uses the details that the venue gave
 * last, and passes an instrument without any, because the venue checks each request again. Thread-safe.
 */
public final class InstrumentChecks {
    private final Map<Integer, InstrumentDetails> detailsByInstrumentId = new ConcurrentHashMap<>();

    public void recordDetails(InstrumentDetails details) {
        detailsByInstrumentId.put(details.instrument().id(), details);
    }

    void requireValidTerms(Terms terms) throws RequestRefusal {
        InstrumentDetails details = detailsByInstrumentId.get(terms.instrument().id());
        InstrumentRules.Violation violation =
                details == null ? null : details.rules().findViolation(terms.price(), terms.quantity());
        if (violation != null) {
            throw new RequestRefusal(violation.reason(), violation.detail());
        }
    }

    void requireNoHalt(Terms terms) throws RequestRefusal {
        InstrumentDetails details = detailsByInstrumentId.get(terms.instrument().id());
        if (details != null && details.halted()) {
            throw new RequestRefusal(Reason.HALTED, "an order cannot be replaced during a halt");
        }
    }
}
