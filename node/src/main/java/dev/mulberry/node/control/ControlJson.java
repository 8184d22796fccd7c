package dev.mulberry.node.control;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.mulberry.protocol.Protocol;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The JSON form of command results: snake_case keys, of which a reader ignores those that it does not know. */
public final class ControlJson {
    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private ControlJson() {}

    static byte[] encodeValue(Object value) {
        byte[] json = encodeLargeValue(value);
        if (json.length > Protocol.MAX_OPERATOR_BODY_BYTES) {
            throw new CommandException(
                    "the result has " + json.length + " bytes; the limit is " + Protocol.MAX_OPERATOR_BODY_BYTES);
        }
        return json;
    }

    /** Encodes a value that is no command's result, and so has no limit. */
    public static byte[] encodeLargeValue(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Converts a value that was decoded without its type. */
    static <T> T convertValue(Object value, Class<T> type) {
        return MAPPER.convertValue(value, type);
    }

    public static <T> T decodeValue(String json, Class<T> type) {
        try {
            return MAPPER.readValue(json, type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
