package dev.mulberry.fix.marketdata;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.InstrumentDetails;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundFields;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RiskRules;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quickfix.field.InstrAttribType;
import quickfix.field.InstrAttribValue;
import quickfix.field.LastFragment;
import quickfix.field.MinTradeVol;
import quickfix.field.MsgType;
import quickfix.field.NoInstrAttrib;
import quickfix.field.NoRelatedSym;
import quickfix.field.RoundLot;
import quickfix.field.SecurityListRequestType;
import quickfix.field.SecurityReqID;
import quickfix.field.SecurityRequestResult;
import quickfix.field.SecurityResponseID;
import quickfix.field.SubscriptionRequestType;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TotNoRelatedSym;

/** Answers SecurityListRequests from the venue's current list of instruments. */
public final class SecurityLists {
    /** Keeps a fragment below the gateway's own limit for a message body. */
    private static final int FRAGMENT_INSTRUMENT_COUNT = 64;

    private static final String ONE_SYMBOL = "0";
    private static final String ALL_SECURITIES = "4";
    private static final int TEXT_ATTRIBUTE = 99;
    private static final long INSTRUMENT_HEAP_BYTES = 192;

    private final Session venue;
    private final SerialQueries listQueries;
    private final StepQueue steps;
    private final MemoryBudget.Share memory;
    private final Consumer<OutboundMessage> output;

    public SecurityLists(
            Session venue,
            SerialQueries listQueries,
            StepQueue steps,
            MemoryBudget.Share memory,
            Consumer<OutboundMessage> output) {
        this.venue = venue;
        this.listQueries = listQueries;
        this.steps = steps;
        this.memory = memory;
        this.output = output;
    }

    /** Asks the venue only when the request's turn has come, so a session holds one list at a time. */
    public void onRequest(InboundMessage request) {
        CompletableFuture<Boolean> started = new CompletableFuture<>();
        CompletableFuture<List<InstrumentDetails>> instruments =
                started.thenCompose(_ -> queryInstruments(request)).thenApply(this::retainListedInstruments);
        steps.addTask(
                () -> {
                    started.complete(true);
                    return instruments;
                },
                request.estimateHeapBytes(),
                PagedTask.createLazily(() -> instruments.isCompletedExceptionally()
                        ? PagedTask.of(() -> rejectRequest(request, instruments.exceptionNow()))
                        : new Fragments(request, instruments.join())));
    }

