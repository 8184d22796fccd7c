package dev.mulberry.audit.check;

import dev.mulberry.audit.record.FixLog;
import dev.mulberry.audit.record.FixLog.Fields;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.ExecID;
import quickfix.field.ExecRefID;
import quickfix.field.ExecType;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LeavesQty;
import quickfix.field.MsgType;
import quickfix.field.OfferPx;
import quickfix.field.OfferSize;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.PartyID;
import quickfix.field.Price;
import quickfix.field.QuoteID;
import quickfix.field.QuoteStatus;
import quickfix.field.SecondaryExecID;
import quickfix.field.SecurityID;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TimeInForce;

/**
 * Checks one FIX session against docs/integrating/fix.md, the execution report rules of FIX 4.4 and the final history.
 */
final class FixCheck {
    private static final Set<String> PLACING_TYPES =
            Set.of(MsgType.ORDER_SINGLE, MsgType.ORDER_CANCEL_REPLACE_REQUEST, MsgType.QUOTE);

    private record Trade(String fillId, long price, long quantity) {}

    private final FixLog session;
    private final Findings findings;
    private final Map<String, List<Fields>> requestsByClOrdId;

    FixCheck(FixLog session, Findings findings) {
        this.session = session;
        this.findings = findings;
        requestsByClOrdId = groupByTag(session.requests().stream(), ClOrdID.FIELD);
    }

    void checkSession(List<HistoryEvent> history) {
        checkFills(history, _ -> true, Rule.FIX_FILLS_MATCH_HISTORY, Rule.FIX_FILL_IS_CONFIRMED);
        checkCounterparties(history);
        Map<String, List<Fields>> quotesById =
                groupByTag(session.requests().stream().filter(FixCheck::isQuote), QuoteID.FIELD);
        checkFillsAfterQuoteAnswers(quotesById);
        groupByTag(streamAnswers(MsgType.FIELD, MsgType.EXECUTION_REPORT), OrderID.FIELD)
                .forEach((orderId, reports) -> {
                    if (!orderId.equals("NONE")
                            && !quotesById.containsKey(reports.getFirst().getText(ClOrdID.FIELD))) {
                        checkOrder(reports);
                    }
                });
        Map<String, List<Fields>> answersByClOrdId = groupByTag(session.answers().stream(), ClOrdID.FIELD);
        Map<String, List<Fields>> answersByQuoteId = groupByTag(session.answers().stream(), QuoteID.FIELD);
        // A cancel or replace can overtake a new order, whose first outcome then carries the ClOrdID of that request.
        Map<String, List<Fields>> cancelsByTarget = groupByTag(
                Stream.of(ExecType.CANCELED, ExecType.REPLACED).flatMap(type -> streamAnswers(ExecType.FIELD, type)),
                OrigClOrdID.FIELD);
        Map<String, List<Fields>> businessRejectsById =
                groupByTag(streamAnswers(MsgType.FIELD, MsgType.BUSINESS_MESSAGE_REJECT), BusinessRejectRefID.FIELD);
        for (Fields request : session.requests()) {
            String id = request.getText(isQuote(request) ? QuoteID.FIELD : ClOrdID.FIELD);
            if (businessRejectsById.containsKey(id)) {
                checkUnknownResend(
                        request,
                        id,
                        Stream.of(businessRejectsById, answersByClOrdId, answersByQuoteId, cancelsByTarget)
                                .flatMap(answers -> answers.getOrDefault(id, List.of()).stream())
                                .toList());
            } else if (isQuote(request)) {
                checkOutcome(request, answersByQuoteId.getOrDefault(id, List.of()));
                checkQuoteFills(request, answersByClOrdId.getOrDefault(id, List.of()));
            } else {
                List<Fields> answers = answersByClOrdId.getOrDefault(id, List.of());
                boolean unacknowledged = answers.isEmpty() && request.hasValue(MsgType.FIELD, MsgType.ORDER_SINGLE);
                checkOutcome(request, unacknowledged ? cancelsByTarget.getOrDefault(id, List.of()) : answers);
                checkContradiction(request, answers);
            }
        }
    }

    void checkDropCopy(int shard, List<HistoryEvent> history) {
        checkFills(
                history,
                fill -> fill.getText(SecondaryExecID.FIELD).contains("-" + shard + "-"),
                Rule.DROP_COPY_MATCHES_HISTORY,
                Rule.DROP_COPY_MATCHES_HISTORY);
    }

