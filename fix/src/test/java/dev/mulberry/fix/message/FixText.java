package dev.mulberry.fix.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.stream.Stream;
import quickfix.DataDictionary;
import quickfix.Message;

/**
 * Writes and reads messages as text in which {@code |} stands for the delimiter. It shares no code with the gateway.
 */
public final class FixText {
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static DataDictionary dictionary;

    private FixText() {}

    public static String formatTime(Instant time) {
        return TIME_FORMAT.format(time);
    }

    /** Returns the message with {@code body} as it goes on the wire. */
    public static String frameBody(String body) {
        return appendChecksum("8=FIX.4.4|9=" + body.length() + "|" + body);
    }

    public static String appendChecksum(String text) {
        String wireText = text.replace('|', '\u0001');
        return wireText + "10=%03d\u0001".formatted(wireText.chars().sum() % 256);
    }

    /**
     * Checks the framing of {@code wireText} and validates it against the stock dictionary. Returns it with {@code |}.
     */
    public static String validateMessage(String wireText) {
        String text = wireText.replace('\u0001', '|');
        assertThat(frameBody(text.substring(text.indexOf("35="), text.lastIndexOf("|10=") + 1)))
                .isEqualTo(wireText);
        try {
            if (dictionary == null) {
                dictionary = new DataDictionary("FIX44.xml");
            }
            dictionary.validate(new Message(wireText, dictionary, /* validate= */ true));
        } catch (Exception e) {
            throw new AssertionError(text, e);
        }
        return text;
    }

    public static void assertHasFields(String message, String fields) {
        assertThat(message)
                .contains(Stream.of(fields.split("\\|", -1))
                        .map(field -> "|" + field + "|")
                        .toList());
    }
}
