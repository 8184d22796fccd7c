package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.Book;
import dev.mulberry.client.model.Report;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Judges fills, books and reports by the commands that were sent and answered, and reads no permission from a node. No
 * firm trades with itself, and a site that has acknowledged a block neither fills nor shows a blocked posting until an
 * unblock may have followed.
 */
public final class CounterpartyChecker {
    /** Names one permission. {@code byDealer} tells the dealer's own from the operators'. */
    public record Pair(String dealerFirm, String clientFirm, boolean byDealer) {}

    /** The events that give a posting its price. */
    private static final Set<EventType> POSTING_PRICE_TYPES =
            Set.of(EventType.POSTED, EventType.REPRICED, EventType.AMENDED);

    private record Level(int instrumentId, long price) {}

    /** One block or unblock. Its times count the sends and answers of all attempts. */
    private final class Attempt {
        final boolean blocks;
        final long sendTime;

        /** Tells whether the incarnation that a site had at {@link #sendTime} has been lost. */
        final IntPredicate isLostSinceSend = logs.createLossTest();

        IntPredicate isLostSinceAnswer = _ -> false;
        long answerTime = Long.MAX_VALUE;
        List<String> pendingSites = List.of();

        /** For an answered unblock, the blocks that its site certainly had when it was sent. */
        List<Attempt> removedBlocks = List.of();

        Attempt(boolean blocks, long sendTime) {
            this.blocks = blocks;
            this.sendTime = sendTime;
        }

        /** A replacement must have what both survivors had acknowledged before it started. */
        boolean isInForce(int site, long atTime) {
            return answerTime <= atTime
                    && (isAcknowledgedBy(site)
                            || (isLostSinceAnswer.test(site)
                                    && !logs.createLossTest().test(site)
                                    && IntStream.range(0, Protocol.MAX_SITE_COUNT)
                                            .allMatch(peer -> peer == site || isAcknowledgedBy(peer))));
        }

        private boolean isAcknowledgedBy(int site) {
            return !isLostSinceSend.test(site) && !pendingSites.contains(NodeId.formatSiteName(site));
        }
    }

    private final Map<Pair, List<Attempt>> attemptsByPair = new HashMap<>();
    private final Map<Level, Set<Integer>> dealerIdsByLevel = new HashMap<>();
    private final CommittedLogs logs;
    private final LongSupplier trueClock;
    private final ToLongFunction<CommittedEvent> trueStampReader;

    /** By true time, the {@link #time} of each answer. */
    private final NavigableMap<Long, Long> answerTimes = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    private Map<Integer, String> firmsByAccountId = Map.of();
    private boolean areFirmsInForce;
    private long time;

    /** @param trueStampReader returns the time of {@code trueClock} at which a leader stamped an event */
    CounterpartyChecker(CommittedLogs logs, LongSupplier trueClock, ToLongFunction<CommittedEvent> trueStampReader) {
        this.trueStampReader = trueStampReader;
        this.trueClock = trueClock;
        this.logs = logs;
    }

    /** Records firms that are about to be defined. */
    public void expectFirms(Map<Integer, String> newFirmsByAccountId) {
        firmsByAccountId = newFirmsByAccountId;
    }

    /** Records that every node enforces the firms of {@code accounts}. */
    public void confirmFirms(List<Account> accounts) {
        firmsByAccountId = accounts.stream()
                .collect(Collectors.toMap(Account::id, account -> account.firm().name()));
        areFirmsInForce = true;
    }

    /** Records a command that is sent to {@code site}, and returns the consumer of the pending sites of its success. */
    public Consumer<List<String>> beginAttempt(int site, Pair pair, boolean blocks) {
        Attempt attempt = new Attempt(blocks, ++time);
        List<Attempt> knownBlocks = streamAttempts(pair, /* blocks= */ true)
                .filter(block -> block.isInForce(site, time))
                .toList();
        attemptsByPair.computeIfAbsent(pair, _ -> new ArrayList<>()).add(attempt);
        return pendingSites -> {
            attempt.answerTime = ++time;
            answerTimes.put(trueClock.getAsLong(), time);
            attempt.pendingSites = pendingSites;
            attempt.isLostSinceAnswer = logs.createLossTest();
            if (!blocks && !attempt.isLostSinceSend.test(site)) {
                attempt.removedBlocks = knownBlocks;
            }
        };
    }

