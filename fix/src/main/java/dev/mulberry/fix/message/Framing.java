package dev.mulberry.fix.message;

/** The fields around every message: BeginString, BodyLength and CheckSum. */
public final class Framing {
    public static final char SOH = '\u0001';
    public static final String BEGIN_STRING = "FIX.4.4";
    public static final int TRAILER_LENGTH = "10=000|".length();

    /** Leaves 650 bytes for each of a MassQuote's 100 entries, and 250 for each of a MarketDataRequest's 256. */
    public static final int MAX_MESSAGE_BYTES = 64 << 10;

    private static final int CHECKSUM_MODULUS = 256;
    private static final int MAX_FRAMING_LENGTH = 32;

    private Framing() {}

    /** Returns a whole message. {@code body} starts with MsgType and ends with a delimiter. */
    public static String frameBody(CharSequence body) {
        StringBuilder text = new StringBuilder(body.length() + MAX_FRAMING_LENGTH)
                .append("8=" + BEGIN_STRING + SOH + "9=")
                .append(body.length())
                .append(SOH)
                .append(body.toString());
        return text.append(computeTrailer(text, text.length())).toString();
    }

    static boolean hasValidChecksum(String text) {
        return text.endsWith(computeTrailer(text, text.length() - TRAILER_LENGTH));
    }

    private static String computeTrailer(CharSequence text, int length) {
        int sum = 0;
        for (int index = 0; index < length; index++) {
            sum += text.charAt(index);
        }
        return formatTrailer(sum);
    }

    /** {@code byteSum} may have overflowed. */
    static String formatTrailer(int byteSum) {
        int sum = Math.floorMod(byteSum, CHECKSUM_MODULUS);
        return (sum < 10 ? "10=00" : sum < 100 ? "10=0" : "10=") + sum + SOH;
    }
}
