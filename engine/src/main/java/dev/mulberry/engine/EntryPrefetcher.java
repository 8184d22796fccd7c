package dev.mulberry.engine;

import static dev.mulberry.engine.event.EventPeeker.getVarintIndex;
import static dev.mulberry.engine.event.EventPeeker.peekVarint;

import dev.mulberry.engine.command.AmendCommandDecoder;
import dev.mulberry.engine.command.CancelCommandDecoder;
import dev.mulberry.engine.command.ImportCommandDecoder;
import dev.mulberry.engine.command.MessageHeaderDecoder;
import dev.mulberry.engine.command.OrderCommandDecoder;
import dev.mulberry.engine.command.PostCommandDecoder;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventPeeker;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.RowPrefetcher;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/**
 * Reads the keys of commands and imported events a window ahead of their execution, and has their rows loaded. It
 * changes no state, and skips what is malformed.
 */
final class EntryPrefetcher {
    /** The misses of this many lookups overlap fully, and their rows stay in the L2 cache. */
    private static final int WINDOW_LOOKUP_COUNT = 96;

    private static final int WINDOW_BYTES = 8192;
    private static final int HEADER_BYTES = MessageHeaderDecoder.ENCODED_LENGTH;
    private static final int SIDE_VALUE_SUM = Side.BUY.value() + Side.SELL.value();

    // Every event that answers a request starts with these fields.
    private static final int ACCOUNT_ID = getVarintIndex(EventType.REPRICED, EventField.ACCOUNT_ID);
    private static final int REQUEST_ID = getVarintIndex(EventType.REPRICED, EventField.REQUEST_ID);
    private static final int INSTRUMENT_ID = getVarintIndex(EventType.REPRICED, EventField.INSTRUMENT_ID);
    private static final int TARGET_ID = getVarintIndex(EventType.REPRICED, EventField.TARGET_REQUEST_ID);

    private static final int FILL_POSTING_ACCOUNT_ID = getVarintIndex(EventType.FILL, EventField.POSTING_ACCOUNT_ID);
    private static final int FILL_POSTING_REQUEST_ID = getVarintIndex(EventType.FILL, EventField.POSTING_REQUEST_ID);
    private static final int POSTED_SIDE = getVarintIndex(EventType.POSTED, EventField.SIDE);
    private static final int ORDER_SIDE = getVarintIndex(EventType.ORDER_EXPIRED, EventField.SIDE);
    private static final int MOVE_INSTRUMENT_ID = getVarintIndex(EventType.PARK, EventField.INSTRUMENT_ID);

    private final RowPrefetcher rows;

    /** The number of upcoming entries that {@link #announceEntry} has scanned. */
    private int announcedEntryCount;

    private int announcedBytes;
    private int scanOffset;
    private int importEndOffset;
    private int importOrigin;
    private int entryEndOffset;

    EntryPrefetcher(ShardState state) {
        rows = new RowPrefetcher(state);
    }

    /** Adds an upcoming entry to the window, and returns whether the window has room for another. */
    boolean announceEntry(DirectBuffer entry, int offset, int length) {
        announcedBytes += length;
        if (announcedBytes > WINDOW_BYTES) {
            return false;
        }
        startScan(entry, offset, length);
        scanWindow(entry, Integer.MAX_VALUE);
        announcedEntryCount++;
        return rows.getLookupCount() < WINDOW_LOOKUP_COUNT;
    }

    void beginEntry(DirectBuffer entry, int offset, int length) {
        startScan(entry, offset, length);
        if (announcedEntryCount > 0) {
            announcedEntryCount--;
            scanOffset = entryEndOffset;
            if (announcedBytes > 0) {
                rows.loadRows();
            }
        }
        announcedBytes = 0;
    }

    /** Loads the rows of the next window, unless the last one included the command or event at {@code offset}. */
    void advanceTo(DirectBuffer entry, int offset) {
        if (offset >= scanOffset) {
            loadWindow(entry, offset);
        }
    }

    private void loadWindow(DirectBuffer entry, int offset) {
        // An import skips its known events, and may end early.
        scanOffset = offset;
        scanWindow(entry, WINDOW_LOOKUP_COUNT);
        rows.loadRows();
    }

    private void startScan(DirectBuffer entry, int offset, int length) {
        scanOffset = offset + EntryWriter.readHeaderLength(entry, offset, length);
        importEndOffset = 0;
        entryEndOffset = offset + length;
    }

