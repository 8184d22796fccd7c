package dev.mulberry.engine;

import static dev.mulberry.engine.TestSite.DEALER;
import static dev.mulberry.engine.TestSite.TRADER;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One seeded run in which any mass cancel reaches any site, in any order and any number of times, under cuts, deferral,
 * restarts and the replacement of a site. The checks use only a record of what each site has received.
 *
 * <ul>
 *   <li>COMPLETE: a site that has a mass cancel stops each known target whose own site lacked it.
 *   <li>SPARING: a target ends only under the id of a mass cancel that its site lacked.
 *   <li>CONVERGED: after the heal, COMPLETE holds for each mass cancel that any surviving site has received.
 *   <li>WITHDRAWN: then no request is live that a surviving site has withdrawn by name.
 * </ul>
 *
 * <p>In an upgrade, a mass cancel with a MASS_CANCELLED event must end only the targets that precede all of its copies.
 */
final class MassCancelRun {
    /** What a run has exercised. */
    enum Outcome {
        ENDED,
        SPARED,
        WITHDRAWN,
        DEFERRED,
        SENT_AHEAD,
        REPLACED
    }

    private static final int STEP_COUNT = 150;
    private static final int INSTRUMENT_COUNT = 2;
    private static final int SESSION_COUNT = 3;
    private static final int SMALL_SHARD_SLOT_COUNT = 256;
    private static final long FIRST_MASS_CANCEL_ID = 1_000;
    private static final long FIRST_TARGET_ID = 2_000;
    private static final Set<EventType> CANCEL_TYPES =
            EnumSet.of(EventType.CANCEL_PENDING, EventType.CANCELLED, EventType.ORDER_CANCELLED);

    /** Session 0 has no sender. */
    private record MassCancel(long requestId, int instrumentId, long senderId) {
        boolean supersedes(MassCancel other) {
            return senderId != 0
                    && senderId == other.senderId
                    && instrumentId == other.instrumentId
                    && requestId > other.requestId;
        }
    }

    /**
     * A posting or resting order.
     *
     * @param mustEnd the mass cancels that its site lacked, and whose successor it lacked too
     * @param mayEnd those that may end it
     * @param mayEndWithoutSender those that may end it if a copy has no sender, and so is not superseded
     * @param unsent those of {@code mustEnd} of which no copy had been sent
     */
    private record Target(
            long requestId,
            int instrumentId,
            boolean isPosting,
            TestSite home,
            Set<MassCancel> mustEnd,
            Set<MassCancel> mayEnd,
            Set<MassCancel> mayEndWithoutSender,
            Set<MassCancel> unsent) {}

    private final SplittableRandom random;
    private final TestVenue venue;
    private final Map<Long, MassCancel> massCancelsById = new LinkedHashMap<>();
    private final Map<TestSite, Set<MassCancel>> deliveriesBySite = new HashMap<>();
    private final Set<MassCancel> sent = new HashSet<>();
    private final Set<MassCancel> sentWithoutSender = new HashSet<>();
    private final Set<MassCancel> sentUnderRules5 = new HashSet<>();
    private final List<Target> targets = new ArrayList<>();
    private final Map<Long, TestSite> withdrawingSitesByTargetId = new HashMap<>();
    private final Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
    private final int[] upgradeSteps = new int[MAX_SITE_COUNT];
    private final boolean mayOverflow;
    private final boolean isUpgrade;
    private long lastTargetId = FIRST_TARGET_ID;
    private long lastFloodId;

    private MassCancelRun(long seed, int massCancelCount, boolean mayOverflow, boolean isUpgrade) {
        random = new SplittableRandom(seed);
        this.mayOverflow = mayOverflow;
        venue = mayOverflow ? new TestVenue(site -> new EngineSettings(site, 3, 8, 8192, 0, 4096)) : new TestVenue();
        this.isUpgrade = isUpgrade;
        for (long requestId = FIRST_MASS_CANCEL_ID; requestId < FIRST_MASS_CANCEL_ID + massCancelCount; requestId++) {
            int instrumentId = random.nextInt(3) == 0 ? random.nextInt(INSTRUMENT_COUNT) : ALL_INSTRUMENTS;
            long senderId = massCancelCount > 8 && random.nextBoolean() ? 0 : random.nextInt(SESSION_COUNT);
            massCancelsById.put(requestId, new MassCancel(requestId, instrumentId, senderId));
        }
    }

    static MassCancelRun createExact(long seed) {
        return new MassCancelRun(
                seed, seed % 3 == 0 ? 30 : 1 + (int) (seed % 8), /* mayOverflow= */ false, /* isUpgrade= */ false);
    }

