package dev.mulberry.storage.history;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FormatHeader;
import dev.mulberry.storage.StorageFile;
import java.io.Closeable;
import java.io.IOException;

/** Walks the blocks of one segment. Everything it returns is verified; damage is a {@link CorruptDataException}. */
final class BlockCursor implements Closeable {
    private final StorageFile file;
    private IndexAndHash position;
    private long fileOffset;

    BlockCursor(StorageFile file, Segment segment) {
        this(file, segment.previous(), 0);
    }

    /** Starts at the block at {@code fileOffset}, which follows {@code position}. */
    BlockCursor(StorageFile file, IndexAndHash position, long fileOffset) {
        this.file = file;
        this.position = position;
        this.fileOffset = fileOffset;
    }

    /** Returns the log's position before the current block. */
    IndexAndHash getPosition() {
        return position;
    }

    long getFileOffset() {
        return fileOffset;
    }

    BlockHeader readHeader() throws IOException {
        BlockHeader header = BlockHeader.decode(readBytes(0, BlockHeader.SIZE_BYTES), 0);
        if (header == null) {
            throw new CorruptDataException("history block header at position " + fileOffset + " is damaged");
        }
        if (!header.previous().equals(position)) {
            throw new CorruptDataException("history block follows " + header.previous() + ", expected " + position);
        }
        return header;
    }

    KeyFilter readFilter(BlockHeader header) throws IOException {
        return new KeyFilter(readSection(BlockHeader.SIZE_BYTES, header.getFilterBytes(), header.filterChecksum()));
    }

    EventBatch readEvents(BlockHeader header, EventPacker packer) throws IOException {
        return BlockCodec.decodeBlock(header, readBody(header), packer);
    }

    /** Verifies the current block's checksums without decompressing it. */
    void verifyBlock(BlockHeader header) throws IOException {
        readFilter(header);
        readBody(header);
    }

    /** Moves past the current block. */
    void advance(BlockHeader header) {
        position = header.last();
        fileOffset += header.getBlockBytes();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** A sector that the disk cannot read is damage like any other, because peers hold its events. */
    private byte[] readBytes(int offset, int length) throws IOException {
        return file.readExactly(fileOffset + offset, length);
    }

    private byte[] readBody(BlockHeader header) throws IOException {
        return readSection(header.getBodyOffset(), header.bodyBytes(), header.bodyChecksum());
    }

    private byte[] readSection(int offset, int length, int expectedChecksum) throws IOException {
        byte[] bytes = readBytes(offset, length);
        if (FormatHeader.computeChecksum(bytes, 0, length) != expectedChecksum) {
            throw new CorruptDataException("history block after " + position + " does not match its checksum");
        }
        return bytes;
    }
}
