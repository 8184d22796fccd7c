package dev.mulberry.engine;

import dev.mulberry.engine.command.AccountFirmsCommandDecoder;
import dev.mulberry.engine.command.DealerRuleCommandDecoder;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.request.RequestScheduler;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.Counterparties;
import java.nio.ByteOrder;
import java.util.BitSet;
import org.agrona.concurrent.UnsafeBuffer;

/** Applies the control commands for firms and their counterparties. One with invalid fields is ignored. */
final class DealerControlCommands {
    private final Controls controls;
    private final Counterparties counterparties;
    private final RequestScheduler scheduler;

    DealerControlCommands(Controls controls, RequestScheduler scheduler) {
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

    private boolean isCurrent(long controlVersion) {
        return controls.getRulesVersion() >= Counterparties.FIRST_RULES_VERSION
                && controlVersion >= controls.getVersion();
    }
}
