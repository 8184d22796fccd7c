package dev.mulberry.node.control;

import dev.mulberry.node.control.codec.DefineDailyLimitsDecoder;
import dev.mulberry.node.control.codec.DefineReferencePricesDecoder;
import dev.mulberry.node.control.codec.DefineReferencePricesEncoder;
import dev.mulberry.node.control.codec.DefineRiskRulesDecoder;
import dev.mulberry.node.control.codec.DefineRiskRulesEncoder;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.RiskRules;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Gatherers;

/**
 * The changes that define risk controls. Reference prices have a kind of their own, because they are replaced daily.
 */
final class RiskChanges {
    /** A site of an earlier release can neither apply these changes nor import the reasons of their refusals. */
    static final int FIRST_RULES_VERSION = 6;

    /**
     * A change with more reference prices is a daily load, whose rows are neither listed nor kept once they are
     * superseded.
     */
    static final int MAX_LISTED_PRICE_COUNT = 20;

    /** Keeps a change within the 128 KiB of a Raft entry. */
    private static final int INSTRUMENTS_PER_CHANGE = 5000;

    private RiskChanges() {}

    /** Adds the changes that give each instrument its rules. */
    static void defineRules(ChangeSet changes, Map<Integer, RiskRules> rulesByInstrumentId) {
        ReferenceData data = changes.getData();
        for (List<Map.Entry<Integer, RiskRules>> batch : selectBatches(
                rulesByInstrumentId,
                (rules, id) -> !rules.equals(getRules(data, id).withReferencePrice(rules.referencePrice())))) {
            DefineRiskRulesEncoder encoder =
                    changes.beginChange(new DefineRiskRulesEncoder()).priceTypeStartNanos(changes.getAuthorWallNanos());
            DefineRiskRulesEncoder.InstrumentsEncoder rows = encoder.instrumentsCount(batch.size());
            batch.forEach(entry -> rows.next()
                    .instrumentId(entry.getKey())
                    .priceBandPercent(entry.getValue().priceBandPercent())
                    .maxOrderValue(entry.getValue().maxOrderValue())
                    .priceType(entry.getValue().priceType().value()));
            changes.endChange(encoder);
        }
        for (List<Map.Entry<Integer, RiskRules>> batch : selectBatches(
                rulesByInstrumentId,
                (rules, id) -> rules.referencePrice() != getRules(data, id).referencePrice())) {
            DefineReferencePricesEncoder encoder =
                    changes.beginChange(new DefineReferencePricesEncoder()).definedCount(batch.size());
            DefineReferencePricesEncoder.InstrumentsEncoder rows = encoder.instrumentsCount(batch.size());
            batch.forEach(entry -> rows.next()
                    .instrumentId(entry.getKey())
                    .referencePrice(entry.getValue().referencePrice()));
            changes.endChange(encoder);
        }
    }

    /** Returns {@code data} with the definition in {@code message}. */
    static ReferenceData applyDefinition(ControlMessage message, ReferenceData data) {
        if (message.getTemplateId() == DefineDailyLimitsDecoder.TEMPLATE_ID) {
            return data.withMaxDailyValues(decodeMaxDailyValues(message));
        }
        Map<Integer, RiskRules> rulesByInstrumentId = new LinkedHashMap<>();
        if (message.getTemplateId() == DefineReferencePricesDecoder.TEMPLATE_ID) {
            decodeReferencePrices(message)
                    .forEach((id, price) ->
                            rulesByInstrumentId.put(id, getRules(data, id).withReferencePrice(price)));
            return data.withRiskRules(rulesByInstrumentId);
        }
        long startNanos = message.decode(new DefineRiskRulesDecoder()).priceTypeStartNanos();
        Map<Integer, PriceType> endedTypes = new LinkedHashMap<>();
        decodeRules(message).forEach((id, rules) -> {
            RiskRules current = getRules(data, id);
            rulesByInstrumentId.put(id, rules.withReferencePrice(current.referencePrice()));
            // A new instrument gets its rules before its definition, and has no earlier trade.
            if (startNanos != DefineRiskRulesDecoder.priceTypeStartNanosNullValue()
                    && rules.priceType() != current.priceType()
                    && data.findInstrument(id) != null) {
                endedTypes.put(id, current.priceType());
            }
        });
        return data.withRiskRules(rulesByInstrumentId).withEndedPriceTypes(endedTypes, startNanos);
    }

    /** Returns rules without reference prices. */
    static Map<Integer, RiskRules> decodeRules(ControlMessage message) {
        Map<Integer, RiskRules> rulesByInstrumentId = new LinkedHashMap<>();
        message.decode(new DefineRiskRulesDecoder())
                .instruments()
                .forEach(row -> rulesByInstrumentId.put(
                        row.instrumentId(),
                        new RiskRules(0, row.priceBandPercent(), row.maxOrderValue(), PriceType.get(row.priceType()))));
        return rulesByInstrumentId;
    }

    static Map<Integer, Long> decodeReferencePrices(ControlMessage message) {
        Map<Integer, Long> pricesByInstrumentId = new LinkedHashMap<>();
        message.decode(new DefineReferencePricesDecoder())
                .instruments()
                .forEach(row -> pricesByInstrumentId.put(row.instrumentId(), row.referencePrice()));
        return pricesByInstrumentId;
    }

    static Map<Integer, Long> decodeMaxDailyValues(ControlMessage message) {
        Map<Integer, Long> maxValuesByFirmId = new LinkedHashMap<>();
        message.decode(new DefineDailyLimitsDecoder())
                .firms()
                .forEach(row -> maxValuesByFirmId.put(row.firmId(), row.maxValue()));
        return maxValuesByFirmId;
    }

    private static RiskRules getRules(ReferenceData data, int instrumentId) {
        return data.getRiskRules().getRules(instrumentId);
    }

    private static List<List<Map.Entry<Integer, RiskRules>>> selectBatches(
            Map<Integer, RiskRules> rulesByInstrumentId, BiPredicate<RiskRules, Integer> isChanged) {
        return rulesByInstrumentId.entrySet().stream()
                .filter(entry -> isChanged.test(entry.getValue(), entry.getKey()))
                .gather(Gatherers.windowFixed(INSTRUMENTS_PER_CHANGE))
                .toList();
    }
}
