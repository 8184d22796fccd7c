package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Controls;
import dev.mulberry.audit.record.Controls.Bust;
import dev.mulberry.audit.record.Controls.TradeRead;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.RecordedFields;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.Party;
import dev.mulberry.client.model.Trade;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TradeStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks the busts and the trade reports of one shard against its final history. */
final class TradeCheck {
    private final ShardRecord shard;
    private final Controls controls;
    private final Findings findings;
    private final Map<EventId, HistoryEvent> fillsById = new LinkedHashMap<>();
    private final Map<EventId, HistoryEvent> firstBustsByFillId = new HashMap<>();

    TradeCheck(ShardRecord shard, Findings findings) {
        this.shard = shard;
        this.findings = findings;
        controls = shard.incidents().controls();
    }

    void checkTrades() {
        if (shard.history().isEmpty()) {
            return;
        }
        for (HistoryEvent event : shard.history()) {
            if (event.isFill()) {
                fillsById.put(event.eventId(), event);
            } else if (event.type().equals("FILL_BUSTED")) {
                checkBustEvent(event);
            }
        }
        int shardId = shard.history().getFirst().eventId().shard();
        controls.busts().stream()
                .filter(bust -> bust.fillId().shard() == shardId)
                .forEach(this::checkBustCommand);
        shard.sessions().forEach(this::checkBustReports);
        controls.tradeReads().stream()
                .filter(read -> read.instrument().shard() == shardId)
                .forEach(this::checkRead);
    }

    private void checkBustEvent(HistoryEvent event) {
        RecordedFields fields = Objects.requireNonNull(event.recorded());
        EventId fillId = EventId.parse(Objects.requireNonNull(fields.fillId()));
        HistoryEvent fill = fillsById.get(fillId);
        firstBustsByFillId.putIfAbsent(fillId, event);
        findings.verifyRule(
                Rule.BUST_MATCHES_COMMAND,
                fill != null
                        && fill.requestId() == event.requestId()
                        && fill.postingRequestId() == event.postingRequestId()
                        && fill.price() == event.price()
                        && fill.quantity() == event.quantity()
                        && controls.busts().stream()
                                .anyMatch(bust -> bust.fillId().equals(fillId)
                                        && bust.site() == event.eventId().origin()
                                        && bust.reason().equals(fields.note())),
                () -> event + " busts " + fill);
    }

    private void checkBustCommand(Bust bust) {
        if (bust.stage() == Bust.Stage.CONFIRMED
                || (bust.stage() == Bust.Stage.ACCEPTED && !shard.wasRetired(bust.site()))) {
            findings.verifyRule(Rule.BUST_SURVIVES, firstBustsByFillId.containsKey(bust.fillId()), bust::toString);
        }
    }

    /** A session that resumes from a token may be told again, and so may one whose bust was lost with its site. */
    private void checkBustReports(SessionLog session) {
        Set<EventId> reportedFillIds = new HashSet<>();
        Set<EventId> fillIdsSinceRestart = new HashSet<>();
        for (Observation observation : session.observations()) {
            if (observation instanceof Observation.Restarted) {
                fillIdsSinceRestart.clear();
            } else if (observation instanceof Observation.Busted(FillBust bust) && !shard.isVoid(bust.eventId())) {
                reportedFillIds.add(bust.fillId());
                HistoryEvent event = firstBustsByFillId.get(bust.fillId());
                findings.verifyRule(
                        Rule.BUST_IS_REPORTED,
                        fillIdsSinceRestart.add(bust.fillId())
                                && event != null
                                && session.accountId() == (bust.maker() ? event.postingAccountId() : event.accountId())
                                && bust.quantity() == event.quantity(),
                        () -> "account " + session.accountId() + " received " + bust + " for " + event);
            }
        }
        firstBustsByFillId.forEach((fillId, event) -> {
            if (event.accountId() == session.accountId() || event.postingAccountId() == session.accountId()) {
                findings.verifyRule(
                        Rule.BUST_IS_REPORTED,
                        reportedFillIds.contains(fillId),
                        () -> "a session of account " + session.accountId() + " missed " + event);
            }
        });
    }

    private void checkRead(TradeRead read) {
        long throughTimestamp = read.completeThroughTimestamp();
        for (Trade trade : read.trades()) {
            HistoryEvent fill = fillsById.get(trade.fillId());
            boolean mayBeLost = throughTimestamp == 0 && shard.wasRetired(read.site());
            findings.verifyRule(
                    Rule.TRADE_REPORT_MATCHES_HISTORY,
                    fill == null
                            ? mayBeLost && trade.status() != TradeStatus.CONFIRMED
                            : matchesFill(trade, fill) && hasPossibleStatus(trade, throughTimestamp, mayBeLost),
                    () -> "site " + read.site() + " reported " + trade + " for " + fill);
        }
        if (throughTimestamp != 0) {
            List<EventId> expectedIds = fillsById.values().stream()
                    .filter(fill ->
                            fill.book().instrumentId() == read.instrument().id()
                                    && fill.timestamp() <= throughTimestamp)
                    .map(HistoryEvent::eventId)
                    .toList();
            findings.verifyRule(
                    Rule.TRADE_REPORT_IS_COMPLETE,
                    read.trades().stream().map(Trade::fillId).toList().equals(expectedIds),
                    () -> "site %d reported %d trades of %s through %d, expected %d in history order"
                            .formatted(
                                    read.site(),
                                    read.trades().size(),
                                    read.instrument(),
                                    throughTimestamp,
                                    expectedIds.size()));
        }
    }

    private boolean hasPossibleStatus(Trade trade, long throughTimestamp, boolean mayBeLost) {
        HistoryEvent bust = firstBustsByFillId.get(trade.fillId());
        return switch (trade.status()) {
            case BUSTED -> bust != null || mayBeLost;
            case CONFIRMED -> bust == null || bust.timestamp() > throughTimestamp;
            default -> throughTimestamp == 0;
        };
    }

    private boolean matchesFill(Trade trade, HistoryEvent fill) {
        boolean isBuy = trade.takerSide() == Side.BUY;
        return trade.timestamp() == fill.timestamp()
                && trade.takerSide() == fill.book().side()
                && trade.price() == fill.price()
                && trade.quantity() == fill.quantity()
                && (isBuy ? trade.buyerRequestId() : trade.sellerRequestId()) == fill.requestId()
                && (isBuy ? trade.sellerRequestId() : trade.buyerRequestId()) == fill.postingRequestId()
                && isParty(isBuy ? trade.buyer() : trade.seller(), fill.accountId())
                && isParty(isBuy ? trade.seller() : trade.buyer(), fill.postingAccountId());
    }

    private boolean isParty(Party party, int accountId) {
        return party.accountId() == accountId && party.firm().equals(controls.getFirm(accountId));
    }
}
