package dev.mulberry.fix.message;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quickfix.DataDictionary;
import quickfix.FieldType;
import quickfix.Message;
import quickfix.field.SessionRejectReason;

/** What a Reject needs of a correctly framed message that QuickFIX/J cannot parse. */
record UnparsableMessage(Message headerOnly, Violation violation) {
    private static final Pattern FIELD = Pattern.compile("([0-9]{1,9})=(.*)", Pattern.DOTALL);
    private static final Pattern COUNT = Pattern.compile("[0-9]{1,9}");

    static UnparsableMessage of(String text, DataDictionary dictionary) {
        Message headerOnly = new Message();
        Violation violation = new Violation(
                SessionRejectReason.INVALID_TAG_NUMBER,
                0,
                "the message cannot be split into fields of the form tag=value");
        for (String fieldText : text.split(String.valueOf(Framing.SOH), -1)) {
            Matcher field = FIELD.matcher(fieldText);
            if (!field.matches()) {
                continue;
            }
            int tag = Integer.parseInt(field.group(1));
            FieldType type = dictionary.getFieldType(tag);
            if ((type == FieldType.NUMINGROUP || type == FieldType.LENGTH)
                    && !COUNT.matcher(field.group(2)).matches()) {
                violation = Violation.of(SessionRejectReason.INCORRECT_DATA_FORMAT_FOR_VALUE, tag);
            } else if (dictionary.isHeaderField(tag) && !headerOnly.getHeader().isSetField(tag)) {
                headerOnly.getHeader().setString(tag, field.group(2));
            }
        }
        return new UnparsableMessage(headerOnly, violation);
    }

    boolean isGarbled() {
        return violation.reason() == SessionRejectReason.INVALID_TAG_NUMBER;
    }
}
