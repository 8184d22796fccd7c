package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Controls;
import dev.mulberry.audit.record.Controls.FirmPair;
import java.util.function.Supplier;

/** Selects, for one check of one order, the postings that its firm may certainly trade. */
final class PermissionFilter {
    private final Controls controls;
    private final int clientAccountId;

    /** The history does not record blocks, so a posting of a pair whose permission changes may be either. */
    private boolean hasSkippedChangingPair;

    PermissionFilter(Controls controls, int clientAccountId) {
        this.controls = controls;
        this.clientAccountId = clientAccountId;
    }

    boolean isAllowed(int dealerAccountId) {
        if (!controls.firmsByAccountId().containsKey(clientAccountId)) {
            return true;
        }
        String dealerFirm = controls.getFirm(dealerAccountId);
        String clientFirm = controls.getFirm(clientAccountId);
        if (controls.changingPairs().contains(new FirmPair(dealerFirm, clientFirm))) {
            hasSkippedChangingPair = true;
            return false;
        }
        return (clientFirm.isEmpty() || !clientFirm.equals(dealerFirm))
                && controls.restrictions().stream()
                        .noneMatch(restriction -> restriction.isPermanentBlock()
                                && restriction.dealerFirm().equals(dealerFirm)
                                && restriction.clientFirm().equals(clientFirm));
    }

    /** A result that depends on a posting which may have been allowed is not a pass. */
    void verifyRule(Findings findings, Rule rule, boolean satisfied, Supplier<String> evidence) {
        if (satisfied && hasSkippedChangingPair) {
            findings.recordWaiver(rule);
        } else {
            findings.verifyRule(rule, satisfied, evidence);
        }
    }
}
