package dev.mulberry.cli.json;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mulberry.protocol.Prices;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The members of one input line. A member that is misspelt or has another type is an error, because a default could
 * trade on other terms.
 */
final class Call {
    private final JsonNode object;
    private final Set<String> readNames = new HashSet<>(Set.of("id"));

    Call(JsonNode object) {
        this.object = object;
    }

    boolean hasMember(String name) {
        readNames.add(name);
        return object.hasNonNull(name);
    }

    String getText(String name) {
        return getMember(name, "a string", JsonNode::isTextual).textValue();
    }

    String getText(String name, String defaultValue) {
        return hasMember(name) ? getText(name) : defaultValue;
    }

    long getLong(String name) {
        return getMember(name, "a 64-bit integer", value -> value.isIntegralNumber() && value.canConvertToLong())
                .longValue();
    }

    long getLong(String name, long defaultValue) {
        return hasMember(name) ? getLong(name) : defaultValue;
    }

    int getInt(String name, int defaultValue) {
        return hasMember(name)
                ? getMember(
                                name,
                                "an integer from 0 to " + Integer.MAX_VALUE,
                                value -> value.isInt() && value.intValue() >= 0)
                        .intValue()
                : defaultValue;
    }

    boolean getFlag(String name) {
        return hasMember(name)
                && getMember(name, "true or false", JsonNode::isBoolean).booleanValue();
    }

    long getPrice(String name) {
        return Prices.parse(
                getMember(name, "a decimal string or a number", value -> value.isTextual() || value.isNumber())
                        .asText());
    }

    /**
     * Returns the choice that the member names in any letter case or, if it is absent, {@code defaultValue} unless that
     * is null.
     */
    <T extends Enum<T>> T getChoice(String name, List<T> choices, @Nullable T defaultValue) {
        if (defaultValue != null && !hasMember(name)) {
            return defaultValue;
        }
        String text = getText(name);
        return choices.stream()
                .filter(choice -> choice.name().equalsIgnoreCase(text))
                .findAny()
                .orElseThrow(() ->
                        new IllegalArgumentException(name + " must be one of " + choices + ", not '" + text + "'"));
    }

    /** Call it after reading all members, and before the call has an effect. */
    void requireNoOtherMembers() {
        object.fieldNames().forEachRemaining(name -> {
            if (!readNames.contains(name)) {
                throw new IllegalArgumentException(
                        "'" + name + "' is not one of the members " + new TreeSet<>(readNames));
            }
        });
    }

    private JsonNode getMember(String name, String expectation, Predicate<JsonNode> condition) {
        if (!hasMember(name) || !condition.test(object.get(name))) {
            throw new IllegalArgumentException(
                    name + " must be " + expectation + ", not " + (object.has(name) ? object.get(name) : "absent"));
        }
        return object.get(name);
    }
}
