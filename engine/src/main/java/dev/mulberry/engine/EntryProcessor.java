package dev.mulberry.engine;

import dev.mulberry.engine.allowance.exchange.AllowanceExchange;
import dev.mulberry.engine.allowance.exchange.AllowanceGate;
import dev.mulberry.engine.command.AccountFirmsCommandDecoder;
import dev.mulberry.engine.command.AmendCommandDecoder;
import dev.mulberry.engine.command.BlockLengths;
import dev.mulberry.engine.command.BustCommandDecoder;
import dev.mulberry.engine.command.CancelCommandDecoder;
import dev.mulberry.engine.command.ConfirmationCommandDecoder;
import dev.mulberry.engine.command.DealerRuleCommandDecoder;
import dev.mulberry.engine.command.EntryHeaderDecoder;
import dev.mulberry.engine.command.ImportCommandDecoder;
import dev.mulberry.engine.command.MassCancelCommandDecoder;
import dev.mulberry.engine.command.MessageHeaderDecoder;
import dev.mulberry.engine.command.OrderCommandDecoder;
import dev.mulberry.engine.command.PostCommandDecoder;
import dev.mulberry.engine.command.SiteSnapshotCommandDecoder;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.order.OrderProcessor;
import dev.mulberry.engine.order.OrderProcessor.StepKind;
import dev.mulberry.engine.policy.Policies;
import dev.mulberry.engine.policy.QuotaMover;
import dev.mulberry.engine.request.RemoteRequests;
import dev.mulberry.engine.request.RequestHandlers;
import dev.mulberry.engine.request.RequestIntake;
import dev.mulberry.engine.request.RequestScheduler;
import dev.mulberry.engine.site.ImportArrivals;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/**
 * Applies the commands of an entry, and after each one the work that it caused.
 *
 * <p>That work is done in small steps from a budget that grows with the entry, so a fence, a mass cancel or a burst of
 * timeouts cannot stall the loop. What remains makes the deadline immediate, and the leader proposes another entry.
 */
final class EntryProcessor {
    private static final int SHARED_ACKNOWLEDGEMENT_RULES_VERSION = 2;
    private static final int EXPEDITED_SCAN_RULES_VERSION = 7;
    private static final int MIN_SCAN_STEPS = 128;
    private static final int MAX_EXPEDITED_SCAN_STEPS = 1024;
    private static final int MIN_STEPS_PER_KIND = 32;
    private static final long MAX_PARKING_DELAY_NANOS = 100 * ShardClock.NANOS_PER_MILLI;

    /** At the peak, the entries of the orders thus keep up with parking, however small the background share is. */
    private static final int MAX_DEFERRED_PARKING_STEPS = 2;

    private static final StepKind[] STEP_KINDS = StepKind.values();
    private static final int HEADER_BYTES = MessageHeaderDecoder.ENCODED_LENGTH;

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final EntryHeaderDecoder entryHeader = new EntryHeaderDecoder();
    private final ConfirmationCommandDecoder confirmation = new ConfirmationCommandDecoder();
    private final ShardState state;
    private final EngineListener listener;
    private final EventLog log;
    private final OrderProcessor orderProcessor;
    private final RequestHandlers handlers;
    private final RequestScheduler scheduler;
    private final RequestIntake intake;
    private final Importer importer;
    private final ControlCommands controlCommands;
    private final RiskCommands riskCommands;
    private final SiteEvents siteEvents;
    private final SiteSnapshots siteSnapshots;
    private final EntryBudget budget;
    private final EntryPrefetcher prefetcher;

    /** Valid during one entry, so not part of the state. */
    private boolean hasUnfinishedImports;

    private boolean areScansDeferred;

    /** No work is due before this shard time, as of the end of the last entry. Derived, and 0 until the first entry. */
    private long idleUntilNanos;

    EntryProcessor(ShardState state, WaitingOrders orders, EngineListener listener, EntryPrefetcher prefetcher) {
        this.prefetcher = prefetcher;
        this.state = state;
        this.listener = listener;
        budget = new EntryBudget(state);
        log = new EventLog(state, listener);
        QuotaMover mover = new QuotaMover(state, log);
        Policies policies = new Policies(state, orders, mover);
        AllowanceExchange allowanceExchange = new AllowanceExchange(state, log, listener);
        riskCommands = new RiskCommands(state, allowanceExchange);
        orderProcessor = new OrderProcessor(
                state, log, orders, policies, mover, new AllowanceGate(state, orders, allowanceExchange));
        handlers = new RequestHandlers(state, log, orders, mover);
        scheduler = new RequestScheduler(state, orders, handlers);
        RemoteRequests remoteRequests = new RemoteRequests(state, log, orders, handlers, scheduler);
        intake = new RequestIntake(state, log, listener, policies, orders, orderProcessor, handlers, scheduler);
        importer = new Importer(state, log, listener, orderProcessor, remoteRequests, scheduler, prefetcher);
        controlCommands = new ControlCommands(state, log, intake, handlers, remoteRequests, scheduler);
        siteEvents = new SiteEvents(state, log);
        siteSnapshots = new SiteSnapshots(state, log, remoteRequests);
    }

