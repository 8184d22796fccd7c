package dev.mulberry.audit.record;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Trade;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The venue controls that were set during the run, and the operator's busts and reads of trades. Any thread may add to
 * them.
 *
 * @param firmsByAccountId the accounts that trade under the controls; the name is empty for one without a firm
 * @param changingPairs the firms that are blocked and unblocked during the run
 */
public record Controls(
        Map<Integer, String> firmsByAccountId,
        Set<FirmPair> changingPairs,
        Map<Integer, RiskLimits> riskLimitsByInstrumentId,
        List<Restriction> restrictions,
        List<DailyLimit> dailyLimits,
        Map<Integer, QuoteLimit> quoteLimitsByAccountId,
        List<Bust> busts,
        List<TradeRead> tradeReads) {
    /** Matches every account in a {@link Restriction}. */
    public static final String ANY_FIRM = "*";

    public record FirmPair(String dealerFirm, String clientFirm) {}

    /** The inclusive limits of an instrument throughout the load. */
    public record RiskLimits(
            Instrument instrument,
            long minPrice,
            long maxPrice,
            long maxOrderValue,
            boolean isPercent,
            int minFillQuantity) {
        public boolean isInBand(long price) {
            return price >= minPrice && price <= maxPrice;
        }

        public boolean exceedsMaxValue(long price, long quantity) {
            return computeValue(price, quantity).compareTo(BigDecimal.valueOf(maxOrderValue)) > 0;
        }

        public BigDecimal computeValue(long price, long quantity) {
            return BigDecimal.valueOf(price, Prices.DECIMALS + (isPercent ? 2 : 0))
                    .multiply(BigDecimal.valueOf(quantity));
        }
    }

    /** A period of the recorder's clock in which {@code sites} must make no fill between the two firms. */
    public record Restriction(
            Cause cause,
            String dealerFirm,
            String clientFirm,
            Set<Integer> sites,
            long startWallNanos,
            long endWallNanos) {
        /** CLOSED also forbids postings. */
        public enum Cause {
            BLOCK,
            EXHAUSTED_LIMIT,
            PRE_OPEN,
            CLOSED
        }

        public boolean isPermanentBlock() {
            return cause == Cause.BLOCK && startWallNanos == 0 && sites.size() == Protocol.MAX_SITE_COUNT;
        }
    }

    /** The operator sent this limit at {@code sendWallNanos}, whatever the answer was. */
    public record DailyLimit(String firm, long maxValue, long sendWallNanos) {}

    /** A dealer's quote protection throughout the load. */
    public record QuoteLimit(long maxValue, Duration interval) {}

    /** One command, with the last stage that its answers reached. */
    public record Bust(EventId fillId, int site, String reason, Stage stage) {
        /** After UNANSWERED, the bust may have run. */
        public enum Stage {
            UNANSWERED,
            ACCEPTED,
            CONFIRMED
        }
    }

    /** The trade report of one instrument. {@code completeThroughTimestamp} is 0 for the live trades. */
    public record TradeRead(int site, Instrument instrument, long completeThroughTimestamp, List<Trade> trades) {}

    public Controls() {
        this(
                new ConcurrentHashMap<>(),
                ConcurrentHashMap.newKeySet(),
                new ConcurrentHashMap<>(),
                new CopyOnWriteArrayList<>(),
                new CopyOnWriteArrayList<>(),
                new ConcurrentHashMap<>(),
                new CopyOnWriteArrayList<>(),
                new CopyOnWriteArrayList<>());
    }

    public String getFirm(int accountId) {
        return firmsByAccountId.getOrDefault(accountId, "");
    }

    public boolean hasDailyLimit(int accountId) {
        return dailyLimits.stream().anyMatch(limit -> limit.firm().equals(getFirm(accountId)));
    }
}