    private void scanWindow(DirectBuffer entry, int maxLookupCount) {
        int offset = scanOffset;
        int endOffset = offset + Math.min(entryEndOffset - offset, WINDOW_BYTES);
        while (offset < endOffset && rows.getLookupCount() < maxLookupCount) {
            offset = offset < importEndOffset ? scanEvent(entry, offset) : scanCommand(entry, offset);
        }
        scanOffset = offset;
    }

    /** Returns the offset of the next command, or of an import's first event. */
    private int scanCommand(DirectBuffer entry, int offset) {
        int body = offset + Integer.BYTES + HEADER_BYTES;
        int bodyLength = body > entryEndOffset ? -1 : readInt(entry, offset) - HEADER_BYTES;
        if (bodyLength < 0 || bodyLength > entryEndOffset - body) {
            return entryEndOffset;
        }
        int templateId = entry.getShort(
                offset + Integer.BYTES + MessageHeaderDecoder.templateIdEncodingOffset(), ByteOrder.LITTLE_ENDIAN);
        if (templateId == ImportCommandDecoder.TEMPLATE_ID && bodyLength >= Importer.EVENTS_OFFSET) {
            importEndOffset = body + bodyLength;
            importOrigin = Math.clamp(
                    entry.getByte(body + ImportCommandDecoder.originEncodingOffset()), 0, Protocol.MAX_SITE_COUNT - 1);
            return body + Importer.EVENTS_OFFSET;
        }
        if (templateId == OrderCommandDecoder.TEMPLATE_ID
                && bodyLength >= OrderCommandDecoder.priceProtectionBpsEncodingOffset()) {
            scanOrder(entry, body);
        } else if (templateId == AmendCommandDecoder.TEMPLATE_ID
                && bodyLength >= AmendCommandDecoder.optionsEncodingOffset()) {
            scanAmend(entry, body);
        } else if (templateId == PostCommandDecoder.TEMPLATE_ID
                && bodyLength >= PostCommandDecoder.replacedRequestIdEncodingOffset()) {
            scanPost(entry, body);
        } else if (templateId == CancelCommandDecoder.TEMPLATE_ID && bodyLength >= CancelCommandDecoder.BLOCK_LENGTH) {
            scanCancel(entry, body);
        }
        return body + bodyLength;
    }

    private void scanOrder(DirectBuffer entry, int body) {
        rows.addOrder(
                readInt(entry, body + OrderCommandDecoder.accountIdEncodingOffset()),
                readInt(entry, body + OrderCommandDecoder.instrumentIdEncodingOffset()),
                SIDE_VALUE_SUM - entry.getByte(body + OrderCommandDecoder.sideEncodingOffset()));
    }

    private void scanAmend(DirectBuffer entry, int body) {
        int accountId = readInt(entry, body + AmendCommandDecoder.accountIdEncodingOffset());
        rows.addRequest(accountId);
        rows.addPosting(
                accountId,
                readLong(entry, body + AmendCommandDecoder.targetRequestIdEncodingOffset()),
                readInt(entry, body + AmendCommandDecoder.instrumentIdEncodingOffset()),
                RowPrefetcher.ACCESS_RANK);
    }

    private void scanPost(DirectBuffer entry, int body) {
        int accountId = readInt(entry, body + PostCommandDecoder.accountIdEncodingOffset());
        rows.addRequest(accountId);
        rows.addNewPosting(
                accountId,
                readLong(entry, body + PostCommandDecoder.requestIdEncodingOffset()),
                readInt(entry, body + PostCommandDecoder.instrumentIdEncodingOffset()),
                entry.getByte(body + PostCommandDecoder.sideEncodingOffset()));
    }

    private void scanCancel(DirectBuffer entry, int body) {
        int accountId = readInt(entry, body + CancelCommandDecoder.accountIdEncodingOffset());
        rows.addRequest(accountId);
        rows.addPosting(
                accountId,
                readLong(entry, body + CancelCommandDecoder.targetRequestIdEncodingOffset()),
                readInt(entry, body + CancelCommandDecoder.instrumentIdEncodingOffset()),
                RowPrefetcher.ACCESS_WEIGHTS);
    }

