package dev.mulberry.fix.order;

import dev.mulberry.fix.message.InboundFields;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundFields;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.Reason;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quickfix.field.BusinessRejectReason;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.MsgType;
import quickfix.field.NoQuoteEntries;
import quickfix.field.NoQuoteSets;
import quickfix.field.QuoteEntryID;
import quickfix.field.QuoteEntryRejectReason;
import quickfix.field.QuoteID;
import quickfix.field.QuoteRejectReason;
import quickfix.field.QuoteSetID;
import quickfix.field.QuoteStatus;
import quickfix.field.RefMsgType;
import quickfix.field.RefSeqNum;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TotNoQuoteEntries;

/** Builds the answers to quote messages. */
final class QuoteAnswers {
    private static final String NO_ANSWER = "0";
    private static final String REJECTIONS_ONLY = "1";

    private QuoteAnswers() {}

    /**
     * Returns the answer, unless the QuoteResponseLevel asks for none. An entry that has traded is never called
     * rejected, but Text says why it was withdrawn.
     *
     * @param refusal rejects the message as a whole
     * @param defaultText the Text of an answer without a rejection
     */
    static Optional<OutboundMessage> answerBatch(
            QuoteBatch batch, @Nullable RequestRefusal refusal, String defaultText) {
        if (batch.unknownResendSequence() != 0) {
            // QuoteStatus 5 would say that no copy has traded.
            return Optional.of(OutboundMessage.ofType(MsgType.BUSINESS_MESSAGE_REJECT)
                    .setRoute(batch.route())
                    .set(RefSeqNum.FIELD, batch.unknownResendSequence())
                    .set(RefMsgType.FIELD, batch.messageType())
                    .set(BusinessRejectRefID.FIELD, batch.quoteId())
                    .set(BusinessRejectReason.FIELD, BusinessRejectReason.OTHER)
                    .set(Text.FIELD, RequestRefusal.createForUnknownResend().getText()));
        }
        List<QuoteBatch.Entry> rejectedEntries = batch.entries().stream()
                .filter(entry -> entry.rejection() != null && !entry.traded())
                .toList();
        QuoteBatch.Rejection rejection = refusal != null
                ? QuoteBatch.Rejection.of(refusal)
                : rejectedEntries.isEmpty() ? null : rejectedEntries.getFirst().rejection();
        if (batch.responseLevel().equals(NO_ANSWER)
                || (rejection == null && batch.responseLevel().equals(REJECTIONS_ONLY))) {
            return Optional.empty();
        }
        OutboundMessage answer = batch.messageType().equals(MsgType.MASS_QUOTE)
                ? acknowledgeMassQuote(batch, rejectedEntries, rejection)
                : OutboundMessage.ofType(MsgType.QUOTE_STATUS_REPORT)
                        .set(Symbol.FIELD, InboundFields.NO_SYMBOL)
                        .set(
                                Symbol.FIELD,
                                batch.entries().size() == 1
                                        ? batch.entries().getFirst().symbol()
                                        : "")
                        .set(QuoteStatus.FIELD, rejection == null ? encodeSuccess(batch) : QuoteStatus.REJECTED);
        String text = rejection != null
                ? rejection.text()
                : batch.entries().stream()
                        .flatMap(entry -> Stream.ofNullable(entry.rejection()))
                        .map(QuoteBatch.Rejection::text)
                        .findFirst()
                        .orElse(defaultText);
        return Optional.of(answer.setRoute(batch.route())
                .set(QuoteID.FIELD, batch.quoteId())
                .set(Text.FIELD, text));
    }

    /**
     * Answers a PossResend that equals an earlier message. The earlier answer would be wrong if the dealer has reused
     * the QuoteID for a new message.
     */
    static OutboundMessage rejectRepeat(InboundMessage message) {
        return OutboundMessage.createBusinessReject(
                        message,
                        BusinessRejectReason.OTHER,
                        Reason.REQUEST_ID_REUSED + ": this PossResend equals an earlier message with its QuoteID, and"
                                + " changed no quote; to run it, send it without PossResend")
                .set(BusinessRejectRefID.FIELD, message.getText(QuoteID.FIELD));
    }

    private static OutboundMessage acknowledgeMassQuote(
            QuoteBatch batch, List<QuoteBatch.Entry> rejectedEntries, QuoteBatch.@Nullable Rejection rejection) {
        OutboundMessage answer =
                OutboundMessage.ofType(MsgType.MASS_QUOTE_ACKNOWLEDGEMENT).set(QuoteStatus.FIELD, QuoteStatus.ACCEPTED);
        if (rejection != null && rejectedEntries.size() == batch.entries().size()) {
            answer.set(QuoteStatus.FIELD, QuoteStatus.REJECTED).set(QuoteRejectReason.FIELD, encodeReason(rejection));
        }
        Map<String, List<OutboundFields>> entriesBySetId = new LinkedHashMap<>();
        for (QuoteBatch.Entry entry : rejectedEntries) {
            int reason = encodeReason(Objects.requireNonNull(entry.rejection()));
            entriesBySetId
                    .computeIfAbsent(entry.setId(), _ -> new ArrayList<>())
                    .add(new OutboundFields()
                            .set(QuoteEntryID.FIELD, entry.entryId())
                            .set(Symbol.FIELD, entry.symbol())
                            // The stock dictionary has no value "other" for this field.
                            .set(QuoteEntryRejectReason.FIELD, reason == QuoteRejectReason.OTHER ? "" : reason));
        }
        return answer.setGroup(
                NoQuoteSets.FIELD,
                entriesBySetId.entrySet().stream()
                        .map(quoteSet -> new OutboundFields()
                                .set(QuoteSetID.FIELD, quoteSet.getKey())
                                .set(
                                        TotNoQuoteEntries.FIELD,
                                        quoteSet.getValue().size())
                                .setGroup(NoQuoteEntries.FIELD, quoteSet.getValue()))
                        .toList());
    }

    private static int encodeSuccess(QuoteBatch batch) {
        if (batch.messageType().equals(MsgType.QUOTE)) {
            return QuoteStatus.ACCEPTED;
        }
        return batch.entries().isEmpty() ? QuoteStatus.CANCELED_ALL : QuoteStatus.CANCEL_FOR_SYMBOL;
    }

    /** QuoteRejectReason and QuoteEntryRejectReason agree on these values. */
    private static int encodeReason(QuoteBatch.Rejection rejection) {
        return switch (rejection.reason()) {
            case UNKNOWN_INSTRUMENT -> QuoteRejectReason.UNKNOWN_SYMBOL;
            case HALTED -> QuoteRejectReason.EXCHANGE_CLOSED;
            case QUANTITY_LIMIT, ORDER_VALUE_LIMIT, RATE_LIMIT -> QuoteRejectReason.QUOTE_REQUEST_EXCEEDS_LIMIT;
            case UNKNOWN_TARGET -> QuoteRejectReason.UNKNOWN_QUOTE;
            case INVALID_PRICE, PRICE_OUT_OF_BAND -> QuoteRejectReason.INVALID_PRICE;
            case NOT_PERMITTED, ACCOUNT_DISABLED -> QuoteRejectReason.NOT_AUTHORIZED_TO_QUOTE_SECURITY;
            default -> QuoteRejectReason.OTHER;
        };
    }
}
