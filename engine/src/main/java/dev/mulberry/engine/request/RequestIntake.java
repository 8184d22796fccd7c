package dev.mulberry.engine.request;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.cancel.DeferredCancels;
import dev.mulberry.engine.cancel.MassCancels;
import dev.mulberry.engine.command.AmendCommandDecoder;
import dev.mulberry.engine.command.CancelCommandDecoder;
import dev.mulberry.engine.command.MassCancelCommandDecoder;
import dev.mulberry.engine.command.OrderCommandDecoder;
import dev.mulberry.engine.command.PostCommandDecoder;
import dev.mulberry.engine.command.RequestOptionsDecoder;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.idempotency.RequestTable;
import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.PostingLots;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.order.OrderProcessor;
import dev.mulberry.engine.policy.Policies;
import dev.mulberry.engine.site.InstrumentControls;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import org.agrona.DirectBuffer;

/** Decodes client commands, runs each at most once, and answers those that cannot run. */
public final class RequestIntake {
    private static final int WITHDRAWAL_RESERVE_RULES_VERSION = 5;

    /** Under earlier rules, a shard that may not stamp queues a withdrawal again for each mass cancel that names it. */
    private static final int SINGLE_DEFERRAL_RULES_VERSION = 6;

    /** Under earlier rules, each mass cancel that names an evicted request cancels it at all sites again. */
    private static final int SINGLE_WITHDRAWAL_RULES_VERSION = 6;

    /** Earlier rules ignore the timeout and the price protection of a repeat. */
    private static final int FULL_HASH_RULES_VERSION = 5;

    /** A site that runs earlier rules can decode neither a sender tag nor the reason of an expired request. */
    private static final int SENDER_FIELDS_RULES_VERSION = 6;

    private final PostCommandDecoder postDecoder = new PostCommandDecoder();
    private final AmendCommandDecoder amendDecoder = new AmendCommandDecoder();
    private final OrderCommandDecoder orderDecoder = new OrderCommandDecoder();
    private final CancelCommandDecoder cancelDecoder = new CancelCommandDecoder();
    private final MassCancelCommandDecoder massCancelDecoder = new MassCancelCommandDecoder();
    private final RequestOptionsDecoder optionsDecoder = new RequestOptionsDecoder();
    private final Request request = new Request();
    private final Order order = new Order();

    private final ShardState state;
    private final EventLog log;
    private final EngineListener listener;
    private final RequestRules rules;
    private final Policies policies;
    private final WaitingOrders orders;
    private final OrderProcessor orderProcessor;
    private final RequestHandlers handlers;
    private final RequestScheduler scheduler;
    private final Replacements replacements;

    public RequestIntake(
            ShardState state,
            EventLog log,
            EngineListener listener,
            Policies policies,
            WaitingOrders orders,
            OrderProcessor orderProcessor,
            RequestHandlers handlers,
            RequestScheduler scheduler) {
        this.state = state;
        this.log = log;
        this.listener = listener;
        rules = new RequestRules(state);
        this.policies = policies;
        this.orders = orders;
        this.orderProcessor = orderProcessor;
        this.handlers = handlers;
        this.scheduler = scheduler;
        replacements = new Replacements(state, log);
    }

    public void applyPost(DirectBuffer buffer, int offset, int length) {
        postDecoder.wrap(buffer, offset, PostCommandDecoder.BLOCK_LENGTH, PostCommandDecoder.SCHEMA_VERSION);
        request.reset(postDecoder.accountId(), postDecoder.requestId(), postDecoder.instrumentId(), 0);
        request.side = postDecoder.side();
        request.price = postDecoder.price();
        request.quantity = postDecoder.quantity();
        request.minQuantity = postDecoder.minQuantity();
        request.timeoutMillis = postDecoder.suspendAfterSilenceMillis();
        if (length >= PostCommandDecoder.defaultSuspendAfterMillisEncodingOffset() && hasReplacementRules()) {
            request.replacedRequestId = postDecoder.replacedRequestId();
        }
        if (length >= PostCommandDecoder.BLOCK_LENGTH) {
            readOptions(buffer, offset + PostCommandDecoder.optionsEncodingOffset());
            request.setClientReference(
                    buffer, offset + PostCommandDecoder.BLOCK_LENGTH, length - PostCommandDecoder.BLOCK_LENGTH);
            request.defaultTimeoutMillis = Math.max(0, postDecoder.defaultSuspendAfterMillis());
        }
        logInstrumentRules();
        handlers.getOperatorWatermarks().logAppliedWatermarks();
        admitRequest(PostCommandDecoder.TEMPLATE_ID, state.postings().getCount());
    }

