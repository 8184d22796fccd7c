package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.cancel.OperatorWithdrawals;
import dev.mulberry.engine.command.AccountFirmsCommandDecoder;
import dev.mulberry.engine.command.AdvanceFrontierCommandDecoder;
import dev.mulberry.engine.command.BeginControlVersionCommandDecoder;
import dev.mulberry.engine.command.BustCommandDecoder;
import dev.mulberry.engine.command.CloseCommandDecoder;
import dev.mulberry.engine.command.ControlVersionCommandDecoder;
import dev.mulberry.engine.command.DealerRuleCommandDecoder;
import dev.mulberry.engine.command.DisableAccountCommandDecoder;
import dev.mulberry.engine.command.DisconnectTimeoutCommandDecoder;
import dev.mulberry.engine.command.EarlyCancelCommandDecoder;
import dev.mulberry.engine.command.EarlyMassCancelCommandDecoder;
import dev.mulberry.engine.command.FenceVoteCommandDecoder;
import dev.mulberry.engine.command.HaltCommandDecoder;
import dev.mulberry.engine.command.InstrumentCommandDecoder;
import dev.mulberry.engine.command.JoinSiteCommandDecoder;
import dev.mulberry.engine.command.MessageHeaderDecoder;
import dev.mulberry.engine.command.OperatorCancelCommandDecoder;
import dev.mulberry.engine.command.OperatorWatermarkCommandDecoder;
import dev.mulberry.engine.command.OperatorWithdrawalCommandDecoder;
import dev.mulberry.engine.command.PolicyCommandDecoder;
import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.command.PreOpenCommandDecoder;
import dev.mulberry.engine.command.ProtectionTriggerCommandDecoder;
import dev.mulberry.engine.command.ProxyJoinVoteCommandDecoder;
import dev.mulberry.engine.command.QuoteProtectionCommandDecoder;
import dev.mulberry.engine.command.RetireSiteCommandDecoder;
import dev.mulberry.engine.command.SiteContactCommandDecoder;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.legacy.OperatorWatermarks;
import dev.mulberry.engine.request.RemoteRequests;
import dev.mulberry.engine.request.RequestHandlers;
import dev.mulberry.engine.request.RequestIntake;
import dev.mulberry.engine.request.RequestScheduler;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.InstrumentControls;
import dev.mulberry.engine.site.PreOpen;
import dev.mulberry.engine.site.UnloggedHalts;
import dev.mulberry.protocol.Protocol;
import org.agrona.DirectBuffer;

/** Applies the commands that come from the operator and from the shard's leader. One with invalid fields is ignored. */
final class ControlCommands {
    private static final int FRONTIER_MARKER_RULES_VERSION = 4;

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final EarlyCancelCommandDecoder earlyCancel = new EarlyCancelCommandDecoder();
    private final ShardState state;
    private final Controls controls;
    private final EventLog log;
    private final RequestIntake intake;
    private final RequestHandlers handlers;
    private final RemoteRequests remoteRequests;
    private final RequestScheduler scheduler;
    private final EarlyMassCancels earlyMassCancels;
    private final DealerControlCommands dealerCommands;

    ControlCommands(
            ShardState state,
            EventLog log,
            RequestIntake intake,
            RequestHandlers handlers,
            RemoteRequests remoteRequests,
            RequestScheduler scheduler) {
        this.state = state;
        controls = state.controls();
        this.log = log;
        this.intake = intake;
        this.handlers = handlers;
        this.remoteRequests = remoteRequests;
        this.scheduler = scheduler;
        dealerCommands = new DealerControlCommands(controls, log, scheduler);
        earlyMassCancels = new EarlyMassCancels(state.withdrawals().getScopes(), handlers);
    }

