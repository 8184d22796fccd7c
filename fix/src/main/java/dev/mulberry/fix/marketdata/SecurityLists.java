package dev.mulberry.fix.marketdata;

import dev.mulberry.client.Session;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundFields;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.Instrument;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quickfix.field.LastFragment;
import quickfix.field.MsgType;
import quickfix.field.NoRelatedSym;
import quickfix.field.SecurityListRequestType;
import quickfix.field.SecurityReqID;
import quickfix.field.SecurityRequestResult;
import quickfix.field.SecurityResponseID;
import quickfix.field.SubscriptionRequestType;
import quickfix.field.Symbol;
import quickfix.field.TotNoRelatedSym;

/** Answers SecurityListRequests from the venue's current list of instruments. */
public final class SecurityLists {
    /** Keeps a fragment below the gateway's own limit for a message body. */
    static final int FRAGMENT_INSTRUMENT_COUNT = 64;

    private static final String ONE_SYMBOL = "0";
    private static final String ALL_SECURITIES = "4";
    private static final long INSTRUMENT_HEAP_BYTES = 160;

    private final Session venue;
    private final StepQueue steps;
    private final MemoryBudget.Share memory;
    private final Consumer<OutboundMessage> output;

    public SecurityLists(Session venue, StepQueue steps, MemoryBudget.Share memory, Consumer<OutboundMessage> output) {
        this.venue = venue;
        this.steps = steps;
        this.memory = memory;
        this.output = output;
    }

    /** Asks the venue only when the request's turn has come, so a session holds one list at a time. */
    public void onRequest(InboundMessage request) {
        CompletableFuture<Boolean> started = new CompletableFuture<>();
        CompletableFuture<List<Instrument>> instruments = started.thenCompose(_ -> queryInstruments(request));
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

    private CompletableFuture<List<Instrument>> queryInstruments(InboundMessage request) {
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
                    ? venue.listInstruments()
                    : venue.findInstrument(request.parseSymbol()).thenApply(List::of);
        } catch (RequestRefusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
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
                .copyFields(request, SecurityReqID.FIELD)
                .set(SecurityResponseID.FIELD, request.getText(SecurityReqID.FIELD) + "-" + request.getSequence())
                .set(SecurityRequestResult.FIELD, result)
                .excludeFromResends();
    }

    private static OutboundFields describeInstrument(Instrument instrument) {
        return new OutboundFields().set(Symbol.FIELD, instrument.symbol());
    }

    /** Sends one fragment per page. */
    private final class Fragments implements PagedTask {
        private final InboundMessage request;
        private final List<Instrument> instruments;
        private int sentCount;

        Fragments(InboundMessage request, List<Instrument> instruments) {
            this.request = request;
            this.instruments = instruments;
            memory.chargeBytes(INSTRUMENT_HEAP_BYTES * instruments.size());
        }

        @Override
        public boolean runPage() {
            List<Instrument> fragment =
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