    public void applyOrder(DirectBuffer buffer, int offset, int length, int schemaVersion) {
        orderDecoder.wrap(buffer, offset, OrderCommandDecoder.BLOCK_LENGTH, schemaVersion);
        request.reset(orderDecoder.accountId(), orderDecoder.requestId(), orderDecoder.instrumentId(), 0);
        request.side = orderDecoder.side();
        request.timeInForce = orderDecoder.timeInForce();
        request.price = orderDecoder.price();
        request.quantity = orderDecoder.quantity();
        request.minQuantity = orderDecoder.minQuantity();
        request.timeoutMillis = orderDecoder.quotaWaitMillis();
        request.priceProtectionBps = orderDecoder.priceProtectionBps();
        if (length >= OrderCommandDecoder.optionsEncodingOffset() && hasReplacementRules()) {
            request.replacedTimestamp = orderDecoder.replacedTimestamp();
        }
        if (length >= OrderCommandDecoder.BLOCK_LENGTH) {
            readOptions(buffer, offset + OrderCommandDecoder.optionsEncodingOffset());
            request.setClientReference(
                    buffer, offset + OrderCommandDecoder.BLOCK_LENGTH, length - OrderCommandDecoder.BLOCK_LENGTH);
        }
        order.setWaitTerms(request.timeoutMillis, request.priceProtectionBps);
        if (Request.isValidId(request.instrumentId) && log.canAppend() && !hasDeferredCancel()) {
            orderProcessor.reviewAfterResume(request.instrumentId);
        }
        admitRequest(OrderCommandDecoder.TEMPLATE_ID, orders.getCount());
    }

    public void applyAmend(DirectBuffer buffer, int offset, int length) {
        amendDecoder.wrap(buffer, offset, AmendCommandDecoder.BLOCK_LENGTH, AmendCommandDecoder.SCHEMA_VERSION);
        request.reset(
                amendDecoder.accountId(),
                amendDecoder.requestId(),
                amendDecoder.instrumentId(),
                amendDecoder.targetRequestId());
        request.price = amendDecoder.price();
        request.quantity = amendDecoder.quantity();
        if (length >= AmendCommandDecoder.BLOCK_LENGTH) {
            readOptions(buffer, offset + AmendCommandDecoder.optionsEncodingOffset());
        }
        admitRequest(AmendCommandDecoder.TEMPLATE_ID, state.pending().getCount());
    }

    public void applyCancel(DirectBuffer buffer, int offset) {
        cancelDecoder.wrap(buffer, offset, CancelCommandDecoder.BLOCK_LENGTH, CancelCommandDecoder.SCHEMA_VERSION);
        request.reset(
                cancelDecoder.accountId(),
                cancelDecoder.requestId(),
                cancelDecoder.instrumentId(),
                cancelDecoder.targetRequestId());
        // A cancel that stops something needs no room of its own: such cancels are bounded by their targets.
        boolean stopsTarget =
                handlers.getTargets().isFillable(request.accountId, request.targetRequestId, request.instrumentId);
        int rowCount =
                state.pending().getCount() + handlers.getDeferredCancels().getCount();
        admitRequest(CancelCommandDecoder.TEMPLATE_ID, stopsTarget ? 0 : rowCount);
    }

    /** Applies a mass cancel command whose body has {@code length} bytes. */
    public void applyMassCancel(DirectBuffer buffer, int offset, int length) {
        MassCancelCommandDecoder command = massCancelDecoder.wrap(
                buffer, offset, MassCancelCommandDecoder.BLOCK_LENGTH, MassCancelCommandDecoder.SCHEMA_VERSION);
        boolean hasAllFields = length >= MassCancelCommandDecoder.senderIdEncodingOffset() && hasWithdrawalRules();
        request.reset(
                command.accountId(),
                command.requestId(),
                command.instrumentId(),
                hasAllFields ? command.targetRequestId() : 0);
        request.ageMillis = hasAllFields ? Math.max(0, command.ageMillis()) : 0;
        request.senderId =
                length >= MassCancelCommandDecoder.generatedEncodingOffset() ? Math.max(0, command.senderId()) : 0;
        if (!validateMassCancel()) {
            return;
        }
        boolean isGenerated = length >= MassCancelCommandDecoder.BLOCK_LENGTH && command.generated() != 0;
        if (isGenerated && handlers.getMassCancels().hasIdOfOtherSender(request)) {
            refuseRequest(Reason.REQUEST_ID_REUSED);
        } else if (request.targetRequestId == 0) {
            runMassCancel(hasAllFields && command.afterReconnection() != 0, hasAllFields ? command.ageMillis() : 0);
        } else if (command.atAllSites() == CommandWriter.REFUSED_WITHDRAWAL) {
            refuseWithdrawal();
        } else {
            withdrawRequest(command.atAllSites() != 0);
        }
    }

