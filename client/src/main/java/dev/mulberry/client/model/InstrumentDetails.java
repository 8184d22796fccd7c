package dev.mulberry.client.model;

import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.RiskRules;

/**
 * An instrument with those of its properties that an operator can change.
 *
 * @param halted also true while the whole venue is halted, and once the instrument is delisted
 */
public record InstrumentDetails(
        Instrument instrument, InstrumentRules rules, boolean halted, boolean delisted, RiskRules riskRules) {
    /** Creates the details of an instrument without risk rules. */
    public InstrumentDetails(Instrument instrument, InstrumentRules rules, boolean halted, boolean delisted) {
        this(instrument, rules, halted, delisted, RiskRules.NONE);
    }
}
