package dev.mulberry.audit.record;

import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentRules;

/**
 * An instrument that had {@code rules} from its first request, and was delisted.
 *
 * @param firstDelistedRequestId this and later ids were sent after every node of the live sites enforced the delisting
 */
public record InstrumentRecord(Instrument instrument, InstrumentRules rules, long firstDelistedRequestId) {}