    /** Cancels all that this site knows of an account that was disabled. */
    public void cancelAccount(int accountId) {
        request.reset(accountId, MassCancels.UNSOLICITED, Protocol.ALL_INSTRUMENTS, 0);
        if (validateMassCancel()) {
            runMassCancel(/* afterReconnection= */ false, MassCancels.AGE_OF_FIRST_COPY);
        }
    }

    /** Returns whether a cancel or a close has yet to be logged. Nothing may fill until it is. */
    public boolean hasDeferredCancel() {
        return scheduler.hasDeferredCancel();
    }

    /**
     * Runs the close, the review of an operator's watermark or the oldest deferred cancel. The shard must be able to
     * append events.
     */
    public void runDeferredCancel() {
        if (handlers.getOperatorWithdrawals().hasUnloggedClose()) {
            handlers.getOperatorWithdrawals().logNextClose();
            return;
        }
        if (handlers.getCloses().hasDueEvent()) {
            handlers.getCloses().logDueEvents();
            return;
        }
        if (handlers.getOperatorWatermarks().hasReview()) {
            handlers.getOperatorWatermarks().runReview();
            return;
        }
        int kind = handlers.getDeferredCancels().removeOldest(request);
        switch (kind) {
            case DeferredCancels.KIND_CANCEL -> runAcceptedCancel();
            case DeferredCancels.KIND_WITHDRAWAL -> handlers.getCancels().startCancel(request);
            case DeferredCancels.KIND_REMOTE_CANCEL -> handlers.getCancels().runRemoteCancel(request);
            case DeferredCancels.KIND_MASS_CANCEL -> handlers.getMassCancels().logIfUnknown(request);
            case DeferredCancels.KIND_ACCOUNT_WITHDRAWAL ->
                handlers.getAccountWithdrawals().logWithdrawal(request.accountId);
            default -> handlers.getRules5MassCancels().runDeferredCancel(kind, request);
        }
    }

    /** Returns whether {@link #request} may run, and refuses it otherwise. */
    private boolean validateMassCancel() {
        boolean hasValidScope = request.targetRequestId == 0
                ? request.instrumentId >= Protocol.ALL_INSTRUMENTS
                : request.targetRequestId > 0 && Request.isValidId(request.instrumentId);
        if (!Request.isValidId(request.accountId) || request.requestId <= 0 || !hasValidScope) {
            refuseRequest(Reason.INVALID_ARGUMENT);
        } else if (log.getRefusalReason() == Reason.SITE_RETIRED) {
            refuseRequest(Reason.SITE_RETIRED);
        } else {
            return true;
        }
        return false;
    }

    private void runMassCancel(boolean afterReconnection, long ageMillis) {
        if (request.requestId == MassCancels.UNSOLICITED && hasWithdrawalRules()) {
            handlers.getAccountWithdrawals().withdrawAccount(request);
        } else if (handlers.getRules5MassCancels().governsRequest(request)) {
            handlers.getRules5MassCancels()
                    .applyClientCopy(request, afterReconnection, ageMillis == MassCancels.AGE_OF_FIRST_COPY, listener);
        } else {
            handlers.getMassCancels().applyClientCopy(request, ageMillis, listener);
        }
    }