    SiteSnapshots getSiteSnapshots() {
        return siteSnapshots;
    }

    RequestHandlers getHandlers() {
        return handlers;
    }

    RequestScheduler getScheduler() {
        return scheduler;
    }

    void applyEntry(DirectBuffer entry, int offset, int length) {
        int previousRulesVersion = state.controls().getRulesVersion();
        beginEntry(entry, offset, length);
        long nowNanos = state.clock().getShardTimeNanos();
        boolean hasNewRules = state.controls().getRulesVersion() != previousRulesVersion;
        if (hasNewRules) {
            state.allowances().recordUpgrade(previousRulesVersion, state.logs().getLastTimestamp(state.getLocalSite()));
        }
        if (idleUntilNanos <= nowNanos || hasNewRules) {
            runDueWork();
        }
        int limit = offset + length;
        int position = offset + EntryWriter.readHeaderLength(entry, offset, length);
        while (limit - position >= Integer.BYTES + HEADER_BYTES) {
            prefetcher.advanceTo(entry, position);
            int commandLength = entry.getInt(position, ByteOrder.LITTLE_ENDIAN);
            position += Integer.BYTES;
            if (commandLength < 0 || commandLength > limit - position) {
                throw new IllegalArgumentException("commandLength=" + commandLength + " exceeds the "
                        + (limit - position) + " bytes left in the entry");
            }
            budget.addCommand();
            applyCommand(entry, position, commandLength);
            position += commandLength;
        }
        finishImports();
        idleUntilNanos = computeDueNanos();
        if (idleUntilNanos <= nowNanos && hasCompleteControls()) {
            runBackgroundWork();
            idleUntilNanos = computeDueNanos();
        }
        if (log.isAcknowledgementDue() && state.controls().getRulesVersion() >= ImportArrivals.FIRST_RULES_VERSION) {
            state.importArrivals().recordImports(state.clock().getLatestTimeNanos());
        }
        state.frontierSamples().recordFrontier(state.controls().getRulesVersion());
        listener.onEntryWork(budget.getInputCount(), state.budget().getSpentRowCount());
    }

    /**
     * Comes last, so that it never delays the consequences of a command. Each kind of work has a minimum, so none
     * starves another.
     */
    private void runBackgroundWork() {
        long nowNanos = state.clock().getShardTimeNanos();
        budget.ensureSteps(MIN_SCAN_STEPS);
        while (!areScansDeferred
                && !budget.isExhausted()
                && scheduler.getNextScanNanos() <= nowNanos
                && log.canAppend()) {
            budget.spendSteps(1);
            scheduler.runScanStep();
            if (!state.hasRowBudget()) {
                runSteps();
            }
        }
        if (!state.hasRowBudget() || !canRunSteps()) {
            return;
        }
        runSteps();
        for (StepKind kind : STEP_KINDS) {
            budget.ensureSteps(MIN_STEPS_PER_KIND);
            int stepLimit = areScansDeferred && kind == StepKind.PARKING && isParkingOverdue()
                    ? MAX_DEFERRED_PARKING_STEPS
                    : Integer.MAX_VALUE;
            for (int count = 0;
                    count < stepLimit && !budget.isExhausted() && orderProcessor.getDueNanos(kind) <= nowNanos;
                    count++) {
                budget.spendSteps(orderProcessor.runStep(kind));
            }
        }
        if (state.controls().getRulesVersion() >= EXPEDITED_SCAN_RULES_VERSION) {
            expediteTransitionScan();
        }
    }

    /**
     * Until the scan after a fence or a retirement ends, every order walks over the postings of which this site has no
     * share. Each posting passed buys one step of the scan, even in an entry that defers scans, so that all walks
     * together cost about as much as the scan.
     */
    private void expediteTransitionScan() {
        int stepCount = Math.min(state.transitions().getPassedPostingCount(), MAX_EXPEDITED_SCAN_STEPS);
        for (int count = 0; count < stepCount && state.transitions().isScanPending() && log.canAppend(); count++) {
            budget.spendSteps(1);
            scheduler.runScanStep();
        }
    }

    long getNextDeadlineNanos() {
        long nowNanos = state.clock().getShardTimeNanos();
        return idleUntilNanos > nowNanos ? idleUntilNanos : Math.max(nowNanos, computeDueNanos());
    }

