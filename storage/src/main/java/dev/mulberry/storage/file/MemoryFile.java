package dev.mulberry.storage.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The contents of one in-memory file, with the undo log that returns it to its last synced state. */
final class MemoryFile {
    static final int SECTOR_BYTES = 512;

    /** What a write or truncation replaced. */
    @SuppressWarnings("ArrayRecordComponent")
    private record UndoRecord(int position, byte[] previousBytes, int previousSize) {}

    private final List<UndoRecord> undoLog = new ArrayList<>();
    /** Zero from {@link #size} onwards. */
    private byte[] bytes;

    private int size;
    private long unreadablePosition = -1;

    MemoryFile(byte[] contents) {
        bytes = contents.clone();
        size = contents.length;
    }

    int getSize() {
        return size;
    }

    byte[] copyContents() {
        return Arrays.copyOf(bytes, size);
    }

    void setUnreadablePosition(long position) {
        unreadablePosition = position;
    }

    int read(long position, byte[] destination, int offset, int length) throws IOException {
        if (position <= unreadablePosition && unreadablePosition < position + length) {
            throw new IOException("Input/output error");
        }
        if (position >= size) {
            return 0;
        }
        int count = (int) Math.min(length, size - position);
        System.arraycopy(bytes, (int) position, destination, offset, count);
        return count;
    }

    void write(int position, byte[] source, int offset, int length) {
        int end = position + length;
        recordUndo(Math.min(position, size), Math.min(end, size));
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
        }
        System.arraycopy(source, offset, bytes, position, length);
        size = Math.max(size, end);
    }

    void truncate(long newSize) {
        if (newSize < size) {
            recordUndo((int) newSize, size);
            resize((int) newSize);
        }
    }

    /** Inverts one bit in both the visible and the durable contents. */
    void flipBit(long bitIndex) {
        sync();
        bytes[(int) (bitIndex / Byte.SIZE)] ^= (byte) (1 << (bitIndex % Byte.SIZE));
    }

    void sync() {
        undoLog.clear();
    }

    void discardUnsyncedChanges() {
        for (UndoRecord undo : undoLog.reversed()) {
            System.arraycopy(undo.previousBytes, 0, bytes, undo.position, undo.previousBytes.length);
            resize(undo.previousSize);
        }
        undoLog.clear();
    }

    /** Keeps a random subset of the unsynced sectors, and a size between the synced and the current one. */
    void tearUnsyncedChanges(RandomGenerator random) {
        if (undoLog.isEmpty()) {
            return;
        }
        byte[] unsynced = copyContents();
        discardUnsyncedChanges();
        double survivalProbability = random.nextInt(3) / 2.0;
        int partialSize = random.nextInt(Math.min(size, unsynced.length), Math.max(size, unsynced.length) + 1);
        resize(random.nextBoolean() ? unsynced.length : partialSize);
        int end = Math.min(size, unsynced.length);
        for (int position = 0; position < end; position += SECTOR_BYTES) {
            if (random.nextDouble() < survivalProbability) {
                System.arraycopy(unsynced, position, bytes, position, Math.min(SECTOR_BYTES, end - position));
            }
        }
    }

    private void recordUndo(int start, int end) {
        undoLog.add(new UndoRecord(start, Arrays.copyOfRange(bytes, start, end), size));
    }

    private void resize(int newSize) {
        if (newSize < size) {
            Arrays.fill(bytes, newSize, size, (byte) 0);
        }
        size = newSize;
    }
}