    /**
     * Ends the target of {@link #request}, which its session sent before that mass cancel, whether or not it has
     * arrived.
     */
    private void withdrawRequest(boolean atAllSites) {
        RequestTable requests = state.requests();
        RequestTable.Status status =
                requests.getStatus(request.accountId, request.targetRequestId, request.instrumentId, 0);
        int rowCount =
                state.pending().getCount() + handlers.getDeferredCancels().getCount();
        // Cancels of unknown targets are refused at maxLiveRows, which leaves room for withdrawals.
        boolean hasReserve = state.controls().getRulesVersion() >= WITHDRAWAL_RESERVE_RULES_VERSION;
        long maxRowCount = (hasReserve ? 2L : 1L) * state.settings().maxLiveRows();
        // Each mass cancel names the target again until its cancel is final, which can outlast its row in the request
        // table.
        int pendingRow = state.pending().findFirst(request.accountId, request.targetRequestId, request.instrumentId);
        boolean isWithdrawn =
                (hasReserve && pendingRow != NO_ROW && state.pending().isTombstone(pendingRow))
                        || handlers.getDeferredCancels().containsWithdrawal(request)
                        || requests.isEvictedRequestWithdrawn(
                                request.accountId, request.targetRequestId, request.instrumentId);
        boolean mayBeElsewhere = atAllSites
                && !isWithdrawn
                && (status == RequestTable.Status.NEW
                        || status == RequestTable.Status.EVICTED
                        || requests.hasUnsentTombstone(
                                request.accountId, request.targetRequestId, request.instrumentId));
        boolean stopsTarget =
                handlers.getTargets().isFillable(request.accountId, request.targetRequestId, request.instrumentId);
        if (mayBeElsewhere && !stopsTarget && rowCount >= maxRowCount) {
            if (hasReserve) {
                refuseWithdrawal();
                return;
            }
            mayBeElsewhere = false;
        }
        requests.addTombstone(request.accountId, request.targetRequestId, request.instrumentId);
        if (!mayBeElsewhere && !stopsTarget) {
            return;
        }
        requests.markTombstoneSent(request.accountId, request.targetRequestId, request.instrumentId);
        if (mayBeElsewhere
                && status == RequestTable.Status.EVICTED
                && state.controls().getRulesVersion() >= SINGLE_WITHDRAWAL_RULES_VERSION) {
            requests.markEvictedRequestWithdrawn(request.accountId, request.targetRequestId, request.instrumentId);
        }
        if (log.canAppend()) {
            handlers.getCancels().startCancel(request);
        } else {
            handlers.getCancels().stopPostings(request);
            boolean defersOnce = state.controls().getRulesVersion() >= SINGLE_DEFERRAL_RULES_VERSION;
            deferCancel(defersOnce ? DeferredCancels.KIND_WITHDRAWAL : DeferredCancels.KIND_CANCEL);
        }
    }

    private void readOptions(DirectBuffer buffer, int offset) {
        RequestOptionsDecoder options = optionsDecoder.wrap(buffer, offset);
        request.rejectionReason = options.rejectionReason();
        if (state.controls().getRulesVersion() >= SENDER_FIELDS_RULES_VERSION) {
            request.senderTag = options.senderTag();
            long expiryTimestamp = options.expiryTimestamp();
            if (expiryTimestamp != Protocol.NO_TIMESTAMP && state.clock().getWallNanos() > expiryTimestamp) {
                request.rejectionReason = Reason.REQUEST_EXPIRED.value();
            }
        }
    }

    /** Stops the target at this site, because the mass cancel itself may run before the client retries. */
    private void refuseWithdrawal() {
        state.requests().addUnsentTombstone(request.accountId, request.targetRequestId, request.instrumentId);
        refuseRequest(Reason.OVERLOADED);
    }

    private boolean hasReplacementRules() {
        return state.controls().getRulesVersion() >= Replacements.FIRST_RULES_VERSION;
    }

    private boolean hasWithdrawalRules() {
        return state.controls().getRulesVersion() >= Withdrawals.FIRST_RULES_VERSION;
    }

