package dev.mulberry.fix.store;

import org.jspecify.annotations.Nullable;

/**
 * Writes the JSON of the records that every order stores. Jackson's reflection took half of the redo log's thread, for
 * which each order waits twice. Nulls and zeros are left out, and Jackson reads them back as such.
 */
public final class JsonObject {
    /** A record that is stored as JSON. */
    public interface Source {
        /** Adds each record component under its own name. */
        void addFields(JsonObject json);
    }

    private static final int TYPICAL_LENGTH = 384;

    private final StringBuilder text = new StringBuilder(TYPICAL_LENGTH);

    private JsonObject() {}

    public static String formatObject(Source source) {
        JsonObject json = new JsonObject();
        json.appendObject(source);
        return json.text.toString();
    }

    public JsonObject addNumber(String name, long value) {
        if (value != 0) {
            appendName(name).append(value);
        }
        return this;
    }

    public JsonObject addText(String name, String value) {
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            if (character < ' ' || character == '"' || character == '\\') {
                return addValue(name, value);
            }
        }
        appendName(name).append('"').append(value).append('"');
        return this;
    }

    public JsonObject addObject(String name, Source value) {
        appendName(name);
        appendObject(value);
        return this;
    }

    /** Adds any value. All but numbers go through Jackson. */
    public JsonObject addValue(String name, @Nullable Object value) {
        if (value != null) {
            appendName(name).append(value instanceof Number ? value.toString() : Database.formatJson(value));
        }
        return this;
    }

    private void appendObject(Source source) {
        text.append('{');
        source.addFields(this);
        text.append('}');
    }

    private StringBuilder appendName(String name) {
        if (text.charAt(text.length() - 1) != '{') {
            text.append(',');
        }
        return text.append('"').append(name).append('"').append(':');
    }
}
