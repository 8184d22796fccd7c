package dev.mulberry.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits a byte stream into FIX 4.4 messages by their BodyLength, which is limited to four significant digits. */
final class FixFrameDecoder extends ByteToMessageDecoder {
    private static final Pattern HEADER = Pattern.compile("8=FIX\\.4\\.4\\x019=0{0,8}([0-9]{1,4})\\x01");
    private static final int MAX_HEADER_BYTES = 32;
    private static final int TRAILER_BYTES = "10=000|".length();

    @Override
    @SuppressWarnings("JdkObsolete") // hitEnd tells an incomplete header from an invalid one.
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
        Matcher header = HEADER.matcher(
                input.toString(input.readerIndex(), Math.min(MAX_HEADER_BYTES, input.readableBytes()), ISO_8859_1));
        if (header.lookingAt()) {
            int length = header.end() + Integer.parseInt(header.group(1)) + TRAILER_BYTES;
            if (input.readableBytes() >= length) {
                messages.add(input.readCharSequence(length, ISO_8859_1).toString());
            }
        } else if (!header.hitEnd()) {
            input.skipBytes(input.readableBytes());
            throw new CorruptedFrameException("expected BeginString FIX.4.4 and a BodyLength below 10000");
        }
    }
}