    private void checkFills(
            List<HistoryEvent> history, Predicate<Fields> fillFilter, Rule historyRule, Rule confirmationRule) {
        Set<Trade> unreportedTrades = history.stream()
                .filter(event -> event.isFillOf(session.accountId()))
                .map(event -> new Trade(event.eventId().toString(), event.price(), event.quantity()))
                .collect(Collectors.toCollection(HashSet::new));
        Map<String, List<Fields>> bustsByExecId =
                groupByTag(streamAnswers(ExecType.FIELD, ExecType.TRADE_CANCEL), ExecRefID.FIELD);
        Map<String, List<Fields>> confirmationsByExecId =
                groupByTag(streamAnswers(MsgType.FIELD, MsgType.TRADE_CAPTURE_REPORT), ExecID.FIELD);
        streamAnswers(ExecType.FIELD, ExecType.TRADE).filter(fillFilter).forEach(fill -> {
            List<Fields> busts = bustsByExecId.getOrDefault(fill.getText(ExecID.FIELD), List.of());
            List<Fields> confirmations = confirmationsByExecId.getOrDefault(fill.getText(ExecID.FIELD), List.of());
            Trade trade = new Trade(
                    fill.getText(SecondaryExecID.FIELD),
                    Prices.parse(fill.getText(LastPx.FIELD)),
                    fill.getNumber(LastQty.FIELD));
            Supplier<String> evidence = () -> fill + " has busts " + busts + " and confirmations " + confirmations;
            findings.verifyRule(historyRule, unreportedTrades.remove(trade) == busts.isEmpty(), evidence);
            findings.verifyRule(confirmationRule, busts.size() + confirmations.size() == 1, evidence);
        });
        findings.verifyRule(
                historyRule,
                unreportedTrades.isEmpty(),
                () -> "account " + session.accountId() + " missed " + unreportedTrades);
    }

    private void checkCounterparties(List<HistoryEvent> history) {
        Map<String, List<Fields>> fillsById =
                groupByTag(streamAnswers(ExecType.FIELD, ExecType.TRADE), SecondaryExecID.FIELD);
        for (HistoryEvent event : history) {
            int counterpartyId =
                    event.accountId() == session.accountId() ? event.postingAccountId() : event.accountId();
            for (Fields fill : fillsById.getOrDefault(event.eventId().toString(), List.of())) {
                findings.verifyRule(
                        Rule.FIX_FILL_NAMES_COUNTERPARTY,
                        fill.hasValue(PartyID.FIELD, counterpartyId),
                        () -> fill + " reports " + event);
            }
        }
    }

    /**
     * Only a resent order, replace or quote may get OUTCOME_UNKNOWN. The audit's gateway keeps its directory, so no
     * copy of that request has run, and it has no other answer.
     */
    private void checkUnknownResend(Fields request, String id, List<Fields> answers) {
        findings.verifyRule(
                Rule.FIX_REQUEST_HAS_ONE_OUTCOME,
                session.resentIds().contains(id)
                        && PLACING_TYPES.contains(request.getText(MsgType.FIELD))
                        && answers.size() == 1
                        && answers.getFirst().getText(Text.FIELD).startsWith(Reason.OUTCOME_UNKNOWN.name()),
                () -> request + " got " + answers);
    }

    private void checkQuoteFills(Fields quote, List<Fields> reports) {
        long filledQuantity = 0;
        for (Fields report : reports) {
            if (report.hasValue(ExecType.FIELD, ExecType.TRADE_CANCEL)) {
                filledQuantity -= report.getNumber(LastQty.FIELD);
            } else if (report.hasValue(ExecType.FIELD, ExecType.TRADE)) {
                filledQuantity += report.getNumber(LastQty.FIELD);
                findings.verifyRule(
                        Rule.FIX_QUOTE_FILLS_WITHIN_TERMS,
                        filledQuantity <= quote.getNumber(OfferSize.FIELD)
                                && report.hasValue(LastPx.FIELD, quote.getText(OfferPx.FIELD)),
                        () -> quote + " got " + reports);
            }
        }
    }

    /** After a quote's acceptance, its own fills and those of all earlier quotes are together within its size. */
    private void checkFillsAfterQuoteAnswers(Map<String, List<Fields>> quotesById) {
        // The generator's QuoteIDs are rising numbers.
        NavigableMap<Long, Long> laterFillsByQuoteId = new TreeMap<>();
        for (Fields answer : session.answers().reversed()) {
            String quoteId = answer.getText(QuoteID.FIELD);
            if (answer.hasValue(ExecType.FIELD, ExecType.TRADE)
                    && quotesById.containsKey(answer.getText(ClOrdID.FIELD))) {
                laterFillsByQuoteId.merge(answer.getNumber(ClOrdID.FIELD), answer.getNumber(LastQty.FIELD), Long::sum);
            } else if (session.currentQuoteIds().contains(quoteId) && isLiveQuoteAnswer(answer)) {
                Fields quote = Objects.requireNonNull(quotesById.get(quoteId)).getFirst();
                long id = answer.getNumber(QuoteID.FIELD);
                long earlierQuantity =
                        laterFillsByQuoteId.headMap(id).values().stream().reduce(0L, Long::sum);
                long ownQuantity = laterFillsByQuoteId.getOrDefault(id, 0L);
                findings.verifyRule(
                        Rule.FIX_QUOTE_FILLS_WITHIN_TERMS,
                        ownQuantity + earlierQuantity <= quote.getNumber(OfferSize.FIELD),
                        () -> "after its answer, " + quote + " filled " + ownQuantity + " and earlier quotes "
                                + earlierQuantity);
            }
        }
    }