    /** An overflow can end too much, so such a run omits SPARING. */
    static MassCancelRun createOverflowing(long seed) {
        return new MassCancelRun(seed, 30, /* mayOverflow= */ true, /* isUpgrade= */ false);
    }

    static MassCancelRun createUpgrading(long seed) {
        return new MassCancelRun(seed, 1 + (int) (seed % 8), /* mayOverflow= */ false, /* isUpgrade= */ true);
    }

    Set<Outcome> run() {
        if (isUpgrade) {
            venue.getSites().forEach(site -> upgradeSteps[site.site] = random.nextInt(STEP_COUNT));
        }
        int replacementStep = isUpgrade ? -1 : random.nextInt(3 * STEP_COUNT);
        for (int step = 0; step < STEP_COUNT; step++) {
            for (TestSite site : venue.getSites()) {
                site.rulesVersion = step < upgradeSteps[site.site] ? 5 : EntryWriter.MAX_RULES_VERSION;
            }
            if (step == replacementStep) {
                replaceSite(pickSite());
            }
            if (mayOverflow && random.nextInt(25) == 0) {
                sendFlood(pickSite());
            }
            runAction(pickSite());
            injectFault(pickSite());
            venue.advance(random.nextInt(10) == 0 ? 600 : random.nextInt(4) * TestVenue.TICK_MILLIS);
            venue.getSites().forEach(this::checkComplete);
        }
        healAllFaults();
        // A posting that only a third site has stopped is cancelled after 5 s.
        venue.advance(7000);
        targets.forEach(this::checkFinalState);
        return outcomes;
    }

    private void runAction(TestSite site) {
        switch (random.nextInt(10)) {
            case 0, 1 -> sendMassCancel(site);
            case 2 -> sendAhead(pickSite(), site);
            case 3 -> withdrawUnansweredRequest(site);
            default -> sendTarget(site, ++lastTargetId, random.nextInt(INSTRUMENT_COUNT));
        }
    }

    private void sendMassCancel(TestSite site) {
        MassCancel massCancel = massCancelsById.get(FIRST_MASS_CANCEL_ID + random.nextInt(massCancelsById.size()));
        long senderId = random.nextInt(5) == 0 ? 0 : massCancel.senderId();
        if (senderId == 0 || site.rulesVersion == 5) {
            sentWithoutSender.add(massCancel);
        }
        if (site.rulesVersion == 5) {
            sentUnderRules5.add(massCancel);
        }
        site.commit(site.commands.writeMassCancel(
                DEALER,
                massCancel.requestId(),
                massCancel.instrumentId(),
                /* afterReconnection= */ false,
                /* ageMillis= */ 0,
                senderId));
        recordDelivery(site, massCancel);
        if (site.deferredCancelIds.contains(massCancel.requestId())) {
            outcomes.add(Outcome.DEFERRED);
        }
    }

    /** Takes all of the shard's slots and ids for another account. */
    private void sendFlood(TestSite site) {
        for (int count = 0; count < SMALL_SHARD_SLOT_COUNT; count++) {
            site.commit(site.commands.writeMassCancel(TRADER, ++lastFloodId, ALL_INSTRUMENTS));
        }
    }

    private void sendAhead(TestSite source, TestSite receiver) {
        List<PendingMassCancel> copies = new ArrayList<>();
        source.engine.getShipping().scanPendingMassCancels(receiver.site, 0, Integer.MAX_VALUE, copies);
        source.engine.getShipping().scanDeferredMassCancels(0, Integer.MAX_VALUE, copies);
        for (PendingMassCancel copy : copies) {
            // A shard ignores the early copy of an id that it may have evicted.
            boolean isSkipped = copy.accountId() != DEALER
                    || (mayOverflow && !receiver.engine.getShipping().needsEarlyMassCancel(copy));
            if (source != receiver && !isSkipped && random.nextBoolean()) {
                receiver.commit(receiver.commands.writeEarlyMassCancel(
                        copy.withFollowsTombstone(copy.isOfRules5() && random.nextBoolean())));
                recordDelivery(receiver, massCancelsById.get(copy.requestId()));
                outcomes.add(Outcome.SENT_AHEAD);
            }
        }
    }

