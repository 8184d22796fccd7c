package dev.mulberry.protocol;

import org.agrona.sbe.MessageDecoderFlyweight;

/**
 * Checks a received message before it is handled, so that an exception from its handler is a bug and never bad input.
 */
public final class MessageBounds {
    private MessageBounds() {}

    /** Throws {@link MalformedFrameException} unless the message's block, groups and strings end within its buffer. */
    public static void checkLength(MessageDecoderFlyweight decoder) {
        int bodyLength = decoder.buffer().capacity() - decoder.offset();
        int decodedLength;
        try {
            decodedLength = decoder.sbeDecodedLength();
        } catch (IndexOutOfBoundsException e) {
            decodedLength = Integer.MAX_VALUE;
        }
        if (decodedLength < 0 || decodedLength > bodyLength) {
            throw new MalformedFrameException(
                    "the fields of message " + decoder.sbeTemplateId() + " exceed its " + bodyLength + " body bytes");
        }
    }

    /** Throws {@link MalformedFrameException} if the rows of a group are shorter than their fixed fields. */
    public static void checkRowLength(int blockLength, int minBlockLength) {
        checkField("a group's blockLength", blockLength, minBlockLength, Character.MAX_VALUE);
    }

    /** Returns {@code value}, or throws {@link MalformedFrameException} if it is outside the inclusive range. */
    public static int checkField(String fieldName, long value, int min, int max) {
        if (value < min || value > max) {
            throw new MalformedFrameException(fieldName + " is " + value + ", expected " + min + " to " + max);
        }
        return (int) value;
    }
}