    private CompletableFuture<List<InstrumentDetails>> queryInstruments(InboundMessage request) {
        try {
            request.requireValue(
                    SecurityListRequestType.FIELD,
                    "SecurityListRequestType must be 0 (symbol) or 4 (all)",
                    ONE_SYMBOL,
                    ALL_SECURITIES);
            request.requireValue(
                    SubscriptionRequestType.FIELD, "SubscriptionRequestType must be 0 (snapshot)", "", "0");
            return request.getText(SecurityListRequestType.FIELD).equals(ALL_SECURITIES)
                            || request.getSymbol().isEmpty()
                    ? listQueries.submitQuery(venue::listInstrumentDetails)
                    : venue.findInstrument(request.parseSymbol())
                            .thenCompose(venue::getInstrumentDetails)
                            .thenApply(List::of);
        } catch (RequestRefusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private List<InstrumentDetails> retainListedInstruments(List<InstrumentDetails> instruments) {
        List<InstrumentDetails> listed =
                instruments.stream().filter(details -> !details.delisted()).toList();
        memory.chargeBytes(INSTRUMENT_HEAP_BYTES * listed.size());
        return listed;
    }

    private void rejectRequest(InboundMessage request, Throwable failure) {
        RequestRefusal refusal = RequestRefusal.fromFailure(failure);
        int result = switch (refusal.getReason()) {
            case INVALID_ARGUMENT -> SecurityRequestResult.INVALID_OR_UNSUPPORTED_REQUEST;
            case UNKNOWN_INSTRUMENT -> SecurityRequestResult.NO_INSTRUMENTS_FOUND_THAT_MATCH_SELECTION_CRITERIA;
            default -> SecurityRequestResult.INSTRUMENT_DATA_TEMPORARILY_UNAVAILABLE;
        };
        output.accept(beginAnswer(request, result).set(TotNoRelatedSym.FIELD, 0).set(LastFragment.FIELD, "Y"));
    }

    private static OutboundMessage beginAnswer(InboundMessage request, int result) {
        return OutboundMessage.ofType(MsgType.SECURITY_LIST)
                .reverseRoute(request)
                .copyFields(request, SecurityReqID.FIELD)
                .set(SecurityResponseID.FIELD, request.getText(SecurityReqID.FIELD) + "-" + request.getSequence())
                .set(SecurityRequestResult.FIELD, result)
                .excludeFromResends();
    }

    /** FIX 4.4 has no field for a tick size, so it is a text attribute. */
    private static OutboundFields describeInstrument(InstrumentDetails details) {
        InstrumentRules rules = details.rules();
        OutboundFields entry =
                new OutboundFields().set(Symbol.FIELD, details.instrument().symbol());
        List<OutboundFields> attributes = new ArrayList<>();
        if (rules.tickSize() != 0) {
            attributes.add(createTextAttribute("TickSize=" + Prices.format(rules.tickSize())));
        }
        if (rules.minFillQuantity() != 0) {
            attributes.add(createTextAttribute("MinFillQuantity=" + rules.minFillQuantity()));
        }
        RiskRules riskRules = details.riskRules();
        if (riskRules.hasPriceBand()) {
            attributes.add(createTextAttribute("ReferencePrice=" + Prices.format(riskRules.referencePrice())));
            attributes.add(createTextAttribute("PriceBandPercent=" + Prices.format(riskRules.priceBandPercent())));
        }
        if (riskRules.maxOrderValue() != 0) {
            attributes.add(createTextAttribute("MaxOrderValue=" + riskRules.maxOrderValue()));
        }
        if (riskRules.priceType() != RiskRules.NONE.priceType()) {
            attributes.add(createTextAttribute("PriceType=" + riskRules.formatPriceType()));
        }
        if (!attributes.isEmpty()) {
            entry.setGroup(NoInstrAttrib.FIELD, attributes);
        }
        return entry.set(RoundLot.FIELD, rules.lotSize() == 0 ? "" : rules.lotSize())
                .set(MinTradeVol.FIELD, rules.minQuantity() == 0 ? "" : rules.minQuantity())
                .set(Text.FIELD, details.halted() ? Reason.HALTED : "");
    }

    private static OutboundFields createTextAttribute(String text) {
        return new OutboundFields().set(InstrAttribType.FIELD, TEXT_ATTRIBUTE).set(InstrAttribValue.FIELD, text);
    }

    /** Sends one fragment per page. */
    private final class Fragments implements PagedTask {
        private final InboundMessage request;
        private final List<InstrumentDetails> instruments;
        private int sentCount;

        Fragments(InboundMessage request, List<InstrumentDetails> instruments) {
            this.request = request;
            this.instruments = instruments;
        }

        @Override
        public boolean runPage() {
            List<InstrumentDetails> fragment =
                    instruments.subList(sentCount, Math.min(instruments.size(), sentCount + FRAGMENT_INSTRUMENT_COUNT));
            sentCount += fragment.size();
            boolean last = sentCount == instruments.size();
            output.accept(beginAnswer(
                            request,
                            instruments.isEmpty()
                                    ? SecurityRequestResult.NO_INSTRUMENTS_FOUND_THAT_MATCH_SELECTION_CRITERIA
                                    : SecurityRequestResult.VALID_REQUEST)
                    .set(TotNoRelatedSym.FIELD, instruments.size())
                    .set(LastFragment.FIELD, last ? "Y" : "N")
                    .setGroup(
                            NoRelatedSym.FIELD,
                            fragment.stream()
                                    .map(SecurityLists::describeInstrument)
                                    .toList()));
            if (last) {
                memory.releaseBytes(INSTRUMENT_HEAP_BYTES * instruments.size());
            }
            return !last;
        }
    }
}
