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
import quickfix.field.BidYield;
import quickfix.field.CashOrderQty;
import quickfix.field.DefBidSize;
import quickfix.field.DefOfferSize;
import quickfix.field.MinBidSize;
import quickfix.field.MinOfferSize;
import quickfix.field.NoLegs;
import quickfix.field.NoQuoteQualifiers;
import quickfix.field.NoStipulations;
import quickfix.field.OfferPx;
import quickfix.field.OfferSize;
import quickfix.field.OfferYield;
import quickfix.field.OrderPercent;
import quickfix.field.OrderQty;
import quickfix.field.OrderQty2;
import quickfix.field.QuoteReqID;
import quickfix.field.QuoteSetValidUntilTime;
import quickfix.field.QuoteType;
import quickfix.field.Spread;
import quickfix.field.ValidUntilTime;
import quickfix.field.Yield;

/** Reads the sides of a Quote, or of one entry of a MassQuote. */
final class QuoteParser {
    /** Ignoring one of these would trade on other terms, or for longer, than the dealer asked for. */
    private static final int[] UNSUPPORTED_TAGS = {
        ValidUntilTime.FIELD,
        quickfix.field.Side.FIELD,
        OrderQty.FIELD,
        CashOrderQty.FIELD,
        OrderPercent.FIELD,
        OrderQty2.FIELD,
        NoStipulations.FIELD,
        NoQuoteQualifiers.FIELD,
        NoLegs.FIELD,
        BidYield.FIELD,
        OfferYield.FIELD,
        Yield.FIELD,
        Spread.FIELD
    };

    private record SideTags(Side side, String name, int price, int size, int minSize, int defaultSize) {}

    private static final List<SideTags> SIDE_TAGS = List.of(
            new SideTags(Side.BUY, "Bid", BidPx.FIELD, BidSize.FIELD, MinBidSize.FIELD, DefBidSize.FIELD),
            new SideTags(Side.SELL, "Offer", OfferPx.FIELD, OfferSize.FIELD, MinOfferSize.FIELD, DefOfferSize.FIELD));

    private QuoteParser() {}

    /** Returns the quoted sides, the bid first. The quantity of a side that has only a price is {@code Protocol.UNCHANGED}. */
    static List<Terms> parseSides(
            InboundMessage message, InboundFields quoteSet, InboundFields entry, InstrumentDirectory directory)
            throws RequestRefusal {
        message.requireAnsweredLookup();
        Instrument instrument = entry.parseInstrument(directory);
        message.requireFresh(VenueRequests.MAX_REQUEST_AGE);
        message.requireValue(QuoteType.FIELD, "QuoteType must be 1 (tradeable)", "", "1");
        message.requireValue(QuoteReqID.FIELD, "a quote is open to all traders, so it cannot have a QuoteReqID", "");
        quoteSet.requireAbsent(QuoteSetValidUntilTime.FIELD);
        entry.requireAbsent(UNSUPPORTED_TAGS);
        TermsParser.requireSupportedPriceType(entry);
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
