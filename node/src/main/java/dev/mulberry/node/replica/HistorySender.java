package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.ArchiveMissing;
import dev.mulberry.node.replica.TransferMessage.ArchiveRequest;
import dev.mulberry.node.replica.TransferMessage.HistoryData;
import dev.mulberry.node.replica.TransferMessage.HistoryExpired;
import dev.mulberry.node.replica.TransferMessage.HistoryMissing;
import dev.mulberry.node.replica.TransferMessage.HistoryRequest;
import dev.mulberry.node.replica.TransferMessage.HistoryUnavailable;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryGap;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.OriginLog;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Sends one replica's history to one peer, a few pages ahead of its requests. At one page per round trip, a slow
 * network would copy the hot shard's history little faster than it grows.
 *
 * <p>A request for the event after a page in flight acknowledges that page. Any other request restarts the stream. Only
 * one page is read at a time, so repeated requests do not make a slow disk slower.
 */
final class HistorySender {
    /** The index after each unacknowledged page, oldest first. */
    private final ArrayDeque<Long> pageEndIndexes = new ArrayDeque<>();

    private final Replica replica;
    private final ReplicaHistory history;
    private final ReplicaHost host;
    private final int peerId;
    private final int pageBytes;
    private int windowPageCount;
    private int origin;
    private long nextIndex;
    private long toIndex;
    private boolean reading;

    /** Whether the stream began with an {@link ArchiveRequest}, and so includes expired events. */
    private boolean servesArchive;

    /** Separate from {@link #reading}, so that a hung archive delays no other transfer. */
    private boolean readingArchive;

    HistorySender(Replica replica, ReplicaHistory history, ReplicaHost host, int peerId, int pageBytes) {
        this.host = host;
        this.replica = replica;
        this.history = history;
        this.peerId = peerId;
        this.pageBytes = pageBytes;
    }

    void onRequest(HistoryRequest request) {
        HistoryRange range = request.range();
        if (range.origin() == origin && pageEndIndexes.contains(range.fromIndex())) {
            pageEndIndexes.removeIf(endIndex -> endIndex <= range.fromIndex());
            toIndex = range.toIndex();
            if (request.windowPageCount() == 1) {
                // The peer expects no later page to be in flight. It has discarded those that followed its last fetch.
                restartStream(range, servesArchive);
            }
        } else {
            restartStream(range, /* includesArchive= */ false);
        }
        windowPageCount = Math.clamp(request.windowPageCount(), 1, CongestionControl.MAX_CONNECTION_PAGE_COUNT);
        if (range.fromIndex() == 1 && (getLog().isInGap(1) || getLog().getLastIndex() == 0)) {
            replica.sendTransferMessage(peerId, new HistoryMissing(origin, findGapEnd(1)));
        }
        readNextPage();
    }

    void onArchiveRequest(ArchiveRequest request) {
        restartStream(request.range(), /* includesArchive= */ true);
        windowPageCount = 1;
        readNextPage();
    }

    private void restartStream(HistoryRange range, boolean includesArchive) {
        pageEndIndexes.clear();
        origin = range.origin();
        nextIndex = range.fromIndex();
        toIndex = range.toIndex();
        servesArchive = includesArchive;
    }

    private void readNextPage() {
        if (pageEndIndexes.size() >= windowPageCount || nextIndex > toIndex) {
            return;
        }
        if (nextIndex > getLog().getLastIndex() || getLog().isInGap(nextIndex)) {
            reportUnavailableEvent();
            return;
        }
        boolean isArchived =
                servesArchive && nextIndex <= getLog().getStartPosition().index();
        if (isArchived && !readingArchive) {
            readingArchive = true;
            host.addTransferRead(replica, peerId, this::startArchiveRead);
        } else if (!isArchived && !reading) {
            reading = true;
            host.addTransferRead(replica, peerId, this::startRead);
        }
    }

    private void startArchiveRead() {
        int readOrigin = origin;
        long readIndex = nextIndex;
        getLog().readArchived(HistoryQuery.ofRange(nextIndex, toIndex, pageBytes), page -> {
            readingArchive = false;
            if (readOrigin != origin || readIndex != nextIndex) {
                readNextPage();
            } else if (page.getEventCount() > 0) {
                sendPage(page);
                readNextPage();
            } else if (pageEndIndexes.isEmpty()) {
                replica.sendTransferMessage(peerId, new ArchiveMissing(origin));
            }
        });
    }

    private void startRead() {
        OriginLog log = getLog();
        int readOrigin = origin;
        long readIndex = nextIndex;
        log.read(HistoryQuery.ofRange(nextIndex, Math.min(toIndex, log.getLastIndex()), pageBytes), page -> {
            reading = false;
            if (readOrigin != origin || readIndex != nextIndex) {
                readNextPage();
            } else if (page.getEventCount() > 0) {
                sendPage(page);
                readNextPage();
            } else if (page.getStatus() == HistoryPage.Status.EXPIRED) {
                replica.sendTransferMessage(peerId, new HistoryExpired(origin, log.getStartPosition()));
            } else {
                reportUnavailableEvent();
            }
        });
    }

    /** The acknowledgement of the last page in flight repeats the request, so only that one is refused. */
    private void reportUnavailableEvent() {
        if (pageEndIndexes.isEmpty()) {
            replica.sendTransferMessage(peerId, new HistoryUnavailable(origin, nextIndex, findGapEnd(nextIndex)));
        }
    }

    private OriginLog getLog() {
        return history.getFiles().getLog(origin);
    }

    /**
     * Returns the end of the adjacent gaps that include {@code index}, or {@link IndexAndHash#UNKNOWN} if no stored
     * event follows.
     */
    private IndexAndHash findGapEnd(long index) {
        IndexAndHash end = IndexAndHash.UNKNOWN;
        for (HistoryGap gap : getLog().getGaps()) {
            if (gap.contains(index) || gap.previous().equals(end)) {
                end = gap.last();
            }
        }
        return end.index() == getLog().getLastIndex() ? IndexAndHash.UNKNOWN : end;
    }

    private void sendPage(HistoryPage page) {
        replica.sendTransferMessage(peerId, new HistoryData(origin, viewEvents(page)));
        nextIndex += page.getEventCount();
        pageEndIndexes.add(nextIndex);
    }

    /** Returns a list without copying: each element is valid until the next is read. */
    static List<HistoryEvent> viewEvents(HistoryPage page) {
        return new AbstractList<>() {
            @Override
            public HistoryEvent get(int index) {
                return page.getEvent(index);
            }

            @Override
            public int size() {
                return page.getEventCount();
            }
        };
    }
}