    /** The request arrives at any site after its withdrawal was accepted at {@code site}. */
    private void withdrawUnansweredRequest(TestSite site) {
        long targetId = ++lastTargetId;
        site.commit(site.commands.writeWithdrawal(DEALER, 1, /* instrumentId= */ 0, targetId, /* atAllSites= */ true));
        withdrawingSitesByTargetId.put(targetId, site);
        sendTarget(pickSite(), targetId, /* instrumentId= */ 0);
    }

    private void sendTarget(TestSite site, long requestId, int instrumentId) {
        boolean isPosting = random.nextInt(3) > 0;
        site.commit(
                isPosting
                        ? site.commands.writePost(DEALER, requestId, instrumentId, Side.SELL, 100, 90, 0, 0)
                        : site.commands.writeOrder(
                                DEALER, requestId, instrumentId, Side.BUY, TimeInForce.DAY, 1, 5, 0, 0));
        if (site.findAnswerTypes(requestId).stream()
                .noneMatch(type -> type == EventType.POSTED || type == EventType.ORDER_RESTING)) {
            return;
        }
        Set<MassCancel> received = findReceived(site);
        Set<MassCancel> logged = findCopies(site, _ -> true);
        Set<MassCancel> loggedWithSender = findCopies(site, event -> event.get(EventField.SENDER_ID) != 0);
        Set<MassCancel> mustEnd = findLacking(instrumentId, received, received);
        targets.add(new Target(
                requestId,
                instrumentId,
                isPosting,
                site,
                mustEnd,
                // Rules version 5 does not log every early copy.
                findLacking(instrumentId, isUpgrade ? logged : received, loggedWithSender),
                findLacking(instrumentId, logged, Set.of()),
                mustEnd.stream()
                        .filter(massCancel -> !sent.contains(massCancel))
                        .collect(toSet())));
    }

    private Set<MassCancel> findLacking(int instrumentId, Set<MassCancel> known, Set<MassCancel> successors) {
        return massCancelsById.values().stream()
                .filter(massCancel ->
                        massCancel.instrumentId() == instrumentId || massCancel.instrumentId() == ALL_INSTRUMENTS)
                .filter(massCancel -> !known.contains(massCancel))
                .filter(massCancel -> successors.stream().noneMatch(successor -> successor.supersedes(massCancel)))
                .collect(toSet());
    }

    private void injectFault(TestSite site) {
        int peer = (site.site + 1 + random.nextInt(2)) % MAX_SITE_COUNT;
        switch (random.nextInt(24)) {
            case 0, 1 -> venue.setCut(site.site, peer, random.nextBoolean());
            case 2, 3 -> venue.setIsolated(site.site, random.nextBoolean());
            case 4 -> venue.setDelay(site.site, peer, random.nextInt(400));
            case 5, 6 -> site.stamping = random.nextInt(3) > 0;
            case 7 -> site.restartFromSnapshot();
            case 8 -> {
                long maxOffsetNanos = isUpgrade ? TimeUnit.MILLISECONDS.toNanos(300) : TimeUnit.HOURS.toNanos(1);
                site.clockOffsetNanos = random.nextLong(-maxOffsetNanos, maxOffsetNanos);
            }
            case 9, 10 ->
                venue.importPartialBatch(peer, site.site, random.nextInt(MAX_SITE_COUNT), 0, 1 + random.nextInt(5));
            default -> {}
        }
    }

    private void replaceSite(TestSite lostSite) {
        healAllFaults();
        venue.setIsolated(lostSite.site, true);
        List<TestSite> survivors =
                venue.getSites().stream().filter(site -> site != lostSite).toList();
        survivors.forEach(site -> site.commit(site.commands.writeRetireSite(lostSite.site, 0)));
        venue.advance(2000);
        venue.replaceSite(lostSite.site);
        survivors.forEach(site -> site.commit(site.commands.writeJoinSite(lostSite.site, 1)));
        outcomes.add(Outcome.REPLACED);
    }

    private void healAllFaults() {
        for (TestSite site : venue.getSites()) {
            site.stamping = true;
            site.rulesVersion = EntryWriter.MAX_RULES_VERSION;
            venue.setIsolated(site.site, false);
        }
    }

    /** A site that may log nothing fills nothing, and runs its deferred cancels first. */
    private void checkComplete(TestSite site) {
        boolean isJoining = site.engine.getShipping().isRetired(site.site, site.engine.getIncarnation(site.site))
                || (site.engine.getShipping().isAdmitted(site.site, 1) && site.engine.getIncarnation(site.site) == 0);
        if (!site.stamping || isJoining) {
            return;
        }
        site.runDueWork();
        Set<MassCancel> received = findReceived(site);
        for (Target target : targets) {
            if (mustBeEnded(target, received)) {
                assertThat(isLive(site, target))
                        .as("COMPLETE at site %d: %s", site.site, target)
                        .isFalse();
            }
        }
    }

