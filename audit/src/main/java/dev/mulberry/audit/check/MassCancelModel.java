package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.client.model.EventId;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Tells from a shard's history which mass cancels must, and which may, end each posting and order: those of which its
 * site had applied no copy. A close that cancels postings and a disable are mass cancels with a negative id.
 */
final class MassCancelModel {
    private static final int ALL_ACCOUNTS = -1;
    private static final long NO_SENDER = 0;
    private static final int RETAINED_ID_COUNT = 32_768;

    /** Under rules version 5 a mass cancel spares what is stamped later than this after its acceptance. */
    private static final long MAX_RULES_5_LEAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A site can log another's cancel ahead of its cause, and their clocks can differ. */
    private static final long MAX_CANCEL_LEAD_NANOS = 2 * HistoryCheck.CLOCK_BOUND_NANOS;

    record Scope(int accountId, int instrumentId) {}

    /** One mass cancel, with its events in the order of the history. */
    static final class MassCancel {
        final Scope scope;
        final long id;
        final List<HistoryEvent> copies = new ArrayList<>();

        private MassCancel(Scope scope, long id) {
            this.scope = scope;
            this.id = id;
        }

        /** Returns whether a copy is from rules version 5, which can end targets before it logs anything. */
        boolean hasRules5Copy() {
            return copies.stream().anyMatch(copy -> !copy.type().equals("MASS_CANCEL_APPLIED"));
        }

        private LongStream streamSenderIds() {
            return copies.stream().mapToLong(copy -> copy.book().senderId());
        }

        @Override
        public String toString() {
            return copies.toString();
        }
    }

    private final Map<PostingId, CausalPast> startsByRequest = new HashMap<>();
    private final Map<Scope, Map<Long, MassCancel>> massCancelsByScope = new HashMap<>();
    private final Map<EventId, MassCancel> massCancelsByCopy = new HashMap<>();
    private final Map<Integer, List<HistoryEvent>> withdrawalsByAccount = new HashMap<>();
    private final boolean mayHaveEvictedIds;

    MassCancelModel(List<HistoryEvent> history) {
        Map<Integer, HistoryEvent> lastImportsBySite = new HashMap<>();
        for (HistoryEvent event : history) {
            int origin = event.eventId().origin();
            switch (event.type()) {
                case "IMPORTED" -> lastImportsBySite.put(origin, event);
                case "POSTED", "ORDER_RESTING", "ORDER_QUEUED" ->
                    startsByRequest.putIfAbsent(
                            PostingId.ofRequest(event), new CausalPast(event, lastImportsBySite.get(origin)));
                case "MASS_CANCEL_APPLIED", "MASS_CANCELLED" ->
                    addCopy(new Scope(event.accountId(), event.book().instrumentId()), event.requestId(), event);
                case "POSTINGS_WITHDRAWN" ->
                    addCopy(
                            new Scope(ALL_ACCOUNTS, Protocol.ALL_INSTRUMENTS),
                            -event.book().epoch(),
                            event);
                case "ACCOUNT_WITHDRAWN" ->
                    withdrawalsByAccount
                            .computeIfAbsent(event.accountId(), _ -> new ArrayList<>())
                            .add(event);
                default -> {}
            }
        }
        mayHaveEvictedIds =
                massCancelsByScope.values().stream().mapToInt(Map::size).sum() > RETAINED_ID_COUNT;
    }

    /** Returns the first event of a posting or of an order that has waited, with what its site had applied. */
    Optional<CausalPast> findStart(PostingId request) {
        return Optional.ofNullable(startsByRequest.get(request));
    }

    Optional<MassCancel> findByCopy(HistoryEvent event) {
        return Optional.ofNullable(massCancelsByCopy.get(event.eventId()));
    }

    /** Returns the ACCOUNT_WITHDRAWN events of any site that end the request of {@code start}. */
    Stream<HistoryEvent> findWithdrawals(HistoryEvent start) {
        return withdrawalsByAccount.getOrDefault(start.accountId(), List.of()).stream()
                .filter(event -> start.timestamp()
                        < event.book().getWithdrawalLimit(start.eventId().origin()));
    }

