package dev.mulberry.fix.marketdata;

import dev.mulberry.client.model.Book;
import dev.mulberry.fix.message.OutboundFields;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.protocol.Prices;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import quickfix.field.MDEntryPx;
import quickfix.field.MDEntrySize;
import quickfix.field.MDEntryType;
import quickfix.field.MDReqID;
import quickfix.field.MDUpdateAction;
import quickfix.field.MsgType;
import quickfix.field.NoMDEntries;
import quickfix.field.NumberOfOrders;
import quickfix.field.QuoteCondition;
import quickfix.field.Symbol;

/** Builds snapshots of a book, and incremental refreshes from the difference between two. An entry is a price level. */
final class BookMessages {
    private BookMessages() {}

    static OutboundMessage describeBook(BookRequest request, Book book) {
        List<OutboundFields> entries = new ArrayList<>();
        for (String entryType : request.entryTypes()) {
            for (Book.Level level : getLevels(book, entryType)) {
                entries.add(describeLevel(new OutboundFields().set(MDEntryType.FIELD, entryType), book, level));
            }
        }
        return beginMessage(MsgType.MARKET_DATA_SNAPSHOT_FULL_REFRESH, request)
                .set(Symbol.FIELD, book.instrument().symbol())
                // The count is required even if the book is empty.
                .set(NoMDEntries.FIELD, entries.isEmpty() ? "0" : "")
                .setGroup(NoMDEntries.FIELD, entries);
    }

    /**
     * Returns nothing if the books look the same to the client. Deletions come first, so its book never exceeds the
     * depth.
     */
    static Optional<OutboundMessage> describeChanges(BookRequest request, Book previous, Book current) {
        List<OutboundFields> entries = new ArrayList<>();
        for (String entryType : request.entryTypes()) {
            Map<Long, Book.Level> removedLevelsByPrice = new LinkedHashMap<>();
            getLevels(previous, entryType).forEach(level -> removedLevelsByPrice.put(level.price(), level));
            List<OutboundFields> updates = new ArrayList<>();
            for (Book.Level level : getLevels(current, entryType)) {
                Book.Level previousLevel = removedLevelsByPrice.remove(level.price());
                if (previousLevel == null) {
                    updates.add(describeLevel(beginUpdate(MDUpdateAction.NEW, entryType, current), current, level));
                } else if (previousLevel.venueQuantity() != level.venueQuantity()
                        || previousLevel.postingCount() != level.postingCount()
                        || previous.halted() != current.halted()) {
                    updates.add(describeLevel(beginUpdate(MDUpdateAction.CHANGE, entryType, current), current, level));
                }
            }
            for (Book.Level level : removedLevelsByPrice.values()) {
                entries.add(beginUpdate(MDUpdateAction.DELETE, entryType, current)
                        .set(MDEntryPx.FIELD, Prices.format(level.price())));
            }
            entries.addAll(updates);
        }
        return entries.isEmpty()
                ? Optional.empty()
                : Optional.of(beginMessage(MsgType.MARKET_DATA_INCREMENTAL_REFRESH, request)
                        .setGroup(NoMDEntries.FIELD, entries));
    }

    private static OutboundMessage beginMessage(String type, BookRequest request) {
        return OutboundMessage.ofType(type)
                .setRoute(request.route())
                .set(MDReqID.FIELD, request.id())
                .excludeFromResends();
    }

    /** A snapshot of FIX 4.4 has no MDEntryID, so symbol, side and price identify an entry. */
    private static OutboundFields beginUpdate(char action, String entryType, Book book) {
        return new OutboundFields()
                .set(MDUpdateAction.FIELD, action)
                .set(MDEntryType.FIELD, entryType)
                .set(Symbol.FIELD, book.instrument().symbol());
    }

    private static OutboundFields describeLevel(OutboundFields entry, Book book, Book.Level level) {
        return entry.set(MDEntryPx.FIELD, Prices.format(level.price()))
                .set(MDEntrySize.FIELD, level.venueQuantity())
                .set(QuoteCondition.FIELD, book.halted() ? QuoteCondition.CLOSED_INACTIVE : QuoteCondition.OPEN_ACTIVE)
                .set(NumberOfOrders.FIELD, level.postingCount());
    }

    private static List<Book.Level> getLevels(Book book, String entryType) {
        return entryType.equals(BookRequest.BID) ? book.bids() : book.offers();
    }
}
