package dev.mulberry.engine.report;

import dev.mulberry.engine.cancel.Cancels;
import dev.mulberry.engine.command.OperatorCancelCommandDecoder;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;

/**
 * Runs an operator's cancel of one posting or order. It has no request id, because any would come from the ids of the
 * account. It is idempotent instead: a copy does nothing unless its target is open and uncancelled.
 */
public final class OperatorCancels {
    public static final int FIRST_RULES_VERSION = 6;

    private final ShardState state;
    private final EventLog log;
    private final OpenRequests openRequests;
    private final Cancels cancels;
    private final Request cancel = new Request();

    public OperatorCancels(ShardState state, EventLog log, OpenRequests openRequests, Cancels cancels) {
        this.state = state;
        this.log = log;
        this.openRequests = openRequests;
        this.cancels = cancels;
    }

    /**
     * A shard that may not log fills nothing and ignores the command, which the operator's client repeats until it has
     * an effect.
     */
    public void applyCommand(OperatorCancelCommandDecoder command) {
        cancel.reset(command.accountId(), 0, command.instrumentId(), command.targetRequestId());
        if (state.controls().getRulesVersion() >= FIRST_RULES_VERSION
                && log.canAppend()
                && openRequests.findRequests(cancel.accountId, cancel.targetRequestId, cancel.instrumentId).stream()
                        .anyMatch(OpenRequest::isCancellable)) {
            log.append(log.beginEvent(EventType.OPERATOR_CANCEL)
                    .set(EventField.ACCOUNT_ID, cancel.accountId)
                    .set(EventField.INSTRUMENT_ID, cancel.instrumentId)
                    .set(EventField.TARGET_REQUEST_ID, cancel.targetRequestId)
                    .set(EventField.SENDER_ID, command.operatorId()));
            cancels.startCancel(cancel);
        }
    }
}
