package dev.mulberry.engine;

import dev.mulberry.engine.allowance.DailyLimit;
import dev.mulberry.engine.command.DailyLimitCommandEncoder;
import dev.mulberry.engine.command.MessageHeaderEncoder;
import dev.mulberry.engine.command.PriceBandCommandEncoder;
import dev.mulberry.engine.command.RecountCommandEncoder;
import dev.mulberry.engine.command.TimeZoneCommandEncoder;
import dev.mulberry.engine.command.ValueRulesCommandEncoder;
import dev.mulberry.engine.site.PriceBand;
import dev.mulberry.protocol.PriceType;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Encodes the control commands that {@link RiskCommands} applies. Each method overwrites the buffer, and returns the
 * command's length.
 */
public final class RiskCommandWriter {
    private final MutableDirectBuffer buffer = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int writeValueRules(long controlVersion, int instrumentId, long maxOrderValue, PriceType priceType) {
        return new ValueRulesCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .instrumentId(instrumentId)
                .maxOrderValue(maxOrderValue)
                .priceType(priceType.value())
                .limit();
    }

    public int writePriceBand(long controlVersion, int instrumentId, PriceBand band) {
        return new PriceBandCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .instrumentId(instrumentId)
                .referencePrice(band.referencePrice())
                .maxDeviation(band.maxDeviation())
                .limit();
    }

    public int writeTimeZone(long controlVersion, int utcOffsetSeconds, int zoneChangeCount) {
        return new TimeZoneCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .utcOffsetSeconds(utcOffsetSeconds)
                .zoneChangeCount(zoneChangeCount)
                .limit();
    }

    public int writeRecount(int firmId, int dayId, long uncountedValue) {
        return new RecountCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .firmId(firmId)
                .day(dayId)
                .uncountedValue(uncountedValue)
                .limit();
    }

    /** {@code shardId} is that of the shard which applies the command. */
    public int writeDailyLimit(long controlVersion, int firmId, DailyLimit limit, int shardId, int shardCount) {
        return new DailyLimitCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .firmId(firmId)
                .maxValue(limit.maxValue())
                .reductionTotal(limit.reductionTotal())
                .active((short) (limit.active() ? 1 : 0))
                .shardId((short) shardId)
                .shardCount((short) shardCount)
                .activationCount(limit.activationCount())
                .limit();
    }
}