    boolean hasDueScan() {
        long nowNanos = state.clock().getShardTimeNanos();
        return idleUntilNanos <= nowNanos
                && isInService()
                && (scheduler.getNextScanNanos() <= nowNanos || isParkingOverdue());
    }

    /**
     * After a large load, restart or fence, every book is due at once, and parking is a scan. A due time of 0 is the
     * search for blocks.
     */
    private boolean isParkingOverdue() {
        long dueNanos = orderProcessor.getDueNanos(StepKind.PARKING);
        return dueNanos > 0 && dueNanos < state.clock().getShardTimeNanos() - MAX_PARKING_DELAY_NANOS;
    }

    long getNextDeadlineNanosWithoutScans() {
        return isInService()
                ? Math.max(state.clock().getShardTimeNanos(), computeStepDueNanos(!isParkingOverdue()))
                : ShardEngine.NO_DEADLINE;
    }

    private boolean isInService() {
        return !state.membership().isJoining() && !state.membership().isLocalSiteRetired();
    }

    /** Returns the shard time, possibly past, from which {@link #runDueWork} or {@link #runBackgroundWork} has work. */
    private long computeDueNanos() {
        return isInService()
                ? Math.min(computeStepDueNanos(/* includesParking= */ true), scheduler.getNextScanNanos())
                : ShardEngine.NO_DEADLINE;
    }

    private long computeStepDueNanos(boolean includesParking) {
        if (siteEvents.hasDueEvent() || intake.hasDeferredCancel() || scheduler.hasUrgentWork()) {
            return 0;
        }
        return Math.min(
                orderProcessor.getNextDeadlineNanos(),
                includesParking
                        ? orderProcessor.getNextBackgroundNanos()
                        : orderProcessor.getDueNanos(StepKind.UNFINISHED_REVIEW));
    }

    private void beginEntry(DirectBuffer entry, int offset, int length) {
        header.wrap(entry, offset);
        if (length < EntryWriter.readHeaderLength(entry, offset, length)
                || header.blockLength() < EntryHeaderDecoder.earliestReferenceNanosEncodingOffset()
                || header.schemaId() != EntryHeaderDecoder.SCHEMA_ID
                || header.templateId() != EntryHeaderDecoder.TEMPLATE_ID) {
            throw new IllegalArgumentException("entry of length " + length + " does not start with an entry header");
        }
        if (header.version() > EntryHeaderDecoder.SCHEMA_VERSION) {
            throw new IllegalArgumentException("entry has rules version " + header.version()
                    + ", but this release applies up to " + EntryHeaderDecoder.SCHEMA_VERSION);
        }
        entryHeader.wrapAndApplyHeader(entry, offset, header);
        log.beginEntry(entryHeader.wallNanos(), entryHeader.shardTimeNanos(), entryHeader.originVerified() != 0);
        state.controls().beginEntry(header.version());
        if (header.version() >= ShardClock.DEADLINE_RULES_VERSION
                && header.blockLength() >= EntryHeaderDecoder.scansDeferredEncodingOffset()) {
            applyLeaderObservations();
        }
        areScansDeferred = header.version() >= EntryHeaderDecoder.scansDeferredSinceVersion()
                && header.blockLength() > EntryHeaderDecoder.scansDeferredEncodingOffset()
                && entryHeader.scansDeferred() != 0;
        state.frontierSamples().recordIdleFrontier(header.version());
        state.requests().beginEntry();
        state.transitions().beginEntry();
        budget.beginEntry();
        prefetcher.beginEntry(entry, offset, length);
    }

    /** Runs before any work of the entry, so that every match checks its deadlines against current values. */
    private void applyLeaderObservations() {
        state.clock()
                .recordReferenceTime(
                        entryHeader.earliestReferenceNanos(),
                        entryHeader.latestReferenceNanos(),
                        entryHeader.newLeadership() != 0);
        if (state.controls().getRulesVersion() >= ShardClock.MIN_GAP_RULES_VERSION) {
            state.clock()
                    .recordMinGap(
                            entryHeader.earliestReferenceNanos(),
                            entryHeader.latestReferenceNanos(),
                            entryHeader.newLeadership() != 0);
        }
        long elapsedNanos = state.clock().getElapsedNanos();
        int site = state.getLocalSite();
        state.contacts().recordSilence(Sites.getFirstPeer(site), entryHeader.firstPeerSilenceMillis(), elapsedNanos);
        state.contacts().recordSilence(Sites.getSecondPeer(site), entryHeader.secondPeerSilenceMillis(), elapsedNanos);
    }

