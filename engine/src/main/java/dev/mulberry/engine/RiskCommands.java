package dev.mulberry.engine;

import dev.mulberry.engine.allowance.exchange.AllowanceExchange;
import dev.mulberry.engine.command.AllowanceCommandDecoder;
import dev.mulberry.engine.command.AllowanceRefreshCommandDecoder;
import dev.mulberry.engine.command.DailyLimitCommandDecoder;
import dev.mulberry.engine.command.MessageHeaderDecoder;
import dev.mulberry.engine.command.PriceBandCommandDecoder;
import dev.mulberry.engine.command.RecountCommandDecoder;
import dev.mulberry.engine.command.TimeZoneCommandDecoder;
import dev.mulberry.engine.command.ValueRulesCommandDecoder;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.site.PriceBand;
import dev.mulberry.protocol.PriceType;
import org.agrona.DirectBuffer;

/**
 * Applies the commands of the risk controls. No control can be set before every site has rules version 6, so they apply
 * even in a shard that has yet to learn that version.
 */
final class RiskCommands {
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final AllowanceCommandDecoder allowance = new AllowanceCommandDecoder();
    private final ShardState state;
    private final AllowanceExchange exchange;

    RiskCommands(ShardState state, AllowanceExchange exchange) {
        this.state = state;
        this.exchange = exchange;
    }

    /** Applies the command whose header is at {@code offset}, and returns false if it is none of these. */
    boolean tryApply(int templateId, DirectBuffer buffer, int offset) {
        switch (templateId) {
            case AllowanceCommandDecoder.TEMPLATE_ID ->
                exchange.applyMessage(allowance.wrapAndApplyHeader(buffer, offset, header), header.blockLength());
            case AllowanceRefreshCommandDecoder.TEMPLATE_ID ->
                exchange.refreshFirm(new AllowanceRefreshCommandDecoder()
                        .wrapAndApplyHeader(buffer, offset, header)
                        .firmId());
            case RecountCommandDecoder.TEMPLATE_ID ->
                exchange.applyRecount(new RecountCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case ValueRulesCommandDecoder.TEMPLATE_ID ->
                applyValueRules(new ValueRulesCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case PriceBandCommandDecoder.TEMPLATE_ID ->
                applyPriceBand(new PriceBandCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case DailyLimitCommandDecoder.TEMPLATE_ID -> {
                DailyLimitCommandDecoder limit =
                        new DailyLimitCommandDecoder().wrapAndApplyHeader(buffer, offset, header);
                if (isCurrent(limit.controlVersion())) {
                    exchange.applyLimit(limit, header.blockLength());
                }
            }
            case TimeZoneCommandDecoder.TEMPLATE_ID -> {
                TimeZoneCommandDecoder zone = new TimeZoneCommandDecoder().wrapAndApplyHeader(buffer, offset, header);
                if (isCurrent(zone.controlVersion())) {
                    state.allowances().getDays().setUtcOffsetSeconds(zone.utcOffsetSeconds());
                    if (state.allowances().countsAllFirms()
                            && header.blockLength() >= TimeZoneCommandDecoder.BLOCK_LENGTH) {
                        state.allowances().getDays().setZoneChangeCount(zone.zoneChangeCount());
                    }
                }
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private void applyValueRules(ValueRulesCommandDecoder command) {
        if (isCurrent(command.controlVersion()) && Request.isValidId(command.instrumentId())) {
            state.controls()
                    .getInstruments()
                    .setValueRules(command.instrumentId(), command.maxOrderValue(), PriceType.get(command.priceType()));
        }
    }

    private void applyPriceBand(PriceBandCommandDecoder command) {
        if (state.controls().getRulesVersion() >= PriceBand.FIRST_RULES_VERSION
                && isCurrent(command.controlVersion())
                && Request.isValidId(command.instrumentId())) {
            state.controls()
                    .getInstruments()
                    .setPriceBand(
                            command.instrumentId(), new PriceBand(command.referencePrice(), command.maxDeviation()));
        }
    }

    private boolean isCurrent(long controlVersion) {
        return controlVersion >= state.controls().getVersion();
    }
}