    /** Applies the command whose header is at {@code offset}. These are rare, so most allocate their decoder. */
    void apply(int templateId, DirectBuffer buffer, int offset, int bodyLength) {
        switch (templateId) {
            case EarlyMassCancelCommandDecoder.TEMPLATE_ID ->
                applyEarlyMassCancel(
                        new EarlyMassCancelCommandDecoder().wrapAndApplyHeader(buffer, offset, header), bodyLength);
            case EarlyCancelCommandDecoder.TEMPLATE_ID -> {
                earlyCancel.wrapAndApplyHeader(buffer, offset, header);
                remoteRequests.applyEarlyCancel(
                        earlyCancel.accountId(),
                        earlyCancel.requestId(),
                        earlyCancel.instrumentId(),
                        earlyCancel.targetRequestId());
            }
            case HaltCommandDecoder.TEMPLATE_ID ->
                applyHalt(new HaltCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case PreOpenCommandDecoder.TEMPLATE_ID ->
                applyPreOpen(new PreOpenCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case AccountFirmsCommandDecoder.TEMPLATE_ID ->
                dealerCommands.applyAccountFirms(
                        new AccountFirmsCommandDecoder().wrapAndApplyHeader(buffer, offset, header), bodyLength);
            case DealerRuleCommandDecoder.TEMPLATE_ID ->
                dealerCommands.applyDealerRule(
                        new DealerRuleCommandDecoder().wrapAndApplyHeader(buffer, offset, header), bodyLength);
            case QuoteProtectionCommandDecoder.TEMPLATE_ID ->
                dealerCommands.applyQuoteProtection(
                        new QuoteProtectionCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case ProtectionTriggerCommandDecoder.TEMPLATE_ID ->
                dealerCommands.applyTrigger(
                        new ProtectionTriggerCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case CloseCommandDecoder.TEMPLATE_ID ->
                applyClose(new CloseCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case DisableAccountCommandDecoder.TEMPLATE_ID ->
                applyDisable(new DisableAccountCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case OperatorWatermarkCommandDecoder.TEMPLATE_ID ->
                applyWatermark(new OperatorWatermarkCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case OperatorWithdrawalCommandDecoder.TEMPLATE_ID ->
                applyWithdrawal(new OperatorWithdrawalCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case BustCommandDecoder.TEMPLATE_ID ->
                BustCommands.applyCommand(state, log, buffer, offset + MessageHeaderDecoder.ENCODED_LENGTH, bodyLength);
            case OperatorCancelCommandDecoder.TEMPLATE_ID ->
                handlers.getOperatorCancels()
                        .applyCommand(new OperatorCancelCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case PolicyCommandDecoder.TEMPLATE_ID ->
                applyPolicy(new PolicyCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case BeginControlVersionCommandDecoder.TEMPLATE_ID ->
                controls.beginVersion(new BeginControlVersionCommandDecoder()
                        .wrapAndApplyHeader(buffer, offset, header)
                        .controlVersion());
            case ControlVersionCommandDecoder.TEMPLATE_ID ->
                controls.raiseVersion(new ControlVersionCommandDecoder()
                        .wrapAndApplyHeader(buffer, offset, header)
                        .controlVersion());
            case DisconnectTimeoutCommandDecoder.TEMPLATE_ID ->
                applyDisconnectTimeout(
                        new DisconnectTimeoutCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case SiteContactCommandDecoder.TEMPLATE_ID ->
                applyContact(new SiteContactCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case InstrumentCommandDecoder.TEMPLATE_ID ->
                applyInstrument(
                        new InstrumentCommandDecoder().wrapAndApplyHeader(buffer, offset, header),
                        header.blockLength());
            case AdvanceFrontierCommandDecoder.TEMPLATE_ID -> logFrontierMarker();
            case FenceVoteCommandDecoder.TEMPLATE_ID ->
                applyFenceVote(new FenceVoteCommandDecoder()
                        .wrapAndApplyHeader(buffer, offset, header)
                        .site());
            case RetireSiteCommandDecoder.TEMPLATE_ID ->
                applyRetire(new RetireSiteCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case JoinSiteCommandDecoder.TEMPLATE_ID ->
                applyJoin(new JoinSiteCommandDecoder().wrapAndApplyHeader(buffer, offset, header));
            case ProxyJoinVoteCommandDecoder.TEMPLATE_ID ->
                applyProxyJoinVote(new ProxyJoinVoteCommandDecoder()
                        .wrapAndApplyHeader(buffer, offset, header)
                        .site());
            default -> throw new IllegalArgumentException("not a control command: templateId=" + templateId);
        }
    }

    private void applyEarlyMassCancel(EarlyMassCancelCommandDecoder command, int bodyLength) {
        earlyMassCancels.applyCopy(new PendingMassCancel(
                command.accountId(),
                command.requestId(),
                command.instrumentId(),
                bodyLength >= EarlyMassCancelCommandDecoder.BLOCK_LENGTH ? Math.max(0, command.senderId()) : 0,
                command.acceptanceTimestamp(),
                command.followsTombstone() != 0));
    }

    private void applyHalt(HaltCommandDecoder command) {
        boolean halted = command.halted() != 0;
        int instrumentId = command.instrumentId();
        if (isStale(command.controlVersion())
                || instrumentId < Protocol.ALL_INSTRUMENTS
                || !controls.setHalted(instrumentId, halted)) {
            return;
        }
        if (log.canAppend()) {
            SiteEvents.logHalt(log, instrumentId, halted);
        } else if (controls.getRulesVersion() >= UnloggedHalts.FIRST_RULES_VERSION) {
            controls.getUnloggedHalts().addChange(instrumentId);
        }
        if (!halted) {
            scheduler.reviewResumedBooks(instrumentId);
        }
    }

    private void applyPreOpen(PreOpenCommandDecoder command) {
        if (controls.getRulesVersion() >= PreOpen.FIRST_RULES_VERSION && !isStale(command.controlVersion())) {
            controls.getPreOpen().setActive(command.active() != 0);
            if (log.canAppend()) {
                SiteEvents.logPreOpen(log, controls.getPreOpen());
            }
        }
    }

    private void applyClose(CloseCommandDecoder command) {
        if (controls.getRulesVersion() >= Withdrawals.FIRST_RULES_VERSION) {
            controls.raiseCloseCounts(command.closeCount(), command.postingCloseCount());
        }
    }

    private void applyInstrument(InstrumentCommandDecoder command, int blockLength) {
        int instrumentId = command.instrumentId();
        if (controls.getRulesVersion() < InstrumentControls.FIRST_RULES_VERSION
                || isStale(command.controlVersion())
                || instrumentId < 0) {
            return;
        }
        controls.getInstruments().setLotSize(instrumentId, command.lotSize());
        if (blockLength >= InstrumentCommandDecoder.BLOCK_LENGTH) {
            controls.getInstruments().setMinFillQuantity(instrumentId, command.minFillQuantity());
        }
        if (command.delisted() != 0) {
            controls.getInstruments().delistInstrument(instrumentId);
            scheduler.sweepDelistedRows();
        }
    }

    private void applyDisable(DisableAccountCommandDecoder command) {
        if (!isStale(command.controlVersion()) && command.accountId() >= 0) {
            controls.setDisabled(command.accountId(), command.disabled() != 0);
            if (command.disabled() != 0) {
                intake.cancelAccount(command.accountId());
            }
        }
    }

    private void applyWatermark(OperatorWatermarkCommandDecoder command) {
        if (controls.getRulesVersion() >= OperatorWatermarks.FIRST_RULES_VERSION
                && command.controlVersion() > controls.getVersion()
                && command.accountId() >= 0
                && command.wallNanos() > 0
                && command.operatorSite() < MAX_SITE_COUNT) {
            handlers.getOperatorWatermarks()
                    .applyWatermark(
                            command.accountId(),
                            command.cancelPostings() != 0,
                            command.wallNanos(),
                            command.operatorSite(),
                            command.sequence());
        }
    }

    private void applyWithdrawal(OperatorWithdrawalCommandDecoder command) {
        if (controls.getRulesVersion() >= OperatorWithdrawals.FIRST_RULES_VERSION
                && command.controlVersion() > controls.getVersion()
                && command.accountId() >= 0
                && command.withdrawalId() < 0) {
            handlers.getOperatorWithdrawals()
                    .applyWithdrawal(command.accountId(), command.cancelPostings() != 0, command.withdrawalId());
        }
    }

    private void applyPolicy(PolicyCommandDecoder command) {
        PolicyKind policy = command.policy();
        if (!isStale(command.controlVersion()) && policy != PolicyKind.SBE_UNKNOWN && policy != PolicyKind.NULL_VAL) {
            controls.setPolicySettings(new PolicySettings(
                    policy, command.disabledFeatures(), command.parkPercent(), command.parkIdleMillis()));
            scheduler.restartScans();
        }
    }

    private void applyDisconnectTimeout(DisconnectTimeoutCommandDecoder command) {
        if (command.accountId() >= 0) {
            controls.setDisconnectTimeoutMillis(command.accountId(), command.timeoutMillis());
        }
    }

    private void applyContact(SiteContactCommandDecoder command) {
        int site = command.site();
        boolean reachable = command.reachable() != 0;
        if (isSiteOfThree(site) && site != state.getLocalSite()) {
            if (reachable != state.contacts().isReachable(site)) {
                scheduler.restartScans();
            }
            state.contacts()
                    .updateContact(
                            site,
                            reachable,
                            command.roundTripNanos(),
                            command.silenceNanos(),
                            state.clock().getShardTimeNanos());
        }
    }

    private void applyFenceVote(int custodian) {
        if (isSiteOfThree(custodian) && log.canAppend()) {
            // The acknowledgement may choose a rollover, so it must precede the reading of the epoch.
            log.acknowledgeImports();
            if (state.reserves().canVoteToFence(custodian)) {
                log.append(log.beginEvent(EventType.FENCE_VOTE)
                        .set(EventField.SITE, custodian)
                        .set(EventField.EPOCH, state.reserves().getEpoch(custodian)));
            }
        }
    }

    private void logFrontierMarker() {
        if (controls.getRulesVersion() >= FRONTIER_MARKER_RULES_VERSION && log.canAppend()) {
            log.append(log.beginEvent(EventType.FRONTIER_MARKER));
        }
    }

    private void applyRetire(RetireSiteCommandDecoder command) {
        if (isSiteOfThree(command.site())) {
            state.membership().orderRetirement(command.site(), command.incarnation());
        }
    }

    private void applyJoin(JoinSiteCommandDecoder command) {
        // A cluster of one site joins only in a restore.
        if (isSiteOfThree(command.site())
                || (command.site() == 0 && controls.getRulesVersion() >= HistoryReplayer.FIRST_RULES_VERSION)) {
            state.membership().orderJoin(command.site(), command.incarnation());
        }
    }

    private void applyProxyJoinVote(int site) {
        if (isSiteOfThree(site) && log.canAppend() && state.membership().canVoteByProxy(site)) {
            log.append(log.beginEvent(EventType.PROXY_JOIN_VOTE)
                    .set(EventField.SITE, site)
                    .set(EventField.INCARNATION, state.membership().getIncarnation(site) + 1L));
        }
    }

    private boolean isStale(long controlVersion) {
        return controlVersion < controls.getVersion();
    }

    private boolean isSiteOfThree(int site) {
        return state.settings().siteCount() == MAX_SITE_COUNT && site < MAX_SITE_COUNT;
    }
}