    /** Runs {@link #request} unless it ran before; {@code rowCount} is the size of the table that it may grow. */
    private void admitRequest(int templateId, int rowCount) {
        if (!Request.isValidId(request.accountId)
                || !Request.isValidId(request.instrumentId)
                || request.requestId <= 0) {
            refuseRequest(Reason.INVALID_ARGUMENT);
            return;
        }
        RequestTable requests = state.requests();
        long rules4Hash = request.hashRules4Arguments(templateId);
        long argumentHash = state.controls().getRulesVersion() < FULL_HASH_RULES_VERSION
                ? rules4Hash
                : request.hashArguments(templateId);
        RequestTable.Status status =
                requests.getStatus(request.accountId, request.requestId, request.instrumentId, argumentHash);
        if (status == RequestTable.Status.ID_REUSED && argumentHash != rules4Hash) {
            // The first copy may precede the upgrade.
            status = requests.getStatus(request.accountId, request.requestId, request.instrumentId, rules4Hash);
        }
        Reason refusal = findRefusal(templateId == CancelCommandDecoder.TEMPLATE_ID, status, rowCount);
        if (status == RequestTable.Status.DUPLICATE) {
            long firstEventIndex =
                    requests.findFirstEventIndex(request.accountId, request.requestId, request.instrumentId);
            listener.onDuplicate(request.accountId, request.requestId, request.instrumentId, firstEventIndex);
        } else if (refusal != Reason.NONE) {
            refuseRequest(refusal);
        } else if (templateId == CancelCommandDecoder.TEMPLATE_ID && !log.canAppend()) {
            handlers.getCancels().stopPostings(request);
            deferCancel(DeferredCancels.KIND_CANCEL);
        } else if ((awaitsMassCancel(templateId) || awaitsFirm(templateId)) && !isCancelledInAdvance(status)) {
            refuseRequest(Reason.NOT_CAUGHT_UP);
        } else {
            recordRequest(argumentHash);
            request.commandTemplateId = templateId;
            log.setUnansweredRequest(templateId == CancelCommandDecoder.TEMPLATE_ID ? null : request);
            runRequest(templateId, status);
            log.setUnansweredRequest(null);
        }
    }

    private boolean awaitsMassCancel(int templateId) {
        return (templateId == PostCommandDecoder.TEMPLATE_ID || templateId == OrderCommandDecoder.TEMPLATE_ID)
                && handlers.getRules5MassCancels().blocksRequest(request);
    }

    /**
     * A gateway can know a new account before this shard does. Its order could otherwise fill postings that its firm
     * may not trade.
     */
    private boolean awaitsFirm(int templateId) {
        return templateId == OrderCommandDecoder.TEMPLATE_ID
                && state.controls().getCounterparties().lacksAccount(request.accountId);
    }

    private boolean isCancelledInAdvance(RequestTable.Status status) {
        return status == RequestTable.Status.CANCELLED
                || handlers.getEarlyCancels().containsTarget(request.accountId, request.requestId, request.instrumentId)
                || replacements.isWithdrawn(request);
    }

    /** A deferred cancel was reported as accepted, so it runs even if another request has taken its id since. */
    private void runAcceptedCancel() {
        long argumentHash = request.hashArguments(CancelCommandDecoder.TEMPLATE_ID);
        if (state.requests().getStatus(request.accountId, request.requestId, request.instrumentId, argumentHash)
                != RequestTable.Status.DUPLICATE) {
            recordRequest(argumentHash);
            handlers.getCancels().startCancel(request);
        }
    }

    /** Records that the next local event is the first answer to {@link #request}. */
    private void recordRequest(long argumentHash) {
        log.acknowledgeImports();
        long firstEventIndex = state.logs().getLastIndex(state.getLocalSite()) + 1;
        state.requests()
                .addRequest(request.accountId, request.requestId, request.instrumentId, argumentHash, firstEventIndex);
    }

    /** A cancel is safe to repeat and to defer, so fewer conditions refuse it. */
    private Reason findRefusal(boolean isCancel, RequestTable.Status status, int rowCount) {
        if (status == RequestTable.Status.ID_REUSED) {
            return Reason.REQUEST_ID_REUSED;
        }
        if (status == RequestTable.Status.EVICTED && !isCancel) {
            return Reason.OUTCOME_UNKNOWN;
        }
        Reason logRefusal = log.getRefusalReason();
        if (logRefusal == Reason.SITE_RETIRED || (logRefusal != Reason.NONE && !isCancel)) {
            return logRefusal;
        }
        if (!isCancel && hasDeferredCancel()) {
            return Reason.UNAVAILABLE;
        }
        return rowCount >= state.settings().maxLiveRows() ? Reason.OVERLOADED : Reason.NONE;
    }