    /** A quote that traded before its rejection also has QuoteStatus 0, with a reason in Text. */
    private static boolean isLiveQuoteAnswer(Fields answer) {
        String text = answer.getText(Text.FIELD);
        return answer.hasValue(QuoteStatus.FIELD, QuoteStatus.ACCEPTED)
                && (text.isEmpty() || text.startsWith("not final"));
    }

    private void checkContradiction(Fields request, List<Fields> answers) {
        String securityId = request.getText(SecurityID.FIELD);
        String targetId = request.getText(OrigClOrdID.FIELD);
        boolean contradictsTarget = !targetId.isEmpty()
                && requestsByClOrdId.getOrDefault(targetId, List.of()).stream()
                        .anyMatch(target -> !target.hasValue(Side.FIELD, request.getText(Side.FIELD)));
        if (contradictsTarget || !(securityId.isEmpty() || request.hasValue(Symbol.FIELD, securityId))) {
            findings.verifyRule(
                    Rule.FIX_CONTRADICTION_IS_REJECTED,
                    countOutcomes(answers, ExecType.REJECTED) == answers.size(),
                    () -> request + " got " + answers);
        }
    }

    private static boolean isQuote(Fields request) {
        return request.hasValue(MsgType.FIELD, MsgType.QUOTE);
    }

    private void checkOrder(List<Fields> reports) {
        long filledQuantity = 0;
        boolean open = true;
        for (Fields report : reports) {
            boolean isFill = report.hasValue(ExecType.FIELD, ExecType.TRADE);
            if (isFill) {
                filledQuantity += report.getNumber(LastQty.FIELD);
            } else if (report.hasValue(ExecType.FIELD, ExecType.TRADE_CANCEL)) {
                filledQuantity -= report.getNumber(LastQty.FIELD);
            }
            long leavesQuantity = report.getNumber(LeavesQty.FIELD);
            findings.verifyRule(
                    Rule.FIX_ORDER_IS_CONSISTENT,
                    report.getNumber(CumQty.FIELD) == filledQuantity
                            && (leavesQuantity == 0
                                    || filledQuantity + leavesQuantity == report.getNumber(OrderQty.FIELD))
                            && (!isFill || (open && isWithinTerms(report))),
                    () -> report + " in " + reports);
            open &= leavesQuantity > 0;
        }
        Fields order = getRequest(reports.getFirst());
        if (order.hasValue(TimeInForce.FIELD, TimeInForce.FILL_OR_KILL)) {
            findings.verifyRule(
                    Rule.FIX_ORDER_IS_CONSISTENT,
                    filledQuantity == 0 || filledQuantity == order.getNumber(OrderQty.FIELD),
                    reports::toString);
        }
        findings.verifyRule(Rule.FIX_REQUEST_HAS_ONE_OUTCOME, !open, reports::toString);
    }

    /** The seller is a dealer, whose old price another site may use until it hears of a replace. */
    private boolean isWithinTerms(Fields fill) {
        Fields request = getRequest(fill);
        return fill.getNumber(CumQty.FIELD) <= request.getNumber(OrderQty.FIELD)
                && (request.hasValue(Side.FIELD, Side.SELL)
                        || Prices.parse(fill.getText(LastPx.FIELD)) <= Prices.parse(request.getText(Price.FIELD)));
    }

    private void checkOutcome(Fields request, List<Fields> answers) {
        long outcomeCount = switch (request.getText(MsgType.FIELD)) {
            case MsgType.ORDER_SINGLE ->
                groupByTag(answers.stream(), OrderID.FIELD).size();
            case MsgType.ORDER_CANCEL_REQUEST -> countOutcomes(answers, ExecType.CANCELED);
            case MsgType.ORDER_CANCEL_REPLACE_REQUEST -> countOutcomes(answers, ExecType.REPLACED);
            default -> answers.size();
        };
        findings.verifyRule(
                Rule.FIX_REQUEST_HAS_ONE_OUTCOME,
                outcomeCount == 1,
                () -> request + " got " + answers + ", and is the target of "
                        + streamAnswers(OrigClOrdID.FIELD, request.getText(ClOrdID.FIELD))
                                .toList());
    }

    private static long countOutcomes(List<Fields> answers, char successType) {
        return answers.stream()
                .filter(answer -> answer.hasValue(ExecType.FIELD, successType)
                        || answer.hasValue(MsgType.FIELD, MsgType.ORDER_CANCEL_REJECT))
                .count();
    }

    private Fields getRequest(Fields answer) {
        return Objects.requireNonNull(
                        requestsByClOrdId.get(answer.getText(ClOrdID.FIELD)), () -> "ClOrdID was never sent: " + answer)
                .getFirst();
    }

    private Stream<Fields> streamAnswers(int tag, Object value) {
        return session.answers().stream().filter(answer -> answer.hasValue(tag, value));
    }

    private static Map<String, List<Fields>> groupByTag(Stream<Fields> messages, int tag) {
        return messages.collect(Collectors.groupingBy(message -> message.getText(tag)));
    }
}
