package dev.mulberry.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.regex.Pattern;

/**
 * The client's own identifiers of an order or a posting, each empty if absent. The venue records them with the
 * request's first event. It neither interprets them nor checks that they are unique, and the counterparty never sees
 * them.
 */
public record ClientReference(String clientOrderId, String clientAccount, String parties) {
    /** The maximum length of each text in UTF-8. */
    public static final int MAX_TEXT_BYTES = 254;

    /** The encoded length of {@link #NONE}: one length byte for each text. */
    public static final int EMPTY_ENCODED_LENGTH = 3;

    public static final ClientReference NONE = new ClientReference("", "", "");

    private static final String ELLIPSIS = "...";
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    public ClientReference {
        checkText("clientOrderId", clientOrderId);
        checkText("clientAccount", clientAccount);
        checkText("parties", parties);
    }

    public static ClientReference ofOrderId(String clientOrderId) {
        return new ClientReference(clientOrderId, "", "");
    }

    /** Creates a reference from any texts; see {@link #sanitizeText}. */
    public static ClientReference ofUncheckedTexts(String clientOrderId, String clientAccount, String parties) {
        return new ClientReference(sanitizeText(clientOrderId), sanitizeText(clientAccount), sanitizeText(parties));
    }

    /**
     * Reads the three texts as the protocol encodes them. The engine does not validate them, so this accepts any bytes.
     */
    public static ClientReference decode(ByteBuffer input) {
        return ofUncheckedTexts(readText(input), readText(input), readText(input));
    }

    /**
     * Replaces each control character with {@code ?}, and truncates a text above {@link #MAX_TEXT_BYTES} with an
     * ellipsis.
     */
    public static String sanitizeText(String text) {
        String printable =
                hasControlCharacter(text) ? CONTROL_CHARACTER.matcher(text).replaceAll("?") : text;
        if (!isTooLong(printable)) {
            return printable;
        }
        CharBuffer characters = CharBuffer.wrap(printable);
        UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(MAX_TEXT_BYTES - ELLIPSIS.length()), true);
        return characters.flip() + ELLIPSIS;
    }

    /** Throws {@link IllegalArgumentException} if {@link #sanitizeText} would change {@code text}. */
    public static void checkText(String parameterName, String text) {
        if (isTooLong(text)) {
            throw new IllegalArgumentException(parameterName + " must be at most " + MAX_TEXT_BYTES
                    + " bytes in UTF-8, not " + text.getBytes(UTF_8).length);
        }
        if (hasControlCharacter(text)) {
            throw new IllegalArgumentException(parameterName + " must not contain a control character");
        }
    }

    private static String readText(ByteBuffer input) {
        byte[] bytes =
                new byte[input.hasRemaining() ? Math.min(Byte.toUnsignedInt(input.get()), input.remaining()) : 0];
        input.get(bytes);
        return new String(bytes, UTF_8);
    }

    private static boolean isTooLong(String text) {
        // A char takes at most 3 bytes.
        return text.length() > MAX_TEXT_BYTES / 3 && text.getBytes(UTF_8).length > MAX_TEXT_BYTES;
    }

    private static boolean hasControlCharacter(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (Character.isISOControl(text.charAt(index))) {
                return true;
            }
        }
        return false;
    }
}
