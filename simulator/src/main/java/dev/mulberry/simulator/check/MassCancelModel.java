package dev.mulberry.simulator.check;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The reference model of mass cancels: which of them must, and which may, end each posting and order. It knows the true
 * order of all sends and applications, and reads no clock. A close that cancels postings and a disable are mass cancels
 * with a negative id.
 */
final class MassCancelModel {
    private static final int SLOT_COUNT = 8;
    private static final long NO_SENDER = 0;

    /** The {@code accountId} of a close is {@link Event#NO_ID}. */
    record Scope(int shard, int accountId, int instrumentId) {}

    /** {@code sessionId} is unique within an account. */
    record Send(long sessionId, long sequence) {}

    /** The first event of a posting or order, with the last index of each log that its site had applied. */
    record Start(CommittedEvent committed, ViewKey view, long sequence, List<Long> lastIndexes) {
        boolean isPosting() {
            return committed.event().getType() == EventType.POSTED;
        }

        @Override
        public String toString() {
            return committed.toString();
        }
    }

    /** One mass cancel in one shard. */
    static final class MassCancel {
        final Scope scope;
        final long id;
        final List<CommittedEvent> copies = new ArrayList<>();

        /** The sequence at which each site first applied a copy, or accepted one from a client. */
        final Map<ViewKey, Long> arrivalSequences = new HashMap<>();

        /** The copies whose slot was taken by a later mass cancel at some site. */
        private final List<CommittedEvent> overflowedCopies = new ArrayList<>();

        private final Send send;
        private boolean mayBeEvicted;

        private MassCancel(Scope scope, long id, Send send) {
            this.scope = scope;
            this.id = id;
            this.send = send;
        }

        private boolean precedesStart(Start start) {
            return arrivalSequences.getOrDefault(start.view(), Long.MAX_VALUE) < start.sequence();
        }

        private boolean isOnlyFromSender(long senderId) {
            return senderId != NO_SENDER && copies.stream().allMatch(copy -> getSenderId(copy) == senderId);
        }

        @Override
        public String toString() {
            return "mass cancel " + id + " of " + scope;
        }
    }

    /** {@code number} counts the slots that its site has taken in the shard. */
    private record Slot(MassCancel massCancel, CommittedEvent copy, long senderId, long number) {}

    private record Application(MassCancel massCancel, long senderId, long sequence) {}

    /** One shard at one site. */
    private static final class View {
        final long[] lastIndexes = new long[NodeId.MAX_SITE_COUNT];
        final Map<Scope, List<Slot>> slotsByScope = new HashMap<>();
        final Map<Scope, List<Application>> applicationsByScope = new HashMap<>();
        final SequencedSet<MassCancel> retainedMassCancels = new LinkedHashSet<>();
        final Set<MassCancel> operatorChanges = new HashSet<>();

        /** The slots that eight others of their scope follow, and that are among the latest of the shard. */
        final List<Slot> surplusSlots = new ArrayList<>();

        long slotCount;
        boolean hasEvictedIds;
    }

    private final Map<Scope, Map<Long, MassCancel>> massCancelsByScope = new HashMap<>();
    private final Map<ViewKey, View> views = new HashMap<>();
    private final Map<RequestKey, List<Send>> sends = new HashMap<>();
    private final Map<RequestKey, Start> starts = new HashMap<>();
    private final int retainedIdCount;
    private long sequence;

    /** Models shards that must remember {@code retainedIdCount} mass cancel ids. */
    MassCancelModel(int retainedIdCount) {
        this.retainedIdCount = retainedIdCount;
    }

    void recordSend(RequestKey request, long sessionId) {
        sends.computeIfAbsent(request, _ -> new ArrayList<>()).add(new Send(sessionId, ++sequence));
    }

    boolean hasSeveralSessions(RequestKey request) {
        return streamSends(request).map(Send::sessionId).distinct().count() > 1;
    }

    /** A shard that has evicted ids may accept and ignore a repeat. */
    void recordAcceptance(ViewKey viewKey, Scope scope, long id) {
        if (!getView(viewKey).hasEvictedIds) {
            getMassCancel(scope, id).arrivalSequences.putIfAbsent(viewKey, ++sequence);
        }
    }

