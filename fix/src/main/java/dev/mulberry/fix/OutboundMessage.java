package dev.mulberry.fix;

import quickfix.Message;
import quickfix.field.MsgType;

/** A FIX message under construction. */
record OutboundMessage(Message message) {
    static OutboundMessage ofType(String messageType) {
        Message message = new Message();
        message.getHeader().setString(MsgType.FIELD, messageType);
        return new OutboundMessage(message);
    }

    /** Sets {@code tag}, unless the text of {@code value} is empty. */
    OutboundMessage set(int tag, Object value) {
        String text = value.toString();
        if (!text.isEmpty()) {
            message.setString(tag, text);
        }
        return this;
    }

    OutboundMessage copyFields(InboundMessage source, int... tags) {
        for (int tag : tags) {
            set(tag, source.getText(tag));
        }
        return this;
    }
}