    /** A committed command is replayed at every start, so one that is unknown or truncated is skipped, not fatal. */
    private void applyCommand(DirectBuffer entry, int offset, int length) {
        int templateId = header.wrap(entry, offset).templateId();
        if (header.schemaId() != EntryHeaderDecoder.SCHEMA_ID || length - HEADER_BYTES < getMinBodyLength(templateId)) {
            return;
        }
        if (templateId == ImportCommandDecoder.TEMPLATE_ID) {
            budget.addImportedEvents(importer.applyImport(entry, offset + HEADER_BYTES, offset + length));
            hasUnfinishedImports = true;
            if (state.controls().getRulesVersion() < SHARED_ACKNOWLEDGEMENT_RULES_VERSION) {
                finishImports();
            }
            return;
        }
        if (templateId == ConfirmationCommandDecoder.TEMPLATE_ID) {
            // It runs no due work, so that a replica that skips it logs the same events.
            state.logs()
                    .raiseConfirmedIndex(confirmation
                            .wrapAndApplyHeader(entry, offset, header)
                            .index());
            return;
        }
        finishImports();
        if (applyRequest(templateId, entry, offset, length)) {
            runSteps();
            listener.onRequestApplied();
            return;
        }
        if (riskCommands.tryApply(templateId, entry, offset)) {
            return;
        }
        if (templateId == SiteSnapshotCommandDecoder.TEMPLATE_ID) {
            siteSnapshots.stageChunk(entry, offset + HEADER_BYTES, offset + length);
            return;
        }
        controlCommands.apply(templateId, entry, offset, length - HEADER_BYTES);
        runDueWork();
        listener.onControlCommandApplied();
    }

    /** Runs after the last of consecutive imports, so that one IMPORTED event acknowledges them all. */
    private void finishImports() {
        if (hasUnfinishedImports) {
            hasUnfinishedImports = false;
            runDueWork();
        }
    }

    /** Applies the command and returns true if it is a client's. */
    private boolean applyRequest(int templateId, DirectBuffer entry, int offset, int length) {
        int bodyOffset = offset + HEADER_BYTES;
        switch (templateId) {
            case OrderCommandDecoder.TEMPLATE_ID ->
                intake.applyOrder(entry, bodyOffset, length - HEADER_BYTES, header.version());
            case AmendCommandDecoder.TEMPLATE_ID -> intake.applyAmend(entry, bodyOffset, length - HEADER_BYTES);
            case PostCommandDecoder.TEMPLATE_ID -> intake.applyPost(entry, bodyOffset, length - HEADER_BYTES);
            case CancelCommandDecoder.TEMPLATE_ID -> intake.applyCancel(entry, bodyOffset);
            case MassCancelCommandDecoder.TEMPLATE_ID ->
                intake.applyMassCancel(entry, bodyOffset, length - HEADER_BYTES);
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Deferred cancels come before the acknowledgement, which tells the peers that they have taken effect. */
    private void runDueWork() {
        if (!log.canAppend()) {
            return;
        }
        for (; !budget.isExhausted() && intake.hasDeferredCancel(); budget.spendSteps(1)) {
            intake.runDeferredCancel();
        }
        if (siteEvents.hasDueEvent()) {
            siteEvents.logDueEvents();
        }
        runSteps();
    }

    private void runSteps() {
        long nowNanos = state.clock().getShardTimeNanos();
        while (!budget.isExhausted()) {
            boolean urgent = scheduler.hasUrgentWork();
            boolean hasOrderStep = orderProcessor.getNextDeadlineNanos() <= nowNanos;
            // Earlier rules park between commands.
            boolean hasParkingStep = !state.hasRowBudget() && orderProcessor.getDueNanos(StepKind.PARKING) <= nowNanos;
            if (!(urgent || hasOrderStep || hasParkingStep) || !canRunSteps()) {
                return;
            }
            int stepCount = 1;
            if (urgent) {
                scheduler.runUrgentStep();
            } else if (hasOrderStep) {
                orderProcessor.runStep();
            } else {
                stepCount = orderProcessor.runStep(StepKind.PARKING);
            }
            budget.spendSteps(stepCount);
        }
    }

    private boolean canRunSteps() {
        return !intake.hasDeferredCancel() && log.canAppend() && hasCompleteControls();
    }

    private boolean hasCompleteControls() {
        return state.controls().getIncompleteVersion() == 0;
    }

    private int getMinBodyLength(int templateId) {
        int blockLength = BlockLengths.getMinimum(templateId, header.version());
        return switch (templateId) {
            case EntryHeaderDecoder.TEMPLATE_ID -> Integer.MAX_VALUE;
            // Their handlers read the length of the variable data without a check.
            case BustCommandDecoder.TEMPLATE_ID,
                    AccountFirmsCommandDecoder.TEMPLATE_ID,
                    DealerRuleCommandDecoder.TEMPLATE_ID -> blockLength + Integer.BYTES;
            default -> blockLength;
        };
    }
}
