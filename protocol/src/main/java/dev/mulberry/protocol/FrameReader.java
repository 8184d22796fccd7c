package dev.mulberry.protocol;

import static dev.mulberry.protocol.Protocol.LENGTH_PREFIX_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Splits one connection's byte stream into messages, wherever the reads happen to end.
 *
 * <p>Whole frames are decoded in the caller's buffer; only a frame that spans two reads is copied. Not thread-safe.
 */
public final class FrameReader {
    /** Receives each complete message. */
    @FunctionalInterface
    public interface Handler {
        /** Handles {@code frame}, which is valid only during the call. */
        void onFrame(Frame frame);

        /** Returns whether {@link #readUntilPaused} should stop before the next frame. */
        default boolean isPaused() {
            return false;
        }
    }

    private final Frame frame;
    private final ExpandableArrayBuffer partial = new ExpandableArrayBuffer(0);
    private int partialLength;

    /** A copy of the capacity of {@link #partial}, which saves a cache miss per read. */
    private int bufferBytes;

    public FrameReader() {
        this(new Frame());
    }

    /** Uses {@code frame} as the view of each message. The readers of one thread can share one. */
    public FrameReader(Frame frame) {
        this.frame = frame;
    }

    /**
     * Consumes the next {@code length} bytes of the stream.
     *
     * @throws MalformedFrameException if a frame has an invalid length or belongs to another schema
     */
    public void read(DirectBuffer buffer, int offset, int length, Handler handler) {
        readUntilPaused(buffer, offset, length, handler);
    }

    /** Like {@link #read}, for a handler that can pause. Returns the number of bytes consumed. */
    public int readUntilPaused(DirectBuffer buffer, int offset, int length, Handler handler) {
        int end = offset + length;
        int position = offset;
        while (position < end && !handler.isPaused()) {
            if (partialLength == 0 && end - position >= LENGTH_PREFIX_BYTES) {
                int frameLength = readFrameLength(buffer, position);
                if (frameLength <= end - position) {
                    dispatchFrame(buffer, position, frameLength, handler);
                    position += frameLength;
                    continue;
                }
            }
            position += appendPartial(buffer, position, end - position, handler);
        }
        return position - offset;
    }

    /** Returns the size of the buffer for frames that span two reads. */
    public int getBufferBytes() {
        return bufferBytes;
    }

    /** Discards an incomplete frame, so that the reader can serve a new connection. */
    public void reset() {
        partialLength = 0;
    }

    /** Copies up to the end of the length prefix or, once that is known, of the frame. Returns the bytes consumed. */
    private int appendPartial(DirectBuffer buffer, int offset, int availableBytes, Handler handler) {
        int requiredLength = partialLength < LENGTH_PREFIX_BYTES ? LENGTH_PREFIX_BYTES : readFrameLength(partial, 0);
        int copiedBytes = Math.min(availableBytes, requiredLength - partialLength);
        partial.putBytes(partialLength, buffer, offset, copiedBytes);
        partialLength += copiedBytes;
        bufferBytes = partial.capacity();
        if (partialLength >= LENGTH_PREFIX_BYTES && partialLength == readFrameLength(partial, 0)) {
            partialLength = 0;
            dispatchFrame(partial, 0, requiredLength, handler);
        }
        return copiedBytes;
    }

    private void dispatchFrame(DirectBuffer buffer, int offset, int frameLength, Handler handler) {
        frame.wrap(buffer, offset + LENGTH_PREFIX_BYTES, frameLength - LENGTH_PREFIX_BYTES);
        handler.onFrame(frame);
    }

    private static int readFrameLength(DirectBuffer buffer, int offset) {
        int messageLength = buffer.getInt(offset, LITTLE_ENDIAN);
        if (messageLength < MessageHeaderDecoder.ENCODED_LENGTH || messageLength > Protocol.MAX_MESSAGE_BYTES) {
            throw new MalformedFrameException("message length " + messageLength + " is outside "
                    + MessageHeaderDecoder.ENCODED_LENGTH + ".." + Protocol.MAX_MESSAGE_BYTES);
        }
        return LENGTH_PREFIX_BYTES + messageLength;
    }
}