    /** Returns the offset of the next event or command. */
    private int scanEvent(DirectBuffer entry, int offset) {
        if (!EventCodec.hasValidHeader(entry, offset, importEndOffset)) {
            return importEndOffset;
        }
        int length = EventCodec.readLength(entry, offset);
        EventType type = EventCodec.readType(entry, offset);
        if (type != EventType.IMPORTED && type != null) {
            scanFields(entry, offset, EventPeeker.findVarintEnds(entry, offset, length), type);
        }
        return offset + length;
    }

    private void scanFields(DirectBuffer entry, int offset, long varintEnds, EventType type) {
        if (type == EventType.FILL || type == EventType.REPRICED || type == EventType.POSTED) {
            rows.addRemoteRequest(importOrigin, (int) peekVarint(entry, offset, varintEnds, ACCOUNT_ID));
        }
        switch (type) {
            case FILL ->
                scanPosting(
                        entry,
                        offset,
                        varintEnds,
                        FILL_POSTING_ACCOUNT_ID,
                        FILL_POSTING_REQUEST_ID,
                        RowPrefetcher.ACCESS_WEIGHTS);
            case REPRICED, AMENDED ->
                scanPosting(entry, offset, varintEnds, ACCOUNT_ID, TARGET_ID, RowPrefetcher.ACCESS_RANK);
            case CANCEL_PENDING, REDUCTION_STARTED ->
                scanPosting(entry, offset, varintEnds, ACCOUNT_ID, TARGET_ID, RowPrefetcher.ACCESS_WEIGHTS);
            case CANCELLED ->
                scanPosting(entry, offset, varintEnds, ACCOUNT_ID, TARGET_ID, RowPrefetcher.ACCESS_DELETION);
            case POSTING_CLOSED ->
                scanPosting(entry, offset, varintEnds, ACCOUNT_ID, REQUEST_ID, RowPrefetcher.ACCESS_DELETION);
            case POSTED -> scanPosted(entry, offset, varintEnds);
            case ORDER_QUEUED, ORDER_RESTING, ORDER_EXPIRED ->
                rows.addBook(
                        (int) peekVarint(entry, offset, varintEnds, INSTRUMENT_ID),
                        SIDE_VALUE_SUM - (int) peekVarint(entry, offset, varintEnds, ORDER_SIDE),
                        RowPrefetcher.ACCESS_BOOK);
            case PARK, RELEASE, TRANSFER -> scanItems(entry, offset, varintEnds, type);
            default -> {}
        }
    }

    private void scanPosting(
            DirectBuffer entry, int offset, long varintEnds, int accountIndex, int requestIndex, int access) {
        rows.addPosting(
                (int) peekVarint(entry, offset, varintEnds, accountIndex),
                EventPeeker.peekRequestId(entry, offset, varintEnds, requestIndex),
                (int) peekVarint(entry, offset, varintEnds, INSTRUMENT_ID),
                access);
    }

    private void scanPosted(DirectBuffer entry, int offset, long varintEnds) {
        rows.addNewPosting(
                (int) peekVarint(entry, offset, varintEnds, ACCOUNT_ID),
                EventPeeker.peekRequestId(entry, offset, varintEnds, REQUEST_ID),
                (int) peekVarint(entry, offset, varintEnds, INSTRUMENT_ID),
                (int) peekVarint(entry, offset, varintEnds, POSTED_SIDE));
    }

    private void scanItems(DirectBuffer entry, int offset, long varintEnds, EventType type) {
        int instrumentId = (int) peekVarint(entry, offset, varintEnds, MOVE_INSTRUMENT_ID);
        int access = type == EventType.TRANSFER ? RowPrefetcher.ACCESS_WEIGHTS : RowPrefetcher.ACCESS_ROW;
        for (int index = EventPeeker.getFirstItemIndex(type);
                index + 2 < Long.bitCount(varintEnds);
                index += Event.ITEM_WIDTH) {
            rows.addPosting(
                    (int) peekVarint(entry, offset, varintEnds, index),
                    EventPeeker.peekItemRequestId(entry, offset, varintEnds, index),
                    instrumentId,
                    access);
        }
    }

    private static int readInt(DirectBuffer entry, int offset) {
        return entry.getInt(offset, ByteOrder.LITTLE_ENDIAN);
    }

    private static long readLong(DirectBuffer entry, int offset) {
        return entry.getLong(offset, ByteOrder.LITTLE_ENDIAN);
    }
}
