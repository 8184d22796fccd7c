package dev.mulberry.node.feed;

import dev.mulberry.engine.BustCommands;
import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Busts;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.BustFillDecoder;
import dev.mulberry.protocol.BustStatusEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.history.HistoryQuery;

/**
 * Answers one copy of an operator's bust: it reads the fill by its index, and proposes the bust unless the shard has
 * one.
 */
final class BustRead {
    private final MergedHistory history;
    private final QueryStep step;
    private final long queryId;
    private final int fillOrigin;
    private final long fillPosition;
    private final String reason;

    /** The step's account is the operator. */
    BustRead(MergedHistory history, QueryStep step, BustFillDecoder request) {
        this.history = history;
        this.step = step;
        queryId = request.queryId();
        fillOrigin = MessageBounds.checkField("fillOrigin", request.fillOrigin(), 0, history.getOriginCount() - 1);
        fillPosition = request.fillPosition();
        reason = request.reason();
    }

    void start() {
        long index = LogPosition.getIndex(fillPosition);
        if (step.shard().getNodeContext().getSiteState().getSiteRulesVersion() < Busts.FIRST_RULES_VERSION) {
            step.sendVersionRejection(queryId, "a bust needs every node upgraded from 0.6.0");
        } else if (index == 0
                || index > history.getLog(fillOrigin).getLastIndex()
                || history.getPosition(fillOrigin, index) != fillPosition) {
            rejectTarget(
                    "this site has no event " + formatFillId() + "; if the fill is recent, bust it at its own site");
        } else {
            long term = step.shard().getRaftGroup().getTerm();
            history.getLog(fillOrigin).read(HistoryQuery.ofRange(index, index, 1), page -> {
                if (page.getEventCount() == 0) {
                    step.sendReadFailure(queryId, MergedHistory.getFailure(page));
                } else if (step.shard().isLeader()
                        && step.shard().getRaftGroup().getTerm() == term) {
                    // Otherwise the gateway repeats the step at the next leader.
                    bustFill(history.copyEvent(fillOrigin, page.getEvent(0)).decodeInto(new Event()));
                }
            });
        }
    }

    private void bustFill(Event fill) {
        if (fill.getType() != EventType.FILL) {
            rejectTarget("event " + formatFillId() + " is " + fill.getType() + ", not a fill");
            return;
        }
        Shard shard = step.shard();
        FrameWriter frames = new FrameWriter();
        BustStatusEncoder status = frames.beginFrame(new BustStatusEncoder())
                .queryId(queryId)
                .instrumentId(fill.getInstrumentId())
                .price(fill.get(EventField.PRICE))
                .quantity(fill.get(EventField.QUANTITY));
        history.getEnd().writeTo(status::putCursor);
        Busts.Bust bust = shard.getEngine().getQueries().findBust(fillOrigin, fillPosition);
        if (bust == null) {
            CommandWriter commands = new CommandWriter();
            int length = BustCommands.writeCommand(commands, fill, fillOrigin, fillPosition, step.accountId(), reason);
            shard.propose(commands.getBuffer(), 0, length);
        } else {
            status.origin((short) bust.origin())
                    .position(history.getPosition(bust.origin(), bust.index()))
                    .confirmed(Protocol.encodeBoolean(
                            bust.origin() != shard.getNodeContext().getSite()
                                    || history.getOriginCount() == 1
                                    || bust.index() <= shard.getConfirmedIndex()));
        }
        frames.endFrame(status);
        step.sendLast(frames);
    }

    private void rejectTarget(String detail) {
        step.sendRejection(queryId, Reason.UNKNOWN_TARGET, "nothing was busted: " + detail);
    }

    private String formatFillId() {
        return LogPosition.formatEventId(step.getShardId(), fillOrigin, fillPosition);
    }
}