    /**
     * Sees each event of any origin at every replica that applies it. Returns whether this is the first of its site.
     */
    boolean recordApplication(ViewKey viewKey, CommittedEvent committed) {
        View view = getView(viewKey);
        int origin = committed.id().origin();
        if (committed.getIndex() <= view.lastIndexes[origin]) {
            return false;
        }
        view.lastIndexes[origin] = committed.getIndex();
        Event event = committed.event();
        if (RequestChecker.isStart(event) && origin == viewKey.site()) {
            // A replacement imports the events of its own site, which already have a start.
            starts.merge(
                    new RequestKey(event.getAccountId(), event.getRequestId()),
                    new Start(
                            committed,
                            viewKey,
                            ++sequence,
                            LongStream.of(view.lastIndexes).boxed().toList()),
                    (first, second) -> first.committed().equals(committed) ? first : second);
        } else if (event.getType() == EventType.MASS_CANCEL_APPLIED || event.getType() == EventType.MASS_CANCELLED) {
            Scope scope = new Scope(viewKey.shard(), event.getAccountId(), event.getInstrumentId());
            applyCopy(viewKey, getMassCancel(scope, event.getRequestId()), committed);
        }
        return true;
    }

    /**
     * Returns the mass cancels in the scope of {@code start} of which {@code viewKey} has logged or imported a copy.
     */
    Stream<MassCancel> findAppliedMassCancels(ViewKey viewKey, Start start) {
        long[] lastIndexes = getView(viewKey).lastIndexes;
        return findMassCancels(start)
                .filter(massCancel -> massCancel.arrivalSequences.containsKey(viewKey))
                .filter(massCancel -> massCancel.copies.stream()
                        .anyMatch(
                                copy -> copy.getIndex() <= lastIndexes[copy.id().origin()]));
    }

    Optional<Start> findStart(RequestKey request) {
        return Optional.ofNullable(starts.get(request));
    }

    /** Returns the mass cancels whose scope has the request of {@code start}. A close ends orders in another way. */
    Stream<MassCancel> findMassCancels(Start start) {
        Event event = start.committed().event();
        int shard = start.view().shard();
        return Stream.of(
                        new Scope(shard, event.getAccountId(), event.getInstrumentId()),
                        new Scope(shard, event.getAccountId(), Protocol.ALL_INSTRUMENTS),
                        new Scope(shard, Event.NO_ID, Protocol.ALL_INSTRUMENTS))
                .filter(scope -> start.isPosting() || scope.accountId() != Event.NO_ID)
                .flatMap(scope -> massCancelsByScope.getOrDefault(scope, Map.of()).values().stream());
    }

    /**
     * Returns whether the site of {@code start} had received neither {@code massCancel} nor a later one of its session.
     * Rules version 5 dates a mass cancel by clocks, so one with such a copy is held only to what started before it was
     * sent.
     */
    boolean mustEnd(MassCancel massCancel, Start start) {
        boolean hasDatedCopy =
                massCancel.copies.stream().anyMatch(copy -> copy.event().getType() == EventType.MASS_CANCELLED);
        if (massCancel.precedesStart(start) || (hasDatedCopy && start.sequence() > massCancel.send.sequence())) {
            return false;
        }
        return massCancel.id < 0
                || massCancelsByScope.getOrDefault(massCancel.scope, Map.of()).values().stream()
                        .noneMatch(later -> later.precedesStart(start) && isSentBefore(massCancel.send, later.send));
    }

    /**
     * Returns whether the site of {@code start} had applied no copy of {@code massCancel}, and nothing that supersedes
     * all copies.
     */
    boolean mayEnd(MassCancel massCancel, Start start) {
        return mayEndBeyondLimits(massCancel, start)
                || getView(start.view()).applicationsByScope.getOrDefault(massCancel.scope, List.of()).stream()
                        .filter(application -> application.sequence() < start.sequence())
                        .noneMatch(application ->
                                application.massCancel().equals(massCancel) || supersedes(application, massCancel));
    }

    /** Returns whether a site may have forgotten {@code massCancel}, or which sites have it. */
    boolean mayEndBeyondLimits(MassCancel massCancel, Start start) {
        return massCancel.mayBeEvicted
                || massCancel.overflowedCopies.stream()
                        .anyMatch(copy -> copy.getIndex()
                                > start.lastIndexes().get(copy.id().origin()));
    }

    /**
     * Returns whether one session first sent {@code request} and then the higher {@code massCancelId}, which must
     * therefore name it.
     */
    boolean precedesInSession(RequestKey request, long massCancelId) {
        return streamSends(request).limit(1).anyMatch(send -> precedesMassCancel(request, send, massCancelId));
    }

    /** Returns whether the session of {@code massCancel} sent another of its scope between it and {@code request}. */
    boolean isReplacedBefore(MassCancel massCancel, RequestKey request) {
        return massCancelsByScope.getOrDefault(massCancel.scope, Map.of()).values().stream()
                .anyMatch(later -> isSentBefore(massCancel.send, later.send) && later.id < request.requestId());
    }

