package dev.mulberry.engine.ledger;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.idempotency.RequestTable;
import dev.mulberry.protocol.Reason;

/**
 * Applies a tombstone, the cancel of a target that its site does not know: checks whether this site has logged the
 * target, and keeps it from running here later. See journal/decisions/cancel-answers.md.
 */
public final class Tombstones {
    /** Under earlier rules no site checks the target, and UNKNOWN_TARGET proves nothing. */
    public static final int TARGET_CHECK_RULES_VERSION = 4;

    private final ShardState state;

    Tombstones(ShardState state) {
        this.state = state;
    }

    /** @param row the row of {@code tombstone} in {@link PendingRequests} */
    void applyTombstone(int row, Event tombstone) {
        if (state.controls().getRulesVersion() >= TARGET_CHECK_RULES_VERSION) {
            state.pending().recordTargetCheck(row, state.getLocalSite(), checkTarget(tombstone));
        }
        state.requests()
                .addTombstone(tombstone.getAccountId(), tombstone.getTargetRequestId(), tombstone.getInstrumentId());
        state.requests().getRemoteIds().addTombstone(tombstone.getAccountId(), tombstone.getTargetRequestId());
    }

    /**
     * A replacement site can import a tombstone before its predecessor's events of the target, so its entry is no
     * proof.
     */
    private Reason checkTarget(Event tombstone) {
        if (state.membership().isJoining()) {
            return Reason.OUTCOME_UNKNOWN;
        }
        RequestTable.Status status = state.requests()
                .getStatus(tombstone.getAccountId(), tombstone.getTargetRequestId(), tombstone.getInstrumentId(), 0);
        boolean isReplacement = state.membership().getIncarnation(state.getLocalSite()) > 0;
        return switch (status) {
            case NEW -> Reason.UNKNOWN_TARGET;
            case CANCELLED -> isReplacement ? Reason.OUTCOME_UNKNOWN : Reason.UNKNOWN_TARGET;
            case DUPLICATE, ID_REUSED -> Reason.TARGET_CLOSED;
            case EVICTED -> Reason.OUTCOME_UNKNOWN;
        };
    }
}