    /** Returns the check of the book that a trader is about to read at {@code site}. */
    public Consumer<Book> beginBookRead(int site, int traderId) {
        long sendTime = time;
        return book -> Stream.concat(book.bids().stream(), book.offers().stream())
                .forEach(level -> require(
                        !dealerIdsByLevel
                                .getOrDefault(new Level(book.instrument().id(), level.price()), Set.of())
                                .stream()
                                .allMatch(dealerId -> isCertainlyBlocked(site, dealerId, traderId, sendTime)),
                        "account %d sees %s, which only blocked dealers have posted",
                        traderId,
                        level));
    }

    /**
     * @param isAtLeader false if no serving leader applies the event first. It may then be from an entry that a failed
     *     leader had stamped, which precedes a block that was answered while the shard had no leader
     */
    void checkCommit(CommittedEvent committed, boolean isAtLeader) {
        Event event = committed.event();
        if (event.getType() == EventType.FILL) {
            long sinceTime = isAtLeader || !areFirmsInForce
                    ? time
                    : answerTimes
                            .floorEntry(trueStampReader.applyAsLong(committed))
                            .getValue();
            require(
                    !isCertainlyBlocked(
                            committed.id().origin(), event.getPostingAccountId(), event.getAccountId(), sinceTime),
                    "blocked counterparties trade: %s",
                    committed);
        } else if (POSTING_PRICE_TYPES.contains(event.getType())) {
            dealerIdsByLevel
                    .computeIfAbsent(
                            new Level(event.getInstrumentId(), event.get(EventField.PRICE)), _ -> new HashSet<>())
                    .add(event.getAccountId());
        }
    }

    void checkReport(Report report) {
        String expectedFirm = report.isFill() ? getFirm(report.counterpartyAccountId()) : "";
        require(
                report.counterpartyFirm().equals(expectedFirm) || !areFirmsInForce,
                "%s does not name the firm '%s'",
                report,
                expectedFirm);
    }

    /** Returns false if {@code site} must let the two accounts trade. */
    boolean mayBeBlocked(int site, int dealerId, int traderId) {
        String dealerFirm = getFirm(dealerId);
        String clientFirm = getFirm(traderId);
        return !dealerFirm.isEmpty()
                && (dealerFirm.equals(clientFirm)
                        || mayBeBlocked(site, new Pair(dealerFirm, clientFirm, /* byDealer= */ true))
                        || mayBeBlocked(site, new Pair(dealerFirm, clientFirm, /* byDealer= */ false))
                        || mayBeBlocked(site, new Pair(dealerFirm, Protocol.ALL_FIRMS, /* byDealer= */ false)));
    }

    private boolean mayBeBlocked(int site, Pair pair) {
        return streamAttempts(pair, /* blocks= */ true)
                .anyMatch(block -> streamAttempts(pair, /* blocks= */ false)
                        .noneMatch(unblock -> unblock.removedBlocks.contains(block) && unblock.isInForce(site, time)));
    }

    private boolean isCertainlyBlocked(int site, int dealerId, int traderId, long sinceTime) {
        String dealerFirm = getFirm(dealerId);
        String clientFirm = getFirm(traderId);
        if (!areFirmsInForce || dealerFirm.isEmpty()) {
            return false;
        }
        Pair byOperator = new Pair(dealerFirm, clientFirm, /* byDealer= */ false);
        return dealerFirm.equals(clientFirm)
                || isCertainlyBlocked(site, new Pair(dealerFirm, clientFirm, /* byDealer= */ true), sinceTime)
                || isCertainlyBlocked(site, byOperator, sinceTime)
                || (isCertainlyBlocked(site, new Pair(dealerFirm, Protocol.ALL_FIRMS, /* byDealer= */ false), sinceTime)
                        && streamAttempts(byOperator, /* blocks= */ false)
                                .findAny()
                                .isEmpty());
    }

    /** An unblock that was answered before a block was sent cannot remove it. */
    private boolean isCertainlyBlocked(int site, Pair pair, long sinceTime) {
        return streamAttempts(pair, /* blocks= */ true)
                .anyMatch(block -> block.isInForce(site, sinceTime)
                        && streamAttempts(pair, /* blocks= */ false)
                                .allMatch(unblock -> unblock.answerTime < block.sendTime));
    }

    private Stream<Attempt> streamAttempts(Pair pair, boolean blocks) {
        return attemptsByPair.getOrDefault(pair, List.of()).stream().filter(attempt -> attempt.blocks == blocks);
    }

    private String getFirm(int accountId) {
        return firmsByAccountId.getOrDefault(accountId, "");
    }
}
