package dev.mulberry.node.shipping;

import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.BackgroundWork;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.shard.BackgroundCredit;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shipping.codec.Urgency;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Sends one origin log to one other site, as far as that site's latest request allows. Recent events come from the
 * history's tail in memory, and older ones from its files, one page at a time. A backlog travels on the bulk
 * connection, and so do recent events beyond the {@link LiveWindow}. A replacement site needs the log from its first
 * event, so it is served from the archive as well.
 *
 * <p>The receiver cannot tell a lost page from one that waits on a slow link. So when it restarts a backlog, only a
 * <em>probe</em> of one event is sent again. That arrives after the earlier pages, which are therefore lost only if the
 * receiver then holds the probe and nothing more.
 */
final class OutboundStream {
    /** The least {@link LiveWindow} of all shards together: half a second at 1 Mbit/s. */
    private static final int MIN_LIVE_BYTES = 64 << 10;

    private final Shard shard;
    private final ShippingSender sender;
    private final SiteLink link;
    private final Runnable pollRequester;
    private final int origin;
    private final int maxBatchBytes;
    private final int maxPageBytes;
    private final LiveWindow liveWindow;
    private final BackgroundCredit credit;
    private final DeliveryMonitor delivery = new DeliveryMonitor();
    private final HistoryEvent event = new HistoryEvent();
    private final LongAdder historyReadCounter;
    private final LongAdder failedReadCounter;

    private int streamId;
    private long nextIndex = 1;
    private long limitIndex;
    private long lastBulkIndex;

    /** The index of the probe that the receiver does not hold yet, or 0. */
    private long probeIndex;

    /** Where the stream continues if the probe shows no loss. */
    private long resumeIndex;

    private boolean isReading;
    private long missingIndex;

    /** Whether the last batch was part of a backlog, which is background work. */
    private boolean isInBacklog;

    OutboundStream(Shard shard, ShippingSender sender, SiteLink link, int origin, Runnable pollRequester) {
        this.pollRequester = pollRequester;
        this.shard = shard;
        this.sender = sender;
        this.link = link;
        this.origin = origin;
        credit = new BackgroundCredit(shard, BackgroundWork.BACKLOG_EXPORT, pollRequester);
        NodeContext node = shard.getNodeContext();
        maxBatchBytes = node.getSettings().scaleSize(32 << 10, 256);
        maxPageBytes = node.getSettings().scaleSize(256 << 10, 2048);
        liveWindow = new LiveWindow(
                node.getSettings().scaleSize(MIN_LIVE_BYTES / node.getTopology().getShardCount(), 1024));
        historyReadCounter = node.getCounters().getCounter("shipping_history_reads");
        failedReadCounter = node.getCounters().getCounter("shipping_failed_history_reads");
    }

    void applyRequest(LogProgress request, boolean isNewSession) {
        liveWindow.acknowledgeBatches(request.receivedIndex());
        delivery.recordRequest(request, isNewSession, link.isBehind(shard.getEngine(), origin), getNowNanos());
        long firstMissingIndex = Math.max(1, request.receivedIndex() + 1);
        boolean isRestart = isNewSession || request.streamId() != streamId;
        if (isNewSession) {
            lastBulkIndex = 0;
            probeIndex = 0;
        } else if (probeIndex != 0 && request.receivedIndex() >= probeIndex) {
            nextIndex = request.receivedIndex() > probeIndex ? resumeIndex : firstMissingIndex;
            probeIndex = 0;
        }
        if (isRestart) {
            resumeIndex = probeIndex == 0 ? nextIndex : resumeIndex;
            probeIndex = firstMissingIndex < Math.min(lastBulkIndex, resumeIndex - 1) ? firstMissingIndex : 0;
        }
        nextIndex = isRestart ? firstMissingIndex : Math.max(nextIndex, firstMissingIndex);
        streamId = request.streamId();
        limitIndex = probeIndex == 0 ? request.limitIndex() : Math.min(request.limitIndex(), probeIndex);
    }

    /** Sends nothing more until the next request. */
    void suspendSending() {
        limitIndex = 0;
    }

    /** Returns whether the other site waits for an event that is neither in the history nor in the archive. */
    boolean isArchiveMissing() {
        return missingIndex == nextIndex;
    }

    boolean isDeliveryDelayed() {
        return delivery.isDelayed();
    }

