package dev.mulberry.fix.order;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.Party;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.model.Trade;
import dev.mulberry.client.report.TradeReader;
import dev.mulberry.client.report.TradeSelection;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.InboundFields;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.recovery.ReportCursor;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TradeStatus;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import quickfix.field.MsgType;
import quickfix.field.NoDates;
import quickfix.field.NoPartyIDs;
import quickfix.field.SecurityID;
import quickfix.field.SecurityIDSource;
import quickfix.field.SubscriptionRequestType;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TotNumTradeReports;
import quickfix.field.TradeDate;
import quickfix.field.TradeRequestID;
import quickfix.field.TradeRequestResult;
import quickfix.field.TradeRequestStatus;
import quickfix.field.TradeRequestType;
import quickfix.field.TransactTime;

/**
 * Answers TradeCaptureReportRequests with the confirmed trades of one day. It reads one shard at a time, at the
 * client's pace.
 */
public final class TradeCaptureRequests {
    private static final Duration STABILITY_TIMEOUT = Duration.ofSeconds(5);

    /** Two pages of each origin log of one shard. */
    private static final long READER_HEAP_BYTES = 1 << 20;

    /** Any other field is a criterion that the answer would not meet. */
    private static final BitSet SUPPORTED_TAGS = new BitSet();

    static {
        IntStream.of(
                        TradeRequestID.FIELD,
                        TradeRequestType.FIELD,
                        SubscriptionRequestType.FIELD,
                        Symbol.FIELD,
                        SecurityID.FIELD,
                        SecurityIDSource.FIELD,
                        NoPartyIDs.FIELD,
                        NoDates.FIELD,
                        Text.FIELD)
                .forEach(SUPPORTED_TAGS::set);
    }

    private final Session venue;
    private final ReportCursor cursor;
    private final StepQueue steps;
    private final MemoryBudget.Share memory;
    private final Consumer<OutboundMessage> output;
    private boolean isAnswering;

    public TradeCaptureRequests(
            Session venue,
            ReportCursor cursor,
            StepQueue steps,
            MemoryBudget.Share memory,
            Consumer<OutboundMessage> output) {
        this.venue = venue;
        this.cursor = cursor;
        this.steps = steps;
        this.memory = memory;
        this.output = output;
    }

    public void onRequest(InboundMessage request) {
        try {
            if (isAnswering) {
                throw new RequestRefusal(Reason.OVERLOADED, "the previous TradeCaptureReportRequest is unanswered");
            }
            request.requireOnlyTags(SUPPORTED_TAGS);
            request.requireValue(TradeRequestType.FIELD, "TradeRequestType must be 0 (all) or 1 (matching)", "0", "1");
            request.requireValue(
                    SubscriptionRequestType.FIELD,
                    "SubscriptionRequestType must be 0 (snapshot); a drop copy follows the trades",
                    "",
                    "0");
            TradeSelection day = TradeSelection.ALL.withDate(parseDate(request), ZoneOffset.UTC);
            CompletableFuture<ReportFilter> filter = ReportFilters.parseFilter(
                    venue, request, !request.getSymbol().isEmpty());
            isAnswering = true;
            memory.chargeBytes(READER_HEAP_BYTES);
            Answer answer = new Answer(request, filter);
            answer.awaitResult(
                    filter.thenCompose(
                            parsed -> venue.getReports().readCompleteTrades(day.withFilter(parsed), STABILITY_TIMEOUT)),
                    reader -> PagedTask.of(() -> answer.start(reader)));
        } catch (RequestRefusal refusal) {
            rejectRequest(request, refusal);
        }
    }

    private static LocalDate parseDate(InboundMessage request) throws RequestRefusal {
        List<InboundFields> dates = request.listEntries(NoDates.FIELD);
        if (dates.isEmpty()) {
            return LocalDate.now(ZoneOffset.UTC);
        }
        try {
            LocalDate date =
                    LocalDate.parse(dates.getFirst().getText(TradeDate.FIELD), DateTimeFormatter.BASIC_ISO_DATE);
            if (dates.size() == 1
                    && !dates.getFirst().hasField(TransactTime.FIELD)
                    && TradeSelection.isValidDate(date)) {
                return date;
            }
        } catch (DateTimeException _) {
            // It gets the refusal below.
        }
        throw new RequestRefusal(
                Reason.INVALID_ARGUMENT, "NoDates must hold one TradeDate such as 20270108, and no TransactTime");
    }

