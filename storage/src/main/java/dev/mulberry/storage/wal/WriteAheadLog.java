package dev.mulberry.storage.wal;

import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.StorageFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * A node's write-ahead log of opaque (group, bytes) records.
 *
 * <p>Each loop appends through its own {@link WalAppender}. One writer thread, which the runtime provides, repeats
 * {@code if (writeBatch()) syncBatch(); else park();}. Whatever all loops appended during one write becomes the next
 * batch, so batches grow with load. A writer with asynchronous I/O uses {@link #collectBatch} and {@link #exportBatch}.
 *
 * <p>The log is read only at start. Space returns when groups {@link #release} their records after a checkpoint. If
 * they are late the log grows rather than stalls, because the checkpoints themselves must be written. Methods not
 * marked as the writer's are thread-safe.
 */
public final class WriteAheadLog implements Closeable {
    /** Group ids are below this. */
    public static final int MAX_GROUP_COUNT = 128;

    private static final int MIN_SEGMENT_COUNT = 16;
    private static final int MAX_SEGMENT_BYTES = 64 << 20;
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final int MAX_APPENDER_BYTES = 8 << 20;

    private final List<WalAppender> appenders = new CopyOnWriteArrayList<>();
    private final SegmentPins pins = new SegmentPins();
    private final AtomicLong writtenBytes = new AtomicLong();
    private final int segmentCount;
    private final int segmentBytes;
    private boolean wasDamaged;
    private volatile Runnable writerWakeup = () -> {};

    // Owned by the writer.
    private final long[] lastPositionsByGroup = SegmentPins.createPositionTable();
    private final SegmentFiles files;
    private final BatchBuffer batch;
    private StorageFile file;
    private int fileOffset;
    private long segmentNumber;
    private long firstLiveSegmentNumber;
    private long batchNumber;
    private LongConsumer syncListener = _ -> {};
    private WriterState state = WriterState.IDLE;

    /** The state is FAILED during each I/O call, so that any exception leaves it there. */
    private enum WriterState {
        IDLE,
        COLLECTED,
        WRITTEN,
        EXPORTED,
        FAILED
    }

    private WriteAheadLog(FileSystem fileSystem, long sizeBytes, RecordHandler handler) throws IOException {
        segmentCount = Math.max(MIN_SEGMENT_COUNT, Math.toIntExact(Math.ceilDiv(sizeBytes, MAX_SEGMENT_BYTES)));
        segmentBytes = BitUtil.align((int) Math.ceilDiv(sizeBytes, segmentCount), fileSystem.getBlockBytes());
        files = new SegmentFiles(fileSystem);
        batch = new BatchBuffer(fileSystem.getBlockBytes());
        RecordHandler pinningHandler = (group, buffer, offset, length) -> {
            lastPositionsByGroup[group] = 0;
            handler.onRecord(group, buffer, offset, length);
        };
        LogReplay.Result replay = new LogReplay(
                        fileSystem, files, pinningHandler, () -> pins.addSealedSegment(lastPositionsByGroup))
                .replayLog();
        files.prewriteFiles(segmentCount, segmentBytes);
        wasDamaged = replay.isDamaged();
        batchNumber = replay.nextBatchNumber();
        firstLiveSegmentNumber = replay.firstLiveSegmentNumber();
        // Each run starts a new segment, so that the remains of a torn batch never precede valid ones.
        segmentNumber = replay.lastSegmentNumber() + 1;
        file = files.acquireFile(segmentNumber, firstLiveSegmentNumber);
    }

    /**
     * Replays the log into {@code handler}, and creates and pre-writes files up to {@code sizeBytes}. Blocks.
     *
     * <p>The handler gets a contiguous range of each group's records. The range may begin with released records. On an
     * undamaged disk it includes every durable record that was not released; after damage it may end at any record.
     */
    public static WriteAheadLog open(FileSystem fileSystem, long sizeBytes, RecordHandler handler) throws IOException {
        if (sizeBytes <= 0) {
            throw new IllegalArgumentException("sizeBytes must be positive: " + sizeBytes);
        }
        return new WriteAheadLog(fileSystem, sizeBytes, handler);
    }

    /** Returns the paths of the log's files, without the other files of its directory. */
    public static List<String> listPaths(FileSystem fileSystem) throws IOException {
        return SegmentFiles.listPaths(fileSystem);
    }

    /**
     * Throws if a file of the open log has been deleted. Writes to it would still succeed, but survive no restart.
     * Blocks.
     */
    public void verifyFilesExist() throws IOException {
        files.verifyFilesExist();
    }

    /**
     * Returns whether a replay since the last {@link #recordLoss} found proof that durable records were lost. A lost
     * end can leave no proof.
     */
    public boolean wasDamaged() {
        return wasDamaged;
    }

    /** Durably sets {@link #wasDamaged}, on evidence from outside the log. Blocks, and precedes {@link #recordLoss}. */
    public void markDamaged() throws IOException {
        wasDamaged = true;
        files.recordDamage(true);
    }

    /** Returns the number of the next batch. Numbers rise across restarts unless batches are lost. Writer only. */
    public long getNextBatchNumber() {
        return batchNumber;
    }

    /**
     * Makes the writer pass {@link #getNextBatchNumber} to {@code listener} after each sync, and before any appender's
     * durable position advances. Call it before the writer starts.
     */
    public void setSyncListener(LongConsumer listener) {
        syncListener = listener;
    }

    /**
     * Commits {@code lossRecord} for each of {@code groups}. Later starts replay those records, and no longer report
     * the damage. Blocks, and is called before any other record is appended.
     */
    public void recordLoss(List<Integer> groups, DirectBuffer lossRecord) throws IOException {
        if (!groups.isEmpty()) {
            WalAppender appender = createAppender(() -> {});
            groups.forEach(group -> appender.append(group, lossRecord, 0, lossRecord.capacity()));
            while (writeBatch()) {
                syncBatch();
            }
            appenders.remove(appender);
            // The records count as replayed ones, and the writer expects to begin with an empty segment.
            groups.forEach(group -> lastPositionsByGroup[group] = 0);
            startNextSegment();
        }
        files.recordDamage(false);
    }

    /** Creates a loop's appender. The writer calls {@code durabilityListener} when its durable position advances. */
    public WalAppender createAppender(Runnable durabilityListener) {
        int capacityBytes = (int) Math.min(MAX_APPENDER_BYTES, (long) segmentBytes * segmentCount / 4);
        WalAppender appender = new WalAppender(this, capacityBytes, durabilityListener);
        appenders.add(appender);
        return appender;
    }

    /** Sets what {@link WalAppender#flush} calls to make the writer run. */
    public void setWriterWakeup(Runnable writerWakeup) {
        this.writerWakeup = writerWakeup;
    }

    /**
     * Declares the records of {@code group} up to {@code position} dead, replayed ones included. Pass the appender's
     * position from just before the checkpoint, once the checkpoint and its snapshot are durable. A group that left the
     * node must be released too.
     */
    public void release(int group, long position) {
        pins.release(group, position);
    }

    /** Returns how many full segments cannot be reused because of {@code group}; the highest count is most urgent. */
    public int getPinnedSegmentCount(int group) {
        return pins.getPinnedSegmentCount(group);
    }

    /** Returns how many segments the log has unless a late checkpoint makes it grow. */
    public int getSegmentCount() {
        return segmentCount;
    }

    /** Returns the size on disk of all batches that have become durable since the log was opened. Thread-safe. */
    public long getWrittenBytes() {
        return writtenBytes.get();
    }

    /**
     * Returns whether {@code group} pins three quarters of the log, so that its checkpoint can be deferred no longer.
     */
    public boolean isCheckpointOverdue(int group) {
        return getPinnedSegmentCount(group) >= segmentCount * 3 / 4;
    }

    /**
     * Writes the pending records as one batch. Writer only. After an exception the log accepts no further call.
     *
     * @return false if there were none; otherwise {@link #syncBatch} must follow
     */
    public boolean writeBatch() throws IOException {
        if (!collectBatch()) {
            return false;
        }
        writeCollectedBatch();
        return true;
    }

    /** Returns whether {@link #collectBatch} would find a record. Writer only. */
    public boolean hasPendingRecords() {
        for (int i = 0; i < appenders.size(); i++) {
            if (appenders.get(i).getQueue().hasRecords()) {
                return true;
            }
        }
        return false;
    }

    /**
     * Makes one batch of the pending records, without I/O. Writer only.
     *
     * @return false if there were none; otherwise {@link #writeCollectedBatch} or {@link #exportBatch} must follow
     */
    public boolean collectBatch() {
        beginWriterStep(WriterState.IDLE);
        collectRecords();
        if (batch.getPayloadBytes() == 0) {
            state = WriterState.IDLE;
            return false;
        }
        state = WriterState.COLLECTED;
        return true;
    }

    /**
     * Returns false if the collected batch is the first of this run or needs a new file. Either may change the
     * {@linkplain #getPoolPaths pool}, which blocks. Writer only.
     */
    public boolean canExportBatch() {
        return fileOffset > 0 && (!isSegmentFull() || files.canReuseOldestFile(firstLiveSegmentNumber));
    }

    /**
     * Copies the collected batch to the start of {@code destination}, without I/O. The caller writes it durably to
     * {@link #getSegmentPath}, and then calls {@link #completeExportedBatch}. Writer only.
     *
     * @return the batch's position in the file, which is 0 if the segment's path has changed
     */
    public long exportBatch(MutableDirectBuffer destination) {
        beginWriterStep(WriterState.COLLECTED);
        if (!canExportBatch()) {
            throw new IllegalStateException("batch " + batchNumber + " may need a new file, so it cannot be exported");
        }
        if (isSegmentFull()) {
            file = files.reuseOldestFile(segmentNumber + 1);
            advanceSegment();
        }
        int position = fileOffset;
        destination.putBytes(0, batch.encode(segmentNumber, firstLiveSegmentNumber, batchNumber++), 0, getBatchBytes());
        fileOffset += getBatchBytes();
        state = WriterState.EXPORTED;
        return position;
    }

    /** Advances and notifies the appenders of the exported batch, which must be durable. Writer only. */
    public void completeExportedBatch() {
        beginWriterStep(WriterState.EXPORTED);
        publishDurablePositions();
        state = WriterState.IDLE;
    }

    /** Returns the path of the current segment's file. Writer only. */
    public String getSegmentPath() {
        return files.getNewestPath();
    }

    /** Returns the paths of all files that an exported batch can go to. Writer only. */
    public List<String> getPoolPaths() {
        return files.getRecordedPaths();
    }

    /** Writes the collected batch. {@link #syncBatch} must follow. Writer only. */
    public void writeCollectedBatch() throws IOException {
        beginWriterStep(WriterState.COLLECTED);
        if (isSegmentFull()) {
            startNextSegment();
        }
        byte[] bytes = batch.encode(segmentNumber, firstLiveSegmentNumber, batchNumber++);
        file.write(fileOffset, bytes, 0, batch.getPaddedBytes());
        fileOffset += batch.getPaddedBytes();
        state = WriterState.WRITTEN;
    }

    /** Makes the written batch durable, then advances and notifies its appenders. Writer only. */
    public void syncBatch() throws IOException {
        beginWriterStep(WriterState.WRITTEN);
        file.sync();
        publishDurablePositions();
        state = WriterState.IDLE;
    }

    /** Returns the size on disk of the latest batch. Writer only. */
    public int getBatchBytes() {
        return batch.getPaddedBytes();
    }

    /** Closes the files once the writer has stopped. Pending records are dropped, as in a crash. */
    @Override
    public void close() throws IOException {
        files.close();
    }

    boolean isFull() {
        int limit = 2 * segmentCount;
        return pins.getSealedSegmentCount() >= limit && pins.getMaxPinnedSegmentCount() >= limit;
    }

    void wakeWriter() {
        writerWakeup.run();
    }

    private void beginWriterStep(WriterState expected) {
        if (state != expected) {
            throw new IllegalStateException("write-ahead log writer is " + state + ", expected " + expected);
        }
        state = WriterState.FAILED;
    }

    private void publishDurablePositions() {
        writtenBytes.setRelease(writtenBytes.getPlain() + getBatchBytes());
        syncListener.accept(batchNumber);
        for (int i = 0; i < appenders.size(); i++) {
            appenders.get(i).publishDurablePosition();
        }
    }

    private void collectRecords() {
        batch.clear();
        int maxPayloadBytes = Math.min(MAX_BATCH_BYTES, segmentBytes / 2);
        int appenderCount = appenders.size();
        for (int i = 0; i < appenderCount; i++) {
            // The first appender rotates, so that one busy loop cannot starve the others.
            WalAppender appender = appenders.get((int) ((batchNumber + i) % appenderCount));
            appender.getQueue().drainTo(batch, maxPayloadBytes, lastPositionsByGroup);
        }
    }

    /** Returns whether the collected batch must start the next segment. */
    private boolean isSegmentFull() {
        return fileOffset > 0 && fileOffset + batch.getPaddedBytes() > segmentBytes;
    }

    private void startNextSegment() throws IOException {
        // If the new segment's first write tears, replay trusts the sealed segment's header. The file is therefore
        // chosen by that header's first live number, not by the one that advanceSegment computes.
        file = files.acquireFile(segmentNumber + 1, firstLiveSegmentNumber);
        advanceSegment();
    }

    private void advanceSegment() {
        segmentNumber++;
        fileOffset = 0;
        // The positions include the batch that did not fit, which at worst pins the sealed segment a little longer.
        pins.addSealedSegment(lastPositionsByGroup);
        pins.removeUnpinnedSegments();
        firstLiveSegmentNumber = segmentNumber - pins.getSealedSegmentCount();
    }
}
