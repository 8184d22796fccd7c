package dev.mulberry.fix.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits a byte stream into messages with a correct BodyLength and CheckSum. Garbled bytes are skipped up to the next
 * BeginString, and the sequence gap then causes a resend. A garbled first message or an oversized one is an error.
 */
public final class FixFrameDecoder extends ByteToMessageDecoder {
    private static final Logger LOGGER = LoggerFactory.getLogger(FixFrameDecoder.class);

    /** Accepts any FIX version, so that the session layer can name a wrong one. */
    private static final Pattern HEADER = Pattern.compile("8=FIXT?\\.[0-9]\\.[0-9]\\x019=([0-9]{1,12})\\x0135=");

    private static final int MAX_HEADER_BYTES = 32;
    private static final int MAX_BODY_BYTES = 9_999;

    /** Each one costs a pass over a whole body, and may advance by only a few bytes. */
    private static final int MAX_WRONG_CHECKSUM_COUNT = 1_000;

    private final Matcher header = HEADER.matcher("");
    private boolean firstMessageReceived;
    private boolean garbledMessageLogged;
    private int wrongChecksumCount;

    @Override
    @SuppressWarnings("JdkObsolete") // hitEnd tells an incomplete header from an invalid one.
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
        header.reset(
                input.toString(input.readerIndex(), Math.min(MAX_HEADER_BYTES, input.readableBytes()), ISO_8859_1));
        if (!header.lookingAt()) {
            if (!header.hitEnd()) {
                skipGarbledBytes(context, input);
            }
            return;
        }
        long bodyLength = Long.parseLong(header.group(1));
        if (bodyLength > MAX_BODY_BYTES) {
            throw discardInput(input, "BodyLength " + bodyLength + " exceeds " + MAX_BODY_BYTES);
        }
        int trailerOffset = header.end(1) + 1 + (int) bodyLength;
        int length = trailerOffset + Framing.TRAILER_LENGTH;
        if (input.readableBytes() < length) {
            return;
        }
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
