package dev.mulberry.fix.order;

import dev.mulberry.client.InstrumentDirectory;
import dev.mulberry.fix.message.InboundFields;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import quickfix.field.BidPx;
import quickfix.field.BidSize;
import quickfix.field.DefBidSize;
import quickfix.field.DefOfferSize;
import quickfix.field.MinBidSize;
import quickfix.field.MinOfferSize;
import quickfix.field.MsgType;
import quickfix.field.NoQuoteEntries;
import quickfix.field.NoQuoteSets;
import quickfix.field.OfferPx;
import quickfix.field.OfferSize;

/** Reads the sides of a Quote, or of one entry of a MassQuote. */
final class QuoteParser {
    private record SideTags(Side side, String name, int price, int size, int minSize, int defaultSize) {}

    private static final List<SideTags> SIDE_TAGS = List.of(
            new SideTags(Side.BUY, "Bid", BidPx.FIELD, BidSize.FIELD, MinBidSize.FIELD, DefBidSize.FIELD),
            new SideTags(Side.SELL, "Offer", OfferPx.FIELD, OfferSize.FIELD, MinOfferSize.FIELD, DefOfferSize.FIELD));

    private static final int[] GROUP_TAGS = {NoQuoteSets.FIELD, NoQuoteEntries.FIELD};
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private QuoteParser() {}

    /** Returns a hash of the symbols, prices and sizes in {@code fields} and their groups. It is stored. */
    static long hashTerms(InboundFields fields) {
        long hash = fields.getSymbol().hashCode();
        for (SideTags tags : SIDE_TAGS) {
            hash = hash * HASH_MULTIPLIER + fields.getText(tags.price()).hashCode();
            hash = hash * HASH_MULTIPLIER + fields.getText(tags.size()).hashCode();
            hash = hash * HASH_MULTIPLIER + fields.getText(tags.minSize()).hashCode();
            hash = hash * HASH_MULTIPLIER + fields.getText(tags.defaultSize()).hashCode();
        }
        for (int countTag : GROUP_TAGS) {
            for (InboundFields entry : fields.listEntries(countTag)) {
                hash = hash * HASH_MULTIPLIER + hashTerms(entry);
            }
        }
        return hash;
    }

    /**
     * Returns the quoted sides, the bid first. The quantity of a side that has only a price is
     * {@code Protocol.UNCHANGED}.
     */
    static List<Terms> parseSides(
            InboundMessage message,
            InboundFields quoteSet,
            InboundFields entry,
            InstrumentDirectory directory,
            FieldRules fieldRules)
            throws RequestRefusal {
        message.requireAnsweredLookup();
        Instrument instrument = entry.parseInstrument(directory);
        message.requireFresh(VenueRequests.MAX_REQUEST_AGE);
        fieldRules.requireSupportedQuote(message);
        if (message.getType().equals(MsgType.MASS_QUOTE)) {
            fieldRules.requireSupportedQuote(quoteSet);
            fieldRules.requireSupportedQuote(entry);
        }
        List<Terms> sides = new ArrayList<>();
        for (SideTags tags : SIDE_TAGS) {
            parseSide(message, entry, instrument, tags).ifPresent(sides::add);
        }
        if (sides.size() == SIDE_TAGS.size()
                && sides.getFirst().price() > sides.getLast().price()) {
            throw new RequestRefusal(Reason.INVALID_PRICE, "BidPx is above OfferPx");
        }
        return sides;
    }

    private static Optional<Terms> parseSide(
            InboundMessage message, InboundFields entry, Instrument instrument, SideTags tags) throws RequestRefusal {
        String sizeName = tags.name() + "Size";
        long size = Protocol.UNCHANGED;
        if (!entry.hasField(tags.price()) && !entry.hasField(tags.size())) {
            return Optional.empty();
        }
        if (entry.hasField(tags.size()) || message.hasField(tags.defaultSize())) {
            size = entry.hasField(tags.size())
                    ? entry.parseQuantity(tags.size(), sizeName)
                    : message.parseQuantity(tags.defaultSize(), "Def" + sizeName);
            if (size == 0) {
                return Optional.empty();
            }
        }
        long minSize = entry.hasField(tags.minSize()) ? entry.parseQuantity(tags.minSize(), "Min" + sizeName) : 0;
        if (minSize < 0 || minSize > size) {
            throw new RequestRefusal(
                    Reason.INVALID_QUANTITY,
                    sizeName + " must not be negative, and Min" + sizeName + " must be from 0 to " + sizeName);
        }
        return Optional.of(new Terms(
                instrument,
                tags.side(),
                entry.parsePrice(tags.price(), tags.name() + "Px"),
                size,
                minSize,
                TimeInForce.DAY));
    }
}