    private void rejectRequest(InboundMessage request, RequestRefusal refusal) {
        output.accept(beginAck(request, TradeRequestResult.OTHER, TradeRequestStatus.REJECTED)
                .set(Text.FIELD, refusal.getText()));
    }

    private static OutboundMessage beginAck(InboundMessage request, int result, int status) {
        return OutboundMessage.ofType(MsgType.TRADE_CAPTURE_REPORT_REQUEST_ACK)
                .reverseRoute(request)
                .set(Symbol.FIELD, InboundFields.NO_SYMBOL)
                .copyFields(request, TradeRequestID.FIELD, TradeRequestType.FIELD, Symbol.FIELD)
                .set(TradeRequestResult.FIELD, result)
                .set(TradeRequestStatus.FIELD, status)
                .excludeFromResends();
    }

    private final class Answer {
        private final InboundMessage request;
        private final CompletableFuture<ReportFilter> filter;
        private int reportCount;

        Answer(InboundMessage request, CompletableFuture<ReportFilter> filter) {
            this.request = request;
            this.filter = filter;
        }

        <T> void awaitResult(CompletableFuture<T> result, Function<T, PagedTask> taskFactory) {
            steps.addTask(
                    () -> result,
                    0,
                    PagedTask.createLazily(() -> result.isCompletedExceptionally()
                            ? PagedTask.of(() -> {
                                finish();
                                rejectRequest(request, RequestRefusal.fromFailure(result.exceptionNow()));
                            })
                            : taskFactory.apply(result.join())));
        }

        void start(TradeReader venueReader) {
            output.accept(beginAck(request, TradeRequestResult.SUCCESSFUL, TradeRequestStatus.ACCEPTED));
            startShard(venueReader, 0);
        }

        private void startShard(TradeReader venueReader, int shard) {
            if (shard < venue.getLogon().shardCount()) {
                reportBatches(venueReader.selectShard(shard), () -> startShard(venueReader, shard + 1));
            } else {
                finish();
                output.accept(beginAck(request, TradeRequestResult.SUCCESSFUL, TradeRequestStatus.COMPLETED)
                        .set(TotNumTradeReports.FIELD, reportCount));
            }
        }

        private void reportBatches(TradeReader reader, Runnable endAction) {
            awaitResult(
                    reader.nextBatch(),
                    trades -> trades.isEmpty()
                            ? PagedTask.of(endAction)
                            : reportTrades(trades.iterator())
                                    .andThen(PagedTask.of(() -> reportBatches(reader, endAction))));
        }

        private PagedTask reportTrades(Iterator<Trade> trades) {
            return () -> {
                for (int count = 0; count < PagedTask.PAGE_ROW_COUNT / 2 && trades.hasNext(); count++) {
                    Trade trade = trades.next();
                    reportSide(trade, Side.BUY, trade.buyer(), trade.buyerRequestId(), trade.seller());
                    reportSide(trade, Side.SELL, trade.seller(), trade.sellerRequestId(), trade.buyer());
                }
                return trades.hasNext();
            };
        }

        private void reportSide(Trade trade, Side side, Party party, long requestId, Party counterparty) {
            // A bust can be reported between the read of a page and its turn.
            boolean isBusted = trade.status() == TradeStatus.BUSTED || cursor.isBustRecorded(trade.fillId());
            if (!isBusted && isSelectedSide(party, counterparty)) {
                reportCount++;
                Fill fill = new Fill(
                        trade.fillId(),
                        party.accountId(),
                        requestId,
                        "",
                        trade.instrument().symbol(),
                        side,
                        trade.price(),
                        trade.quantity(),
                        trade.timestamp(),
                        counterparty.accountId(),
                        counterparty.firm(),
                        /* booking= */ null);
                output.accept(Answers.confirmFill(fill)
                        .reverseRoute(request)
                        .copyFields(request, TradeRequestID.FIELD)
                        .excludeFromResends());
            }
        }

        /** Once the account is fixed, by the reader's role or by name, a firm can also name its counterparty. */
        private boolean isSelectedSide(Party party, Party counterparty) {
            ReportFilter selection = filter.join();
            boolean isAccountFixed = !selection.account().isEmpty()
                    || !AccountRoles.readsAllAccounts(venue.getLogon().role());
            boolean namesCounterparty = isAccountFixed && selection.firm().equals(counterparty.firm());
            return (namesCounterparty ? selection.withFirm("") : selection).selectsParty(party);
        }

        private void finish() {
            isAnswering = false;
            memory.releaseBytes(READER_HEAP_BYTES);
        }
    }
}
