package dev.mulberry.client.report;

import dev.mulberry.client.model.Party;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.model.Trade;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.TradeStatus;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;

/** Sums trades by party and instrument. Not thread-safe. */
public final class Positions {
    /** What a position belongs to. */
    public enum Grouping {
        ACCOUNT,
        /** An account without a firm stays by itself. */
        FIRM
    }

    /** The sums of one party's trades in one instrument. A value is a price times a quantity. */
    public static final class Position {
        private final Party owner;
        private final Instrument instrument;
        private long tradeCount;
        private BigInteger boughtQuantity = BigInteger.ZERO;
        private BigInteger soldQuantity = BigInteger.ZERO;
        private BigDecimal boughtValue = BigDecimal.ZERO;
        private BigDecimal soldValue = BigDecimal.ZERO;
        private long unconfirmedTradeCount;
        private long bustedTradeCount;

        private Position(Party owner, Instrument instrument) {
            this.owner = owner;
            this.instrument = instrument;
        }

        /** Returns the account or, for a firm, a party with the account id -1 and no account name. */
        public Party getOwner() {
            return owner;
        }

        public Instrument getInstrument() {
            return instrument;
        }

        public long getTradeCount() {
            return tradeCount;
        }

        /** Returns how many of the trades were only accepted. */
        public long getUnconfirmedTradeCount() {
            return unconfirmedTradeCount;
        }

        /** Returns how many trades were busted. No other sum includes them. */
        public long getBustedTradeCount() {
            return bustedTradeCount;
        }

        public BigInteger getBoughtQuantity() {
            return boughtQuantity;
        }

        public BigInteger getSoldQuantity() {
            return soldQuantity;
        }

        public BigInteger getNetQuantity() {
            return boughtQuantity.subtract(soldQuantity);
        }

        public BigDecimal getBoughtValue() {
            return boughtValue;
        }

        public BigDecimal getSoldValue() {
            return soldValue;
        }
    }

    private static final Comparator<Party> PARTY_ORDER =
            Comparator.comparing(Party::firm).thenComparing(Party::account);

    private final Map<Party, Int2ObjectHashMap<Position>> positionsByOwner = new HashMap<>();
    private final ReportFilter filter;
    private final Grouping grouping;

    /** Takes the filter of the trades, which also selects their sides. */
    public Positions(ReportFilter filter, Grouping grouping) {
        this.filter = filter;
        this.grouping = grouping;
    }

    /**
     * Adds each side that the filter selects. Pass each trade once, as a complete or a live read does and a follower
     * does not.
     */
    public void addTrade(Trade trade) {
        if (trade.status() == TradeStatus.BUSTED) {
            Stream.of(trade.buyer(), trade.seller())
                    .filter(filter::selectsParty)
                    .forEach(party -> getPosition(party, trade).bustedTradeCount++);
            return;
        }
        if (trade.status() != TradeStatus.CONFIRMED && trade.status() != TradeStatus.ACCEPTED) {
            throw new IllegalArgumentException("trade " + trade.fillId() + " has a status that needs a newer release");
        }
        BigInteger quantity = BigInteger.valueOf(trade.quantity());
        BigDecimal value = trade.computeValue();
        if (filter.selectsParty(trade.buyer())) {
            Position position = countTrade(trade.buyer(), trade);
            position.boughtQuantity = position.boughtQuantity.add(quantity);
            position.boughtValue = position.boughtValue.add(value);
        }
        if (filter.selectsParty(trade.seller())) {
            Position position = countTrade(trade.seller(), trade);
            position.soldQuantity = position.soldQuantity.add(quantity);
            position.soldValue = position.soldValue.add(value);
        }
    }

    /** Returns the positions by firm, account and symbol. */
    public List<Position> listPositions() {
        return positionsByOwner.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(PARTY_ORDER))
                .flatMap(entry -> entry.getValue().values().stream()
                        .sorted(Comparator.comparing(position -> position.instrument.symbol())))
                .toList();
    }

    private Position getPosition(Party party, Trade trade) {
        Party owner = grouping == Grouping.FIRM && !party.firm().isEmpty() ? new Party(-1, "", party.firm()) : party;
        return positionsByOwner
                .computeIfAbsent(owner, key -> new Int2ObjectHashMap<>())
                .computeIfAbsent(trade.instrument().id(), id -> new Position(owner, trade.instrument()));
    }

    private Position countTrade(Party party, Trade trade) {
        Position position = getPosition(party, trade);
        position.tradeCount++;
        position.unconfirmedTradeCount += trade.status() == TradeStatus.ACCEPTED ? 1 : 0;
        return position;
    }
}
