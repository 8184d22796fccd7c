package dev.mulberry.fix.message;

import org.jspecify.annotations.Nullable;
import quickfix.field.DeliverToCompID;
import quickfix.field.DeliverToLocationID;
import quickfix.field.DeliverToSubID;
import quickfix.field.OnBehalfOfCompID;
import quickfix.field.OnBehalfOfLocationID;
import quickfix.field.OnBehalfOfSubID;

/**
 * The header fields by which a hub routes the answers to a request. Stored as JSON.
 *
 * @param headerFields each ends with a delimiter
 */
public record Route(String headerFields) {
    /** Returns the reverse of the route in {@code request}, or null if that has none. */
    public static @Nullable Route reverse(InboundMessage request) {
        InboundFields header = request.getHeader();
        String headerFields = formatField(OnBehalfOfCompID.FIELD, header.getText(DeliverToCompID.FIELD))
                .concat(formatField(OnBehalfOfSubID.FIELD, header.getText(DeliverToSubID.FIELD)))
                .concat(formatField(OnBehalfOfLocationID.FIELD, header.getText(DeliverToLocationID.FIELD)))
                .concat(formatField(DeliverToCompID.FIELD, header.getText(OnBehalfOfCompID.FIELD)))
                .concat(formatField(DeliverToSubID.FIELD, header.getText(OnBehalfOfSubID.FIELD)))
                .concat(formatField(DeliverToLocationID.FIELD, header.getText(OnBehalfOfLocationID.FIELD)));
        return headerFields.isEmpty() ? null : new Route(headerFields);
    }

    private static String formatField(int tag, String value) {
        return value.isEmpty() ? "" : tag + "=" + value + Framing.SOH;
    }
}