    private void runRequest(int templateId, RequestTable.Status status) {
        if (templateId == CancelCommandDecoder.TEMPLATE_ID) {
            replacements.recordPriority(request);
            handlers.getCancels().startCancel(request);
        } else if (isCancelledInAdvance(status)) {
            request.reject(log, Reason.TARGET_CLOSED);
        } else if (request.rejectionReason != Reason.NONE.value()) {
            request.reject(log, Reason.get(request.rejectionReason));
        } else if (templateId == AmendCommandDecoder.TEMPLATE_ID) {
            handlers.getAmends().startAmend(request);
        } else if (state.requests().findCoveringMassCancel(request.accountId, request.requestId, request.instrumentId)
                != 0) {
            request.reject(log, Reason.TARGET_CLOSED);
        } else {
            Reason reason = rules.checkTerms(request, /* isPosting= */ templateId != OrderCommandDecoder.TEMPLATE_ID);
            if (reason != Reason.NONE) {
                request.reject(log, reason);
            } else if (templateId == OrderCommandDecoder.TEMPLATE_ID) {
                runOrder();
            } else {
                runPost();
            }
        }
    }

    private void runOrder() {
        Side postingSide = Books.getOppositeSide(Side.get(request.side));
        long minQuantity = request.timeInForce == TimeInForce.FOK.value() ? request.quantity : request.minQuantity;
        int book = state.books().findOrCreate(request.instrumentId, postingSide);
        order.setIdentity(request.accountId, request.requestId, request.instrumentId);
        order.setTerms(
                book,
                Books.computeRank(postingSide, request.price),
                minQuantity,
                request.timeInForce == TimeInForce.DAY.value());
        order.setProgress(0, request.quantity, Event.FLAG_FIRST);
        orderProcessor.submitOrder(order);
    }

    /** Tells the other sites' ledgers the rules of this site's next posting. */
    private void logInstrumentRules() {
        int instrumentId = request.instrumentId;
        InstrumentControls instruments = state.controls().getInstruments();
        PostingLots lots = state.escrow().getLots();
        logRuleIfChanged(
                EventType.LOT_SIZE_SET,
                lots.getLoggedLotSize(state.getLocalSite(), instrumentId),
                Math.max(1, instruments.getLotSize(instrumentId)));
        // No instrument gets this rule before every site can import the event, even if this shard has yet to learn
        // that.
        logRuleIfChanged(
                EventType.MIN_FILL_SET,
                lots.getLoggedMinFillQuantity(state.getLocalSite(), instrumentId),
                instruments.computeEffectiveMinFillQuantity(instrumentId));
    }

    private void logRuleIfChanged(EventType type, long loggedQuantity, long quantity) {
        if (quantity != loggedQuantity && Request.isValidId(request.instrumentId) && log.canAppend()) {
            log.append(log.beginEvent(type)
                    .set(EventField.INSTRUMENT_ID, request.instrumentId)
                    .set(EventField.QUANTITY, quantity));
        }
    }

    private void runPost() {
        int book = state.books().findOrCreate(request.instrumentId, Side.get(request.side));
        if (!rules.canIssue(book, request.quantity)) {
            request.reject(log, Reason.QUANTITY_LIMIT);
            return;
        }
        long minFillQuantity =
                state.escrow().getLots().getLoggedMinFillQuantity(state.getLocalSite(), request.instrumentId);
        if (request.quantity < minFillQuantity) {
            request.reject(log, Reason.INVALID_QUANTITY);
            return;
        }
        long minQuantity = Math.max(request.minQuantity, minFillQuantity);
        Event posted = log.beginAnswer(EventType.POSTED, request.accountId, request.requestId, request.instrumentId)
                .set(EventField.SIDE, request.side)
                .set(EventField.PRICE, request.price)
                .set(EventField.QUANTITY, request.quantity)
                .set(EventField.MIN_QUANTITY, minQuantity > 1 ? minQuantity : 0)
                .set(
                        EventField.SUSPEND_AFTER_MILLIS,
                        request.timeoutMillis > 0 ? request.timeoutMillis : request.defaultTimeoutMillis);
        policies.splitPosting(book, posted);
        log.append(posted);
        replacements.inheritPriority(request);
    }

    private void deferCancel(int kind) {
        handlers.getDeferredCancels().append(kind, request);
        listener.onCancelDeferred(request.accountId, request.requestId, request.instrumentId, request.targetRequestId);
    }

    private void refuseRequest(Reason reason) {
        listener.onRefused(request.accountId, request.requestId, request.instrumentId, reason);
    }
}
