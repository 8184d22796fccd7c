package dev.mulberry.clock;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;

/** Encodes SNTP version 4 client requests and validates the replies (RFC 4330). */
public final class SntpCodec {
    public static final int PACKET_BYTES = 48;

    private static final int VERSION = 4;
    private static final int MODE_CLIENT = 3;
    private static final int MODE_SERVER = 4;
    private static final int LEAP_UNSYNCHRONIZED = 3;
    private static final int MAX_STRATUM = 15;

    private static final int STRATUM_OFFSET = 1;
    private static final int ROOT_DELAY_OFFSET = 4;
    private static final int ROOT_DISPERSION_OFFSET = 8;
    private static final int REFERENCE_ID_OFFSET = 12;
    private static final int ORIGINATE_OFFSET = 24;
    private static final int TRANSMIT_OFFSET = 40;

    private static final long SECONDS_FROM_1900_TO_1970 = 2_208_988_800L;
    private static final long NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

    /** The outcome of decoding one datagram. */
    public sealed interface Reply {}

    /** The server's time when it replied, and the server's own bound on that time's error (its root distance). */
    public record ServerTime(long timeNanos, long uncertaintyNanos) implements Reply {}

    /** A kiss-o'-death packet with the code RATE: the client must poll less often. */
    public record RateExceeded() implements Reply {}

    /** A kiss-o'-death packet with the code DENY or RSTR: the client must stop polling this server. */
    public record AccessDenied() implements Reply {}

    /** A datagram to ignore. */
    public record Invalid(String reason) implements Reply {}

    private SntpCodec() {}

    /**
     * Returns a request. The server echoes the transmit timestamp without interpreting it, so that field carries a
     * random {@code nonce} instead of the local wall time, which is the value in doubt.
     */
    public static byte[] encodeRequest(long nonce) {
        byte[] packet = new byte[PACKET_BYTES];
        ByteBuffer.wrap(packet).put(0, (byte) (VERSION << 3 | MODE_CLIENT)).putLong(TRANSMIT_OFFSET, nonce);
        return packet;
    }

    /** Decodes the first {@code length} bytes of {@code packet} as the reply to the request with {@code nonce}. */
    public static Reply decodeReply(byte[] packet, int length, long nonce) {
        if (length < PACKET_BYTES) {
            return new Invalid("length " + length + " is below " + PACKET_BYTES + " bytes");
        }
        ByteBuffer fields = ByteBuffer.wrap(packet);
        int leapIndicator = (packet[0] >> 6) & 0x3;
        int version = (packet[0] >> 3) & 0x7;
        int mode = packet[0] & 0x7;
        if (mode != MODE_SERVER || version < 3 || version > VERSION) {
            return new Invalid("mode " + mode + " and version " + version + " are not those of a server reply");
        }
        if (fields.getLong(ORIGINATE_OFFSET) != nonce) {
            return new Invalid("the originate timestamp does not match the request");
        }
        int stratum = Byte.toUnsignedInt(packet[STRATUM_OFFSET]);
        if (stratum == 0) {
            return decodeKissCode(packet);
        }
        long transmitTimestamp = fields.getLong(TRANSMIT_OFFSET);
        if (leapIndicator == LEAP_UNSYNCHRONIZED || stratum > MAX_STRATUM || transmitTimestamp == 0) {
            return new Invalid(
                    "the server is unsynchronized: leap indicator " + leapIndicator + ", stratum " + stratum);
        }
        long rootDelayNanos = convertDuration(Math.abs((long) fields.getInt(ROOT_DELAY_OFFSET)));
        long rootDispersionNanos = convertDuration(Integer.toUnsignedLong(fields.getInt(ROOT_DISPERSION_OFFSET)));
        return new ServerTime(convertTimestamp(transmitTimestamp), rootDelayNanos / 2 + rootDispersionNanos);
    }

    private static Reply decodeKissCode(byte[] packet) {
        return switch (new String(packet, REFERENCE_ID_OFFSET, Integer.BYTES, StandardCharsets.US_ASCII)) {
            case "RATE" -> new RateExceeded();
            case "DENY", "RSTR" -> new AccessDenied();
            default -> new Invalid("the server is unsynchronized: stratum 0");
        };
    }

    /** Converts 16.16 fixed-point seconds to nanoseconds. */
    private static long convertDuration(long fixedPointSeconds) {
        return (fixedPointSeconds * NANOS_PER_SECOND) >>> 16;
    }

    /** Converts 32.32 fixed-point seconds since 1900, which wrap in 2036, to a time between 1970 and 2106. */
    private static long convertTimestamp(long timestamp) {
        long seconds = ((timestamp >>> 32) - SECONDS_FROM_1900_TO_1970) & 0xFFFF_FFFFL;
        return seconds * NANOS_PER_SECOND + (((timestamp & 0xFFFF_FFFFL) * NANOS_PER_SECOND) >>> 32);
    }
}
