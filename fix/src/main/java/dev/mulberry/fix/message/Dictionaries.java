package dev.mulberry.fix.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import quickfix.ConfigError;
import quickfix.DataDictionary;

/** Loads the FIX 4.4 dictionary that inbound messages must pass. */
final class Dictionaries {
    private static final String RESOURCE_NAME = "/FIX44.xml";
    private static final String SECURITY_TYPE_ELEMENT = "<field number=\"167\" name=\"SecurityType\" type=\"STRING\">";

    /** FIX 4.4 deprecates these values. QuickFIX/J's dictionary omits them, and other engines' do not. */
    private static final String DEPRECATED_SECURITY_TYPES = "<value enum=\"UST\" description=\"US_TREASURY_NOTE\"/>"
            + "<value enum=\"USTB\" description=\"US_TREASURY_BILL\"/>";

    private Dictionaries() {}

    static DataDictionary loadDictionary() {
        try (InputStream input = Objects.requireNonNull(DataDictionary.class.getResourceAsStream(RESOURCE_NAME))) {
            String xml = new String(input.readAllBytes(), UTF_8)
                    .replace(SECURITY_TYPE_ELEMENT, SECURITY_TYPE_ELEMENT + DEPRECATED_SECURITY_TYPES);
            return new DataDictionary(new ByteArrayInputStream(xml.getBytes(UTF_8)));
        } catch (ConfigError | IOException e) {
            throw new IllegalStateException("cannot load " + RESOURCE_NAME, e);
        }
    }
}
