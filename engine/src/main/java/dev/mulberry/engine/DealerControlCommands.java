package dev.mulberry.engine;

import dev.mulberry.engine.command.AccountFirmsCommandDecoder;
import dev.mulberry.engine.command.DealerRuleCommandDecoder;
import dev.mulberry.engine.command.ProtectionTriggerCommandDecoder;
import dev.mulberry.engine.command.QuoteProtectionCommandDecoder;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.request.RequestScheduler;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.Counterparties;
import dev.mulberry.engine.site.QuoteProtections;
import dev.mulberry.protocol.Reason;
import java.nio.ByteOrder;
import java.util.BitSet;
import org.agrona.concurrent.UnsafeBuffer;

/** Applies the control commands for firms, counterparties and quote protection. One with invalid fields is ignored. */
final class DealerControlCommands {
    private final Controls controls;
    private final Counterparties counterparties;
    private final EventLog log;
    private final RequestScheduler scheduler;

    DealerControlCommands(Controls controls, EventLog log, RequestScheduler scheduler) {
        this.log = log;
        this.controls = controls;
        counterparties = controls.getCounterparties();
        this.scheduler = scheduler;
    }

    void applyAccountFirms(AccountFirmsCommandDecoder command, int bodyLength) {
        int firstAccountId = command.firstAccountId();
        int dataLength =
                bodyLength - AccountFirmsCommandDecoder.BLOCK_LENGTH - AccountFirmsCommandDecoder.firmIdsHeaderLength();
        if (!isCurrent(command.controlVersion())
                || !Request.isValidId(firstAccountId)
                || command.firmIdsLength() != dataLength) {
            return;
        }
        UnsafeBuffer firmIds = new UnsafeBuffer();
        command.wrapFirmIds(firmIds);
        for (int index = 0; index < dataLength / Integer.BYTES; index++) {
            int firmId = firmIds.getInt(index * Integer.BYTES, ByteOrder.LITTLE_ENDIAN);
            counterparties.setFirmId(
                    firstAccountId + index, Request.isValidId(firmId) ? firmId : Counterparties.NO_FIRM);
        }
        counterparties.raiseAccountCount(command.accountCount());
        scheduler.reviewWaitingOrders();
    }

    void applyDealerRule(DealerRuleCommandDecoder command, int bodyLength) {
        int dataLength = bodyLength
                - DealerRuleCommandDecoder.BLOCK_LENGTH
                - DealerRuleCommandDecoder.exceptionFirmIdsHeaderLength();
        if (!isCurrent(command.controlVersion())
                || !Request.isValidId(command.dealerFirmId())
                || command.exceptionFirmIdsLength() != dataLength) {
            return;
        }
        byte[] bits = new byte[dataLength];
        command.getExceptionFirmIds(bits, 0, dataLength);
        counterparties.setDealerRule(command.dealerFirmId(), command.blocksByDefault() != 0, BitSet.valueOf(bits));
        scheduler.reviewWaitingOrders();
    }

    void applyQuoteProtection(QuoteProtectionCommandDecoder command) {
        if (isCurrent(command.controlVersion())
                && Request.isValidId(command.accountId())
                && (command.maxValue() == 0 || (command.maxValue() > 0 && command.intervalMillis() > 0))) {
            controls.getQuoteProtections().setLimit(command.accountId(), command.maxValue(), command.intervalMillis());
        }
    }

    /** A shard that may not log withdraws at once too. Its leader repeats the command until the report is logged. */
    void applyTrigger(ProtectionTriggerCommandDecoder command) {
        int accountId = command.accountId();
        if (controls.getRulesVersion() < Counterparties.FIRST_RULES_VERSION
                || !Request.isValidId(accountId)
                || log.getRefusalReason() == Reason.SITE_RETIRED) {
            return;
        }
        QuoteProtections protections = controls.getQuoteProtections();
        protections.applyTrigger(accountId, command.triggerCount());
        if (command.reported() != 0
                && command.triggerCount() > protections.getReportedCount(accountId)
                && log.canAppend()) {
            protections.setReportedCount(accountId, command.triggerCount());
            log.append(log.beginEvent(EventType.QUOTE_PROTECTION_TRIGGERED)
                    .set(EventField.ACCOUNT_ID, accountId)
                    .set(EventField.EPOCH, command.triggerCount()));
        }
    }

    private boolean isCurrent(long controlVersion) {
        return controls.getRulesVersion() >= Counterparties.FIRST_RULES_VERSION
                && controlVersion >= controls.getVersion();
    }
}
