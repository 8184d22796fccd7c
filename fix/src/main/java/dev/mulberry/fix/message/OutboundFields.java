package dev.mulberry.fix.message;

import java.util.Arrays;
import java.util.List;
import quickfix.field.Text;

/** The fields of a message or of a group entry, in the order in which they are first set. */
public final class OutboundFields {
    private static final int INITIAL_CAPACITY = 24;

    private int[] tags = new int[INITIAL_CAPACITY];
    private String[] values = new String[INITIAL_CAPACITY];
    private int fieldCount;

    /** Sets {@code tag}, unless the text of {@code value} is empty. */
    public OutboundFields set(int tag, Object value) {
        String text = tag == Text.FIELD ? replaceUnprintable(value.toString()) : value.toString();
        if (text.isEmpty()) {
            return this;
        }
        int index = 0;
        while (index < fieldCount && tags[index] != tag) {
            index++;
        }
        if (index == tags.length) {
            tags = Arrays.copyOf(tags, 2 * index);
            values = Arrays.copyOf(values, 2 * index);
        }
        tags[index] = tag;
        values[index] = text;
        fieldCount = Math.max(fieldCount, index + 1);
        return this;
    }

    /** Sets a repeating group, unless it is empty. An entry's fields must be in the dictionary's order. */
    public OutboundFields setGroup(int countTag, List<OutboundFields> entries) {
        if (entries.isEmpty()) {
            return this;
        }
        StringBuilder text = new StringBuilder().append(entries.size()).append(Framing.SOH);
        entries.forEach(entry -> entry.appendFields(text));
        return set(countTag, text.substring(0, text.length() - 1));
    }

    void appendFields(StringBuilder text) {
        for (int index = 0; index < fieldCount; index++) {
            text.append(tags[index]).append('=').append(values[index]).append(Framing.SOH);
        }
    }

    /** Text can quote the venue or an exception, so it could hold a delimiter or a character outside ISO 8859-1. */
    public static String replaceUnprintable(String text) {
        char[] characters = text.toCharArray();
        for (int index = 0; index < characters.length; index++) {
            if (Character.isISOControl(characters[index]) || characters[index] > 0xFF) {
                characters[index] = '?';
            }
        }
        return new String(characters);
    }
}