    /** Returns whether a close or disable may have caused a cancel event of {@code posting} at {@code timestamp}. */
    boolean mayBeEndedByOperator(PostingId posting, long timestamp) {
        return findStart(posting).stream()
                .anyMatch(start -> findMassCancels(start)
                        .filter(massCancel -> massCancel.id < 0 && mayEnd(massCancel, start))
                        .anyMatch(massCancel -> massCancel.hasRules5Copy()
                                || massCancel.copies.getFirst().timestamp() <= timestamp + MAX_CANCEL_LEAD_NANOS));
    }

    boolean hasCopy(Scope scope, long id) {
        return massCancelsByScope.getOrDefault(scope, Map.of()).containsKey(id);
    }

    /** Returns the mass cancels whose scope has the request of {@code start}. A close ends orders in another way. */
    Stream<MassCancel> findMassCancels(CausalPast start) {
        HistoryEvent event = start.event();
        return Stream.of(
                        new Scope(event.accountId(), event.book().instrumentId()),
                        new Scope(event.accountId(), Protocol.ALL_INSTRUMENTS),
                        new Scope(ALL_ACCOUNTS, Protocol.ALL_INSTRUMENTS))
                .filter(scope ->
                        scope.accountId() != ALL_ACCOUNTS || event.type().equals("POSTED"))
                .flatMap(this::streamMassCancels);
    }

    /**
     * Returns whether the site of {@code start} had applied neither {@code massCancel} nor a later one of a sender of
     * it.
     */
    boolean mustEnd(MassCancel massCancel, CausalPast start) {
        return massCancel.copies.stream()
                        .allMatch(copy -> !start.containsEvent(copy) && isInTime(copy, massCancel, start))
                && streamLaterMassCancels(massCancel)
                        .filter(later -> later.copies.stream().anyMatch(start::containsEvent))
                        .flatMapToLong(MassCancel::streamSenderIds)
                        .noneMatch(senderId -> senderId != NO_SENDER
                                && massCancel.streamSenderIds().anyMatch(ownSenderId -> ownSenderId == senderId));
    }

    /**
     * Returns whether the site of {@code start} had applied no copy of {@code massCancel}, and nothing that supersedes
     * all copies.
     */
    boolean mayEnd(MassCancel massCancel, CausalPast start) {
        if (mayHaveEvictedIds) {
            return true;
        }
        return massCancel.copies.stream().noneMatch(start::containsEvent)
                && streamLaterMassCancels(massCancel)
                        .flatMap(later -> later.copies.stream())
                        .filter(start::containsEvent)
                        .mapToLong(copy -> copy.book().senderId())
                        .noneMatch(senderId -> senderId != NO_SENDER
                                && massCancel.streamSenderIds().allMatch(ownSenderId -> ownSenderId == senderId));
    }

    /** Rules version 5 dates a mass cancel by clocks, and a site can skip a close that it has missed. */
    private static boolean isInTime(HistoryEvent copy, MassCancel massCancel, CausalPast start) {
        return switch (copy.type()) {
            case "MASS_CANCELLED" ->
                start.event().timestamp()
                                - copy.timestamp()
                                + TimeUnit.MILLISECONDS.toNanos(copy.book().ageMillis())
                        <= MAX_RULES_5_LEAD_NANOS;
            case "POSTINGS_WITHDRAWN" ->
                start.event().timestamp() < copy.timestamp()
                        && massCancel.copies.stream()
                                .anyMatch(other -> other.eventId().origin()
                                        == start.event().eventId().origin());
            default -> true;
        };
    }

    private void addCopy(Scope scope, long id, HistoryEvent copy) {
        MassCancel massCancel = massCancelsByScope
                .computeIfAbsent(scope, _ -> new LinkedHashMap<>())
                .computeIfAbsent(id, _ -> new MassCancel(scope, id));
        massCancel.copies.add(copy);
        massCancelsByCopy.put(copy.eventId(), massCancel);
    }

    private Stream<MassCancel> streamLaterMassCancels(MassCancel massCancel) {
        return streamMassCancels(massCancel.scope).filter(later -> later.id > massCancel.id);
    }

    private Stream<MassCancel> streamMassCancels(Scope scope) {
        return massCancelsByScope.getOrDefault(scope, Map.of()).values().stream();
    }
}