    private void checkFinalState(Target target) {
        Set<MassCancel> received = venue.getSites().stream()
                .flatMap(site -> findReceived(site).stream())
                .collect(toSet());
        boolean isLive = venue.getSites().stream().anyMatch(site -> isLive(site, target));
        TestSite withdrawingSite = withdrawingSitesByTargetId.get(target.requestId());
        if (mustBeEnded(target, received)) {
            assertThat(isLive).as("CONVERGED: %s", target).isFalse();
            assertThat(venue.getSites())
                    .as("CONVERGED: %s", target)
                    .noneMatch(site ->
                            site.engine.getShipping().hasPosting(DEALER, target.requestId(), target.instrumentId()));
            outcomes.add(Outcome.ENDED);
        } else if (withdrawingSite != null && venue.getSites().contains(withdrawingSite)) {
            assertThat(isLive).as("WITHDRAWN: %s", target).isFalse();
            outcomes.add(Outcome.WITHDRAWN);
        }
        if (withdrawingSite == null && !mayOverflow) {
            checkSparing(target);
        }
    }

    private void checkSparing(Target target) {
        Set<Long> allowedIds = Stream.concat(
                        target.mayEnd().stream(),
                        target.mayEndWithoutSender().stream().filter(this::mayEscapeItsSuccessor))
                .filter(sent::contains)
                .map(MassCancel::requestId)
                .collect(toSet());
        List<Long> cancelIds = venue.getSite(0).appliedEvents.stream()
                .map(TestSite.LoggedEvent::event)
                .filter(event ->
                        CANCEL_TYPES.contains(event.getType()) && event.getTargetRequestId() == target.requestId())
                .map(Event::getRequestId)
                .toList();
        assertThat(allowedIds).as("SPARING: %s", target).containsAll(cancelIds);
        if (cancelIds.isEmpty() && venue.getSites().contains(target.home())) {
            assertThat(target.isPosting() ? venue.getSites() : List.of(target.home()))
                    .as("SPARING: %s", target)
                    .allMatch(site -> isLive(site, target));
            outcomes.add(Outcome.SPARED);
        }
    }

    /** A MASS_CANCELLED event has no sender, so it neither is superseded nor supersedes. */
    private boolean mayEscapeItsSuccessor(MassCancel massCancel) {
        return sentWithoutSender.contains(massCancel)
                || sentUnderRules5.stream().anyMatch(successor -> successor.supersedes(massCancel));
    }

    private boolean mustBeEnded(Target target, Set<MassCancel> received) {
        return target.mustEnd().stream()
                .filter(received::contains)
                .anyMatch(massCancel ->
                        !sentUnderRules5.contains(massCancel) || target.unsent().contains(massCancel));
    }

    private static boolean isLive(TestSite site, Target target) {
        return target.isPosting()
                ? site.engine.getQueries().getPostingQuotas(target.instrumentId(), 0, Integer.MAX_VALUE).stream()
                        .anyMatch(quota ->
                                quota.requestId() == target.requestId() && quota.state() == PostingState.ACTIVE)
                : site.engine.getQueries().isFillable(DEALER, target.requestId(), target.instrumentId());
    }

    private void recordDelivery(TestSite site, MassCancel massCancel) {
        sent.add(massCancel);
        deliveriesBySite.computeIfAbsent(site, _ -> new HashSet<>()).add(massCancel);
    }

    private Set<MassCancel> findReceived(TestSite site) {
        Set<MassCancel> received = findCopies(site, _ -> true);
        received.addAll(deliveriesBySite.getOrDefault(site, Set.of()));
        return received;
    }

    /** Returns the mass cancels of which {@code site} has logged or imported a copy that passes {@code filter}. */
    private Set<MassCancel> findCopies(TestSite site, Predicate<Event> filter) {
        Set<MassCancel> copies = new HashSet<>();
        for (TestSite.LoggedEvent logged : site.appliedEvents) {
            Event event = logged.event();
            if ((event.getType() == EventType.MASS_CANCEL_APPLIED || event.getType() == EventType.MASS_CANCELLED)
                    && event.getAccountId() == DEALER
                    && filter.test(event)) {
                copies.add(massCancelsById.get(event.getRequestId()));
            }
        }
        return copies;
    }

    private TestSite pickSite() {
        return venue.getSite(random.nextInt(MAX_SITE_COUNT));
    }
}
