package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.ArchiveMissing;
import dev.mulberry.node.replica.TransferMessage.ArchiveRequest;
import dev.mulberry.node.replica.TransferMessage.HistoryData;
import dev.mulberry.node.replica.TransferMessage.HistoryExpired;
import dev.mulberry.node.replica.TransferMessage.HistoryMissing;
import dev.mulberry.node.replica.TransferMessage.HistoryRequest;
import dev.mulberry.node.runtime.NodeId;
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
 * Sends one replica's history to one peer, a few pages ahead of its requests. At one page per round trip, a slow network
 * would copy the hot shard's history little faster than it grows.
 *
 * <p>A request for the event after a page in flight acknowledges that page. Any other request restarts the stream. Only one
 * page is read at a time, so repeated requests do not make a slow disk slower.
 */
final class HistorySender {
    private static final int WINDOW_PAGE_COUNT = 8;

    /** The round trip to another site limits the stream to this many pages in about 70 ms. */
    private static final int REMOTE_WINDOW_PAGE_COUNT = 16;

    /** The index after each unacknowledged page, oldest first. */
    private final ArrayDeque<Long> pageEndIndexes = new ArrayDeque<>();

    private final Replica replica;
    private final ReplicaHistory history;
    private final ReplicaHost host;
    private final int peerId;
    private final int pageBytes;
    private final int windowPageCount;
    private int origin;
    private long nextIndex;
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
        boolean isRemote = NodeId.getSite(peerId) != host.getNodeContext().getSite();
        windowPageCount = isRemote ? REMOTE_WINDOW_PAGE_COUNT : WINDOW_PAGE_COUNT;
    }

    void onRequest(HistoryRequest request) {
        if (request.origin() == origin && pageEndIndexes.contains(request.fromIndex())) {
            pageEndIndexes.removeIf(endIndex -> endIndex <= request.fromIndex());
        } else {
            restartStream(request.origin(), request.fromIndex(), /* includesArchive= */ false);
        }
        readNextPage();
    }

    void onArchiveRequest(ArchiveRequest request) {
        restartStream(request.origin(), request.fromIndex(), /* includesArchive= */ true);
        readNextPage();
    }

    private void restartStream(int newOrigin, long fromIndex, boolean includesArchive) {
        pageEndIndexes.clear();
        origin = newOrigin;
        nextIndex = fromIndex;
        servesArchive = includesArchive;
    }

    private void readNextPage() {
        if (pageEndIndexes.size() >= windowPageCount) {
            return;
        }
        boolean isArchived = servesArchive
                && nextIndex
                        <= history.getFiles().getLog(origin).getStartPosition().index();
        if (isArchived && !readingArchive) {
            readingArchive = true;
            host.addTransferRead(this::startArchiveRead);
        } else if (!isArchived && !reading) {
            reading = true;
            host.addTransferRead(this::startRead);
        }
    }

    private void startArchiveRead() {
        int readOrigin = origin;
        long readIndex = nextIndex;
        history.getFiles()
                .getLog(origin)
                .readArchived(HistoryQuery.ofRange(nextIndex, Long.MAX_VALUE, pageBytes), page -> {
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
        OriginLog log = history.getFiles().getLog(origin);
        if (nextIndex == 1 && log.getStartPosition().index() == 0) {
            reportMissingPrefix(log);
        }
        if (nextIndex > log.getLastIndex()) {
            reading = false;
            return;
        }
        int readOrigin = origin;
        long readIndex = nextIndex;
        log.read(HistoryQuery.ofRange(nextIndex, log.getLastIndex(), pageBytes), page -> {
            reading = false;
            if (readOrigin != origin || readIndex != nextIndex) {
                readNextPage();
            } else if (page.getEventCount() > 0) {
                sendPage(page);
                readNextPage();
            } else if (page.getStatus() == HistoryPage.Status.EXPIRED) {
                replica.sendTransferMessage(peerId, new HistoryExpired(origin, log.getStartPosition()));
            }
        });
    }

    private void reportMissingPrefix(OriginLog log) {
        IndexAndHash firstStored = IndexAndHash.START;
        for (HistoryGap gap : log.getGaps()) {
            if (gap.previous().equals(firstStored)) {
                firstStored = gap.last();
            }
        }
        if (firstStored.index() == log.getLastIndex()) {
            firstStored = IndexAndHash.UNKNOWN;
        }
        if (firstStored.index() > 0) {
            replica.sendTransferMessage(peerId, new HistoryMissing(origin, firstStored));
        }
    }

    private void sendPage(HistoryPage page) {
        replica.sendTransferMessage(peerId, new HistoryData(origin, viewEvents(page)));
        nextIndex += page.getEventCount();
        pageEndIndexes.add(nextIndex);
    }

    /** Returns a list without copying: each element is valid until the next is read. */
    private static List<HistoryEvent> viewEvents(HistoryPage page) {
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
