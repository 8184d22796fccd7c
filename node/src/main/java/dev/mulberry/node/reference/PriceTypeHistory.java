package dev.mulberry.node.reference;

import dev.mulberry.protocol.PriceType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The immutable earlier price types of instruments, by which their earlier trades keep their values. */
final class PriceTypeHistory {
    static final PriceTypeHistory EMPTY = new PriceTypeHistory(Map.of());

    private record Period(PriceType priceType, long endNanos) {}

    /** Each list is in the order of the changes. */
    private final Map<Integer, List<Period>> periodsByInstrumentId;

    private PriceTypeHistory(Map<Integer, List<Period>> periodsByInstrumentId) {
        this.periodsByInstrumentId = periodsByInstrumentId;
    }

    PriceType getPriceType(int instrumentId, long timestamp, PriceType currentType) {
        for (Period period : periodsByInstrumentId.getOrDefault(instrumentId, List.of())) {
            if (timestamp < period.endNanos()) {
                return period.priceType();
            }
        }
        return currentType;
    }

    PriceTypeHistory withEndedTypes(Map<Integer, PriceType> typesByInstrumentId, long endNanos) {
        Map<Integer, List<Period>> periods = new HashMap<>(periodsByInstrumentId);
        typesByInstrumentId.forEach((id, type) -> periods.put(
                id,
                Stream.concat(periods.getOrDefault(id, List.of()).stream(), Stream.of(new Period(type, endNanos)))
                        .toList()));
        return new PriceTypeHistory(periods);
    }
}
