package dev.mulberry.fix.marketdata;

import dev.mulberry.client.InstrumentDirectory;
import dev.mulberry.fix.message.InboundFields;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.message.Route;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quickfix.field.AggregatedBook;
import quickfix.field.MDEntryType;
import quickfix.field.MDReqID;
import quickfix.field.MDReqRejReason;
import quickfix.field.MDUpdateType;
import quickfix.field.MarketDepth;
import quickfix.field.NoMDEntryTypes;
import quickfix.field.NoRelatedSym;
import quickfix.field.SubscriptionRequestType;

/**
 * A valid MarketDataRequest for a snapshot or a subscription.
 *
 * @param entryTypes the MDEntryType of each requested side
 * @param incremental whether changes follow as incremental refreshes instead of snapshots
 */
record BookRequest(
        String id,
        Set<Instrument> instruments,
        int depth,
        Set<String> entryTypes,
        boolean subscription,
        boolean incremental,
        @Nullable Route route) {
    static final String BID = "0";
    static final String OFFER = "1";

    /** The most levels of one side that a node returns. */
    private static final int MAX_DEPTH = 1000;

    private static final int MAX_INSTRUMENT_COUNT = 256;

    static BookRequest parseRequest(InboundMessage message, InstrumentDirectory directory) throws RequestRefusal {
        int depth = message.getUnsignedInt(MarketDepth.FIELD);
        if (depth < 0 || depth > MAX_DEPTH) {
            throw createRefusal(MDReqRejReason.UNSUPPORTED_MARKETDEPTH, "MarketDepth must be 0 to " + MAX_DEPTH);
        }
        if (message.getText(AggregatedBook.FIELD).equals("N")) {
            throw createRefusal(MDReqRejReason.UNSUPPORTED_AGGREGATEDBOOK, "AggregatedBook must be Y");
        }
        Set<String> entryTypes = new TreeSet<>();
        message.listEntries(NoMDEntryTypes.FIELD).forEach(entry -> entryTypes.add(entry.getText(MDEntryType.FIELD)));
        if (entryTypes.isEmpty() || !Set.of(BID, OFFER).containsAll(entryTypes)) {
            throw createRefusal(MDReqRejReason.UNSUPPORTED_MDENTRYTYPE, "MDEntryType must be 0 (bid) or 1 (offer)");
        }
        return new BookRequest(
                message.getText(MDReqID.FIELD),
                parseInstruments(message, directory),
                depth == 0 ? MAX_DEPTH : depth,
                entryTypes,
                message.getText(SubscriptionRequestType.FIELD).equals("1"),
                message.getUnsignedInt(MDUpdateType.FIELD) != MDUpdateType.FULL_REFRESH,
                Route.reverse(message));
    }

    private static Set<Instrument> parseInstruments(InboundMessage message, InstrumentDirectory directory)
            throws RequestRefusal {
        List<InboundFields> entries = message.listEntries(NoRelatedSym.FIELD);
        if (entries.isEmpty() || entries.size() > MAX_INSTRUMENT_COUNT) {
            throw new RequestRefusal(
                    Reason.INVALID_ARGUMENT,
                    "expected 1 to " + MAX_INSTRUMENT_COUNT + " symbols, got " + entries.size());
        }
        Set<Instrument> instruments = new LinkedHashSet<>();
        for (InboundFields entry : entries) {
            instruments.add(entry.parseInstrument(directory));
        }
        return instruments;
    }

    private static RequestRefusal createRefusal(char code, String rule) {
        return new RequestRefusal(code, Reason.INVALID_ARGUMENT, rule);
    }
}