    long getNextIndex() {
        return nextIndex;
    }

    boolean hasSendableEvents() {
        return hasRequestedEvents() && (!isInBacklog || credit.requestCredit());
    }

    /**
     * Continues a backlog, and returns the next deadline. Waiting for a tick as well would make it slower than its log
     * grows.
     */
    long pollBacklog(long nowNanos) {
        if (isInBacklog && hasSendableEvents()) {
            sendNextBatch(Urgency.NONE);
        }
        return isInBacklog && hasSendableEvents() ? nowNanos : Loop.NO_DEADLINE;
    }

    /** Sends one batch from memory, or starts to read one from disk. Requires {@link #hasSendableEvents}. */
    void sendNextBatch(Urgency urgency) {
        OriginLog log = shard.getHistory().getLog(origin);
        if (!log.readRecent(nextIndex, event)) {
            long fromIndex = nextIndex;
            isReading = true;

            historyReadCounter.increment();
            // Sending a page is one step of the loop, which a busy node keeps short.
            int pageBytes = shard.getLoopContext().getLoadPressure() > 0 ? maxPageBytes / 4 : maxPageBytes;
            long archivedIndex = log.getStartPosition().index();
            Consumer<HistoryPage> callback = page -> sendPage(fromIndex, page);
            if (fromIndex <= archivedIndex) {
                log.readArchived(
                        HistoryQuery.ofRange(fromIndex, Math.min(limitIndex, archivedIndex), pageBytes), callback);
            } else {
                log.read(HistoryQuery.ofRange(fromIndex, limitIndex, pageBytes), callback);
            }
            return;
        }
        long firstTimestamp = event.getTimestamp();
        sender.startBatch(origin, nextIndex);
        sender.addToBatch(event, 1);
        for (long index = nextIndex + 1;
                index <= limitIndex
                        && sender.getBatchBytes() < maxBatchBytes
                        && log.readRecentRange(index, limitIndex, maxBatchBytes - sender.getBatchBytes(), event);
                index = event.getIndex() + 1) {
            sender.addToBatch(event, (int) (event.getIndex() - index + 1));
        }
        finishBatch(firstTimestamp, urgency);
    }

    private boolean hasRequestedEvents() {
        return !isReading
                && nextIndex <= limitIndex
                && nextIndex <= shard.getEngine().getLastIndex(origin);
    }

    private void sendPage(long fromIndex, HistoryPage page) {
        isReading = false;
        pollRequester.run();
        if (fromIndex != nextIndex || !hasRequestedEvents()) {
            return;
        }
        if (page.getEventCount() == 0) {
            failedReadCounter.increment();
            missingIndex = page.getStatus() == HistoryPage.Status.EXPIRED ? fromIndex : 0;
            suspendSending();
            return;
        }
        sender.startBatch(origin, fromIndex);
        for (int row = 0; row < page.getEventCount(); row++) {
            sender.addToBatch(page.getEvent(row), 1);
        }
        finishBatch(page.getEvent(0).getTimestamp(), Urgency.NONE);
    }

    private void finishBatch(long firstTimestamp, Urgency urgency) {
        int destination = Address.ofShard(link.getLeaderNodeId(), shard.getShardId());
        boolean isBacklog =
                LogProgress.isBacklog(firstTimestamp, shard.getEngine().getLastTimestamp(origin));
        long nowNanos = getNowNanos();
        boolean isProbe = probeIndex != 0;
        boolean isBulk = isBacklog || isProbe || !liveWindow.hasCapacity(sender.getBatchBytes(), nowNanos);
        int sentCount = sender.sendBatch(isBulk ? Address.toBulk(destination) : destination, urgency);
        if (sentCount > 0 && !isProbe) {
            liveWindow.addBatch(nextIndex, nextIndex + sentCount - 1, sender.getBatchBytes(), nowNanos);
        }
        nextIndex += sentCount;
        delivery.recordSend(nextIndex - 1);
        if (isBulk) {
            lastBulkIndex = Math.max(lastBulkIndex, nextIndex - 1);
        }
        isInBacklog = isBacklog;
        if (isBacklog) {
            credit.spendRows(sentCount);
        }
        if (sentCount == 0) {
            suspendSending();
        }
    }

    private long getNowNanos() {
        return shard.getLoopContext().getTimeSource().getMonotonicNanos();
    }
}
