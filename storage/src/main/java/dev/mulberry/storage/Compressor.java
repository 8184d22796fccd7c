package dev.mulberry.storage;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import org.agrona.BitUtil;

/**
 * A background thread's reusable Zstandard context and buffers.
 *
 * <p>The buffers are off the heap because the library passes a heap array in a critical native call. Every safepoint of
 * the JVM would wait for that call, on a thread of low priority, with all loops stopped.
 */
public final class Compressor {
    private static final int COMPRESSION_LEVEL = 1;

    // Longer matches and a hash table that fits the L1 cache take a quarter less time on snapshots, for 3% more bytes.
    private static final int MIN_MATCH_BYTES = 7;
    private static final int HASH_TABLE_BITS = 12;

    private static final ThreadLocal<Compressor> INSTANCES = ThreadLocal.withInitial(Compressor::new);

    private final ZstdCompressCtx context = new ZstdCompressCtx()
            .setLevel(COMPRESSION_LEVEL)
            .setMinMatch(MIN_MATCH_BYTES)
            .setHashLog(HASH_TABLE_BITS);
    private ByteBuffer input = ByteBuffer.allocateDirect(0);
    private ByteBuffer output = ByteBuffer.allocateDirect(0);

    private Compressor() {}

    /** Returns the first {@code length} bytes of {@code source} as one frame, valid until this thread's next call. */
    public static ByteBuffer compressFrame(byte[] source, int length) {
        Compressor compressor = INSTANCES.get();
        compressor.ensureCapacity(length);
        compressor.input.put(0, source, 0, length);
        ByteBuffer frame = compressor.output.clear();
        return frame.limit(
                compressor.context.compressDirectByteBuffer(frame, 0, frame.capacity(), compressor.input, 0, length));
    }

    private void ensureCapacity(int length) {
        if (length >= input.capacity()) {
            input = ByteBuffer.allocateDirect(BitUtil.findNextPositivePowerOfTwo(length + 1));
            output = ByteBuffer.allocateDirect(Math.toIntExact(Zstd.compressBound(input.capacity())));
        }
    }
}
