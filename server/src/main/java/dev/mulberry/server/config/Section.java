package dev.mulberry.server.config;

import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;

/**
 * Typed access to one TOML table, with errors that name the line. It records the keys that were asked for, so that a
 * misspelt key is an error instead of a setting that is silently ignored.
 */
final class Section {
    private final String fileName;
    private final String keyPrefix;
    private final TomlTable table;
    private final @Nullable Section defaults;
    private final boolean ignoresUnknownKeys;
    private final SortedSet<String> knownKeys = new TreeSet<>();

    Section(String fileName, TomlTable table) {
        this(fileName, "", table, null, false);
    }

    private Section(
            String fileName,
            String keyPrefix,
            TomlTable table,
            @Nullable Section defaults,
            boolean ignoresUnknownKeys) {
        this.fileName = fileName;
        this.keyPrefix = keyPrefix;
        this.table = table;
        this.defaults = defaults;
        this.ignoresUnknownKeys = ignoresUnknownKeys;
    }

    /** Returns a view of this table in which, as in its subtables, {@link #rejectUnknownKeys} rejects nothing. */
    Section withUnknownKeysIgnored() {
        return new Section(fileName, keyPrefix, table, defaults, true);
    }

    /** Returns a view of this table that takes missing keys from {@code newDefaults}. */
    Section withDefaults(Section newDefaults) {
        return new Section(fileName, keyPrefix, table, newDefaults, ignoresUnknownKeys);
    }

    Set<String> getKeys() {
        return table.keySet();
    }

    /** Returns the table under {@code key}, or an empty one. */
    Section getSection(String key) {
        TomlTable value = findValue(key, TomlTable.class, "a table, written [" + keyPrefix + key + "]");
        return new Section(
                fileName, keyPrefix + key + ".", value == null ? Toml.parse("") : value, null, ignoresUnknownKeys);
    }

    int getInt(String key, int defaultValue, int minimum, int maximum) {
        String expected = "an integer from " + minimum + " to " + maximum;
        Long value = findValue(key, Long.class, expected);
        if (value != null && (value < minimum || value > maximum)) {
            throw createError(key, "must be " + expected + ", not " + value);
        }
        return value == null ? defaultValue : value.intValue();
    }

    boolean getBoolean(String key, boolean defaultValue) {
        Boolean value = findValue(key, Boolean.class, "true or false");
        return value == null ? defaultValue : value;
    }

    String getString(String key, String defaultValue) {
        String value = findValue(key, String.class, "a quoted string");
        if (value != null && value.isBlank()) {
            throw createError(key, "must not be empty");
        }
        return value == null ? defaultValue : value.strip();
    }

    String getRequiredString(String key) {
        String value = getString(key, "");
        if (value.isEmpty()) {
            throw createMissingKeyError(key);
        }
        return value;
    }

    List<String> getStrings(String key) {
        return getArray(key, "an array of quoted strings", String.class::isInstance).stream()
                .map(value -> value.toString().strip())
                .toList();
    }

    /** Returns an array of integers from 0 to {@code limit - 1}. */
    List<Integer> getIndexes(String key, int limit) {
        Predicate<Object> isValid = value -> value instanceof Long index && index >= 0 && index < limit;
        return getArray(key, "an array of integers from 0 to " + (limit - 1), isValid).stream()
                .map(value -> ((Long) value).intValue())
                .toList();
    }

    private List<Object> getArray(String key, String expected, Predicate<Object> isValid) {
        TomlArray array = findValue(key, TomlArray.class, expected);
        List<Object> values = array == null ? List.of() : array.toList();
        if (!values.stream().allMatch(isValid)) {
            throw createError(key, "must be " + expected + ", not " + values);
        }
        return values;
    }

    /** Runs {@code conversion}, and reports its {@link IllegalArgumentException} as an error at {@code key}. */
    <T> T convertValue(String key, Supplier<T> conversion) {
        try {
            return conversion.get();
        } catch (IllegalArgumentException e) {
            throw createError(key, "is invalid: " + e.getMessage());
        }
    }

    /** Call after reading every key. */
    void rejectUnknownKeys() {
        for (String key : getKeys()) {
            if (!ignoresUnknownKeys && !knownKeys.contains(key)) {
                throw createError(key, "is not a known key; the known keys are " + String.join(", ", knownKeys));
            }
        }
    }

    ConfigurationException createMissingKeyError(String key) {
        return createError(key, "is required; the table has the keys " + new TreeSet<>(getKeys()));
    }

    ConfigurationException createError(String key, String message) {
        TomlPosition position = table.inputPositionOf(List.of(key));
        if (position == null && defaults != null && defaults.getKeys().contains(key)) {
            return defaults.createError(key, message);
        }
        String line = position == null ? "" : ":" + position.line();
        return new ConfigurationException(fileName + line + ": " + keyPrefix + key + " " + message);
    }

    <T> @Nullable T findValue(String key, Class<T> type, String expected) {
        knownKeys.add(key);
        T defaultValue = defaults == null ? null : defaults.findValue(key, type, expected);
        Object value = table.get(List.of(key));
        if (value == null) {
            return defaultValue;
        }
        if (!type.isInstance(value)) {
            throw createError(key, "must be " + expected + ", not " + describeValue(value));
        }
        return type.cast(value);
    }

    static String describeValue(Object value) {
        return switch (value) {
            case String text -> "the string \"" + Toml.tomlEscape(text) + "\"";
            case TomlArray _ -> "an array";
            case TomlTable _ -> "a table";
            default -> value.toString();
        };
    }
}