    /**
     * Like {@link #precedesInSession}, and also if the mass cancel's session has resent, at any time, a request that an
     * earlier session sent before it.
     */
    boolean mayBeNamed(RequestKey request, long massCancelId) {
        long firstSequence =
                streamSends(request).mapToLong(Send::sequence).min().orElse(Long.MAX_VALUE);
        return streamSends(request)
                .anyMatch(send -> precedesMassCancel(request, new Send(send.sessionId(), firstSequence), massCancelId));
    }

    private boolean precedesMassCancel(RequestKey request, Send send, long massCancelId) {
        return request.requestId() < massCancelId
                && streamSends(new RequestKey(request.accountId(), massCancelId))
                        .limit(1)
                        .anyMatch(massCancelSend -> isSentBefore(send, massCancelSend));
    }

    private Stream<Send> streamSends(RequestKey request) {
        return sends.getOrDefault(request, List.of()).stream();
    }

    private boolean supersedes(Application application, MassCancel massCancel) {
        return application.massCancel().id > massCancel.id
                && massCancel.isOnlyFromSender(application.senderId())
                && massCancelsByScope.getOrDefault(massCancel.scope, Map.of()).values().stream()
                        .filter(later -> later.id > massCancel.id && !later.overflowedCopies.isEmpty())
                        .flatMap(later -> later.copies.stream())
                        .noneMatch(copy -> getSenderId(copy) == application.senderId());
    }

    private void applyCopy(ViewKey viewKey, MassCancel massCancel, CommittedEvent copy) {
        View view = getView(viewKey);
        if (!massCancel.copies.contains(copy)) {
            massCancel.copies.add(copy);
        }
        massCancel.arrivalSequences.putIfAbsent(viewKey, ++sequence);
        view.applicationsByScope
                .computeIfAbsent(massCancel.scope, _ -> new ArrayList<>())
                .add(new Application(massCancel, getSenderId(copy), sequence));
        // The id of a close or disable is never evicted.
        boolean isNewId = (massCancel.id < 0 ? view.operatorChanges : view.retainedMassCancels).add(massCancel);
        if (view.retainedMassCancels.size() > retainedIdCount) {
            view.retainedMassCancels.removeFirst().mayBeEvicted = true;
            view.hasEvictedIds = true;
        }
        updateSlots(view, new Slot(massCancel, copy, getSenderId(copy), view.slotCount), isNewId);
        Predicate<Slot> isOverflowed = slot -> view.slotCount - slot.number() > retainedIdCount;
        view.surplusSlots.stream()
                .filter(isOverflowed)
                .forEach(slot -> slot.massCancel().overflowedCopies.add(slot.copy()));
        view.surplusSlots.removeIf(isOverflowed);
    }

    /** The slots serve only to tell when a mass cancel is beyond the limits. */
    private static void updateSlots(View view, Slot arrival, boolean isNewId) {
        List<Slot> slots = view.slotsByScope.computeIfAbsent(arrival.massCancel().scope, _ -> new ArrayList<>());
        long id = arrival.massCancel().id;
        Predicate<Slot> hasSameSender = slot -> slot.senderId() != NO_SENDER && slot.senderId() == arrival.senderId();
        boolean isKnown = !isNewId
                || slots.stream()
                        .anyMatch(slot ->
                                slot.massCancel().id == id || (hasSameSender.test(slot) && slot.massCancel().id > id));
        slots.removeIf(hasSameSender.and(slot -> slot.massCancel().id < id));
        slots.replaceAll(slot -> slot.massCancel().id == id && slot.senderId() == NO_SENDER
                ? new Slot(slot.massCancel(), slot.copy(), arrival.senderId(), slot.number())
                : slot);
        if (!isKnown) {
            slots.add(arrival);
            view.slotCount++;
        }
        if (slots.size() > SLOT_COUNT) {
            view.surplusSlots.add(slots.removeFirst());
        }
    }

    /** A mass cancel that no client has sent counts as sent at its first event, by a session of its own. */
    private MassCancel getMassCancel(Scope scope, long id) {
        sequence++;
        Send send =
                streamSends(new RequestKey(scope.accountId(), id)).findFirst().orElse(new Send(-sequence, sequence));
        return massCancelsByScope
                .computeIfAbsent(scope, _ -> new LinkedHashMap<>())
                .computeIfAbsent(id, _ -> new MassCancel(scope, id, send));
    }

    private static boolean isSentBefore(Send first, Send second) {
        return first.sessionId() == second.sessionId() && first.sequence() < second.sequence();
    }

    private static long getSenderId(CommittedEvent copy) {
        return copy.event().getType() == EventType.MASS_CANCEL_APPLIED
                ? copy.event().get(EventField.SENDER_ID)
                : NO_SENDER;
    }

    private View getView(ViewKey viewKey) {
        return views.computeIfAbsent(viewKey, _ -> new View());
    }
}
