package dev.mulberry.fix.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits a byte stream into messages with a correct BodyLength and CheckSum. Garbled bytes are skipped up to the next
 * BeginString, and the sequence gap then causes a resend. A garbled or oversized first message is an error.
 *
 * <p>A later message above {@link Framing#MAX_MESSAGE_BYTES} is truncated to one byte more than that, which suffices
 * for its Reject. It must use up its sequence number, or the client would resend it for ever, ahead of its cancels.
 */
public final class FixFrameDecoder extends ByteToMessageDecoder {
    private static final Logger LOGGER = LoggerFactory.getLogger(FixFrameDecoder.class);

    /** Accepts any FIX version, so that the session layer can name a wrong one. */
    private static final Pattern HEADER = Pattern.compile("8=FIXT?\\.[0-9]\\.[0-9]\\x019=([0-9]{1,12})\\x0135=");

    private static final int MAX_HEADER_BYTES = 32;

    /** Bounds the memory of a client that is not authenticated. */
    private static final int MAX_FIRST_BODY_BYTES = 9_999;

    /** Each one costs a pass over a whole body, and may advance by only a few bytes. */
    private static final int MAX_WRONG_CHECKSUM_COUNT = 1_000;

    private final Matcher header = HEADER.matcher("");
    private boolean firstMessageReceived;
    private boolean garbledMessageLogged;
    private int wrongChecksumCount;

    /** The start of the oversized message that is being skipped. */
    private @Nullable String truncatedText;

    /** What remains of that message before its trailer. */
    private long skippedBytesLeft;

    private int skippedByteSum;

    @Override
    @SuppressWarnings("JdkObsolete") // hitEnd tells an incomplete header from an invalid one.
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
        if (truncatedText != null) {
            skipOversizedMessage(truncatedText, input, messages);
            return;
        }
        header.reset(
                input.toString(input.readerIndex(), Math.min(MAX_HEADER_BYTES, input.readableBytes()), ISO_8859_1));
        if (!header.lookingAt()) {
            if (!header.hitEnd()) {
                skipGarbledBytes(context, input);
            }
            return;
        }
        long bodyLength = Long.parseLong(header.group(1));
        if (!firstMessageReceived && bodyLength > MAX_FIRST_BODY_BYTES) {
            throw discardInput(input, "BodyLength " + bodyLength + " of the Logon exceeds " + MAX_FIRST_BODY_BYTES);
        }
        long declaredLength = header.end(1) + 1 + bodyLength + Framing.TRAILER_LENGTH;
        int length = (int) Math.min(declaredLength, Framing.MAX_MESSAGE_BYTES + 1);
        if (input.readableBytes() < length) {
            return;
        }
        if (length > Framing.MAX_MESSAGE_BYTES) {
            truncatedText = input.toString(input.readerIndex(), length, ISO_8859_1);
            skippedBytesLeft = declaredLength - Framing.TRAILER_LENGTH;
            skippedByteSum = 0;
            skipOversizedMessage(truncatedText, input, messages);
            return;
        }
        int trailerOffset = length - Framing.TRAILER_LENGTH;
        if (input.getByte(input.readerIndex() + trailerOffset - 1) == Framing.SOH) {
            String text = input.toString(input.readerIndex(), length, ISO_8859_1);
            if (Framing.hasValidChecksum(text)) {
                input.skipBytes(length);
                firstMessageReceived = true;
                messages.add(text);
                return;
            }
            if (++wrongChecksumCount > MAX_WRONG_CHECKSUM_COUNT) {
                throw discardInput(input, "over " + MAX_WRONG_CHECKSUM_COUNT + " messages had a wrong CheckSum");
            }
        }
        skipGarbledBytes(context, input);
    }

    /** Discards the message's bytes as they arrive, and emits {@code text} if its CheckSum is correct. */
    private void skipOversizedMessage(String text, ByteBuf input, List<Object> messages) {
        for (; skippedBytesLeft > 0 && input.isReadable(); skippedBytesLeft--) {
            skippedByteSum += input.readUnsignedByte();
        }
        if (skippedBytesLeft == 0 && input.readableBytes() >= Framing.TRAILER_LENGTH) {
            truncatedText = null;
            if (Framing.formatTrailer(skippedByteSum)
                    .contentEquals(input.readCharSequence(Framing.TRAILER_LENGTH, ISO_8859_1))) {
                messages.add(text);
            }
        }
    }

    private void skipGarbledBytes(ChannelHandlerContext context, ByteBuf input) {
        if (!firstMessageReceived) {
            throw discardInput(input, "the first message lacks a correct BeginString, BodyLength, MsgType or CheckSum");
        }
        if (!garbledMessageLogged) {
            garbledMessageLogged = true;
            LOGGER.warn("Ignoring garbled messages from {}", context.channel().remoteAddress());
        }
        int offset = input.skipBytes(1).bytesBefore((byte) '8');
        input.skipBytes(offset < 0 ? input.readableBytes() : offset);
    }

    private static CorruptedFrameException discardInput(ByteBuf input, String cause) {
        input.skipBytes(input.readableBytes());
        return new CorruptedFrameException(cause);
    }
}
