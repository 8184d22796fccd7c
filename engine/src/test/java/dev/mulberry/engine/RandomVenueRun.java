package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.cancel.MassCancels;
import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One seeded run of three engines: random requests under delays, cuts, replayed and split batches, fence votes, clock
 * faults, restarts and the loss and replacement of a site. After the heal it demands convergence, a final answer to
 * every request, and that all remaining quota can be sold.
 */
final class RandomVenueRun {
    private static final int STEP_COUNT = 400;
    private static final int INSTRUMENT_COUNT = 2;
    private static final int NO_SITE = -1;
    private static final Set<EventType> FINAL_ANSWERS = EnumSet.of(
            EventType.REJECTED,
            EventType.POSTED,
            EventType.ORDER_EXPIRED,
            EventType.ORDER_CANCELLED,
            EventType.CANCELLED,
            EventType.MASS_CANCEL_ACCEPTED,
            EventType.MASS_CANCELLED,
            EventType.MASS_CANCEL_APPLIED,
            EventType.REDUCTION_REJECTED,
            EventType.REPRICED,
            EventType.AMENDED);

    private record Target(int accountId, long requestId, int instrumentId) {}

    private record CreatedEvent(int incarnation, TestSite.LoggedEvent logged) {}

    private final SplittableRandom random;
    private final TestVenue venue;
    private final List<Target> targets = new ArrayList<>();
    private final List<CreatedEvent> createdEvents = new ArrayList<>();
    private final int[] upgradeSteps = new int[MAX_SITE_COUNT];
    private PolicySettings policy;
    private final boolean usesMinimums;

    /** Applies the entries of the founding site 0 without ever restarting. */
    private final ShardEngine follower;

    private final TestSite followedSite;
    private long lastRequestId;
    private boolean replacesPostings;
    private int initialRulesVersion;
    private int minFillQuantity;
    private int lostSite = NO_SITE;
    private boolean retired;
    private boolean replaced;
    private boolean joinsBySnapshot;
    private boolean hasAdoptedSnapshot;

    RandomVenueRun(long seed) {
        random = new SplittableRandom(seed);
        int capacity = random.nextBoolean() ? 16 : 4096;
        venue = new TestVenue(site -> new EngineSettings(site, MAX_SITE_COUNT, 8, capacity, 1_000_000_000, 4096));
        List<PolicyKind> kinds = Arrays.stream(PolicyKind.values())
                .filter(kind -> kind.value() != PolicyKind.NULL_VAL.value())
                .toList();
        policy = new PolicySettings(
                kinds.get(random.nextInt(kinds.size())), 0, random.nextInt(4) * 33, 10 + random.nextInt(150));
        usesMinimums = random.nextBoolean();
        followedSite = venue.getSite(0);
        follower = new ShardEngine(followedSite.engine.getSettings(), new EngineListener() {});
        followedSite.entryObserver = entry -> follower.apply(entry.getBuffer(), 0, entry.getLength());
        venue.getSites().forEach(site -> prepareSite(site, 0));
    }

    /** Makes each site start under {@code rulesVersion}, and change to the newest version at a step of its own. */
    RandomVenueRun withUpgrade(int rulesVersion) {
        initialRulesVersion = rulesVersion;
        Arrays.setAll(upgradeSteps, _ -> random.nextInt(STEP_COUNT));
        return this;
    }

    /** Gives one site a lot size that the others never learn. Their ledgers must agree nevertheless. */
    RandomVenueRun withLotSize() {
        TestSite site = venue.getSite(0);
        site.commit(
                site.commands.writeInstrument(0, 0, /* lotSize= */ 2, /* minFillQuantity= */ 0, /* delisted= */ false));
        return this;
    }

    /**
     * Gives accounts 1 and 2 firms, of which the first blocks the second, and account 1 a quote protection that has
     * triggered once.
     */
    RandomVenueRun withDealerControls() {
        for (TestSite site : venue.getSites()) {
            site.commit(site.commands.writeAccountFirms(0, /* accountCount= */ 0, /* firstAccountId= */ 1, 1, 2));
            site.commit(site.commands.writeDealerRule(
                    0, 1, /* blocksByDefault= */ false, BitSet.valueOf(new long[] {1 << 2})));
            site.commit(site.commands.writeQuoteProtection(0, 1, /* maxValue= */ 3, /* intervalMillis= */ 1000));
            site.commit(site.commands.writeProtectionTrigger(1, /* triggerCount= */ 1, /* reported= */ true));
        }
        return this;
    }

    /**
     * Selects the default policy, and gives every instrument {@code quantity} as its minimum fill quantity, which may
     * be 0.
     */
    RandomVenueRun withClaims(int quantity) {
        policy = new PolicySettings(PolicyKind.FORECAST, 0, policy.parkPercent(), policy.parkIdleMillis());
        minFillQuantity = quantity;
        venue.getSites().forEach(site -> prepareSite(site, 0));
        return this;
    }

    /** Makes a replacement site adopt a survivor's snapshot. It leaves out numbered closes, which rule that out. */
    RandomVenueRun withSnapshotJoin() {
        joinsBySnapshot = true;
        return this;
    }

    boolean hasAdoptedSnapshot() {
        return hasAdoptedSnapshot;
    }

    /** Runs and checks everything, and returns the types of the events that occurred. */
    Set<EventType> run() {
        for (int step = 0; step < STEP_COUNT; step++) {
            for (TestSite site : venue.getSites()) {
                site.rulesVersion =
                        step < upgradeSteps[site.site] ? initialRulesVersion : EntryWriter.MAX_RULES_VERSION;
            }
            sendRequest(venue.getSite(random.nextInt(MAX_SITE_COUNT)));
            injectFault();
            adoptSnapshotIfPossible();
            venue.advance(random.nextInt(4) * TestVenue.TICK_MILLIS);
            checkMinFillQuantity();
        }
        healAllFaults();
        awaitSilence();
        checkConvergence();
        if (hasAdoptedSnapshot && venue.getSite(lostSite).engine.getIncarnation(lostSite) > 0) {
            SiteSnapshotAssertions.assertRepeatsNoRequest(venue.getSite(lostSite));
        }
        drainVenue();
        checkHistory();
        assertThat(followedSite.engine.captureSnapshot().computeHash())
                .isEqualTo(follower.captureSnapshot().computeHash());
        Set<EventType> types = EnumSet.noneOf(EventType.class);
        createdEvents.forEach(created -> types.add(created.logged().event().getType()));
        return types;
    }

    private void prepareSite(TestSite site, int incarnation) {
        site.localEventObserver = logged -> {
            if (site.engine.getIncarnation(site.site) == incarnation) {
                createdEvents.add(new CreatedEvent(incarnation, logged));
            }
        };
        site.clockOffsetNanos = random.nextLong(-300, 300) * ShardClock.NANOS_PER_MILLI;
        site.setPolicy(policy.policy(), policy.parkPercent(), policy.parkIdleMillis());
        for (int instrumentId = 0; minFillQuantity > 0 && instrumentId < INSTRUMENT_COUNT; instrumentId++) {
            site.commit(site.commands.writeInstrument(0, instrumentId, 0, minFillQuantity, /* delisted= */ false));
        }
    }

    /** Checks the quota that each site can spend or reclaim, as every site sees it. */
    private void checkMinFillQuantity() {
        for (int instrumentId = 0; minFillQuantity > 0 && instrumentId < INSTRUMENT_COUNT; instrumentId++) {
            for (TestSite site : venue.getSites()) {
                for (PostingQuota quota :
                        site.engine.getQueries().getPostingQuotas(instrumentId, 0, Integer.MAX_VALUE)) {
                    assertThat(Stream.concat(Stream.of(quota.shares().get(site.site)), quota.reserves().stream()))
                            .as("share and reserves of %s at site %d", quota, site.site)
                            .allMatch(quantity -> quantity == 0 || quantity >= minFillQuantity);
                }
            }
        }
    }

    private void sendRequest(TestSite site) {
        int kind = random.nextInt(100);
        Target target = targets.isEmpty()
                ? new Target(0, 1, 0)
                : targets.get(targets.size() - 1 - random.nextInt(Math.min(targets.size(), 12)));
        // A misbehaving client sends an id to a second site, or reuses it.
        boolean reusesId = random.nextInt(30) == 0 && lastRequestId > 0;
        long requestId = reusesId ? lastRequestId : ++lastRequestId;
        if (kind < 60) {
            sendNewInterest(
                    site,
                    reusesId ? target : new Target(random.nextInt(3), requestId, random.nextInt(INSTRUMENT_COUNT)),
                    kind < 22);
        } else if (kind < 87) {
            long quantity = random.nextInt(4) == 0 ? Protocol.UNCHANGED : 1 + random.nextInt(120);
            long price = random.nextBoolean() ? Protocol.UNCHANGED : pickPrice();
            site.commit(site.commands.writeAmend(
                    target.accountId(), requestId, target.instrumentId(), target.requestId(), price, quantity));
        } else if (kind < 93 && replacesPostings) {
            replacePosting(site, target.instrumentId());
        } else if (kind < 99) {
            site.commit(site.commands.writeCancel(
                    target.accountId(), requestId, target.instrumentId(), target.requestId()));
            if (random.nextInt(4) == 0) {
                forwardPendingCancels(site);
            }
        } else {
            long massCancelId = random.nextInt(4) == 0 ? MassCancels.UNSOLICITED : requestId;
            site.commit(site.commands.writeMassCancel(
                    target.accountId(), massCancelId, random.nextInt(-1, INSTRUMENT_COUNT)));
        }
    }

    RandomVenueRun withReplacements() {
        replacesPostings = true;
        return this;
    }

    private void replacePosting(TestSite site, int instrumentId) {
        for (PostingQuota posting : site.engine.getQueries().getPostingQuotas(instrumentId, 0, 1)) {
            Target replacement = new Target(posting.accountId(), ++lastRequestId, instrumentId);
            long quantity = posting.issued() - posting.filled() - posting.retired();
            site.commit(
                    site.commands.writeCancel(posting.accountId(), ++lastRequestId, instrumentId, posting.requestId()));
            int length = site.commands.writePost(
                    posting.accountId(),
                    replacement.requestId(),
                    instrumentId,
                    posting.side(),
                    posting.price(),
                    quantity,
                    0,
                    0);
            site.commands.setReplacedRequestId(posting.requestId());
            site.commit(length);
            targets.add(replacement);
        }
    }

    private void forwardPendingCancels(TestSite source) {
        TestSite receiver = getLiveSites().get(random.nextInt(getLiveSites().size()));
        List<PendingCancel> cancels = new ArrayList<>();
        source.engine.getShipping().scanPendingCancels(receiver.site, 0, Integer.MAX_VALUE, cancels);
        cancels.forEach(cancel -> receiver.commit(receiver.commands.writeEarlyCancel(
                cancel.accountId(), cancel.requestId(), cancel.instrumentId(), cancel.targetRequestId())));
    }

    private void sendNewInterest(TestSite site, Target name, boolean isPosting) {
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        long quantity = 1L + random.nextInt(isPosting ? 150 : 60);
        long minQuantity = usesMinimums && random.nextInt(3) == 0 ? 1 + random.nextLong(quantity) : 0;
        TimeInForce timeInForce = TimeInForce.get((short) (random.nextInt(8) % 3));
        int timeoutMillis = random.nextInt(4) * 100;
        if (isPosting) {
            site.commit(site.commands.writePost(
                    name.accountId(),
                    name.requestId(),
                    name.instrumentId(),
                    side,
                    pickPrice(),
                    quantity,
                    minQuantity,
                    timeoutMillis == 100 ? 100 : 0));
        } else {
            site.commit(site.commands.writeOrder(
                    name.accountId(),
                    name.requestId(),
                    name.instrumentId(),
                    side,
                    timeInForce,
                    pickPrice(),
                    quantity,
                    minQuantity,
                    timeoutMillis));
        }
        if (isPosting || timeInForce == TimeInForce.DAY) {
            targets.add(name);
        }
    }

    private long pickPrice() {
        return 99L + random.nextInt(3);
    }

    private void injectFault() {
        TestSite site = venue.getSite(random.nextInt(MAX_SITE_COUNT));
        int peer = (site.site + 1 + random.nextInt(2)) % MAX_SITE_COUNT;
        switch (random.nextInt(40)) {
            case 0 -> venue.setCut(site.site, peer, true);
            case 1, 2, 3 -> venue.setCut(site.site, peer, isLost(site.site) && !retired);
            case 4 -> venue.setDelay(site.site, peer, random.nextInt(200));
            case 5, 6 -> site.setReachable(peer, random.nextInt(4) > 0);
            case 7, 8 -> venue.setIsolated(site.site, random.nextInt(4) == 0 || (isLost(site.site) && !retired));
            case 9 -> site.commit(site.commands.writeFenceVote(peer));
            case 10 -> venue.getSites().forEach(voter -> voter.commit(voter.commands.writeFenceVote(peer)));
            case 11, 12 -> site.stamping = random.nextInt(10) > 0;
            case 13 -> site.verified = random.nextInt(15) > 0;
            case 14 -> {
                if (random.nextInt(4) == 0) {
                    site.restartFromSnapshot();
                }
            }
            case 15 -> {
                site.commit(site.commands.writeHalt(0, random.nextInt(-1, INSTRUMENT_COUNT), random.nextInt(8) == 0));
                site.commit(site.commands.writePreOpen(0, lastRequestId % 8 == 0));
                if (!joinsBySnapshot) {
                    site.commit(site.commands.writeClose((int) (lastRequestId / 150), (int) (lastRequestId / 300)));
                }
                // Sites that take this step within 100 requests of each other are given the same change.
                long period = lastRequestId / 100;
                int accountId = period % 3 == 0 ? TestSite.DEALER : Withdrawals.ALL_ACCOUNTS;
                site.commit(site.commands.writeOperatorWithdrawal(
                        Long.MAX_VALUE, accountId, /* cancelPostings= */ period % 3 != 1, -1 - period));
            }
            case 16 -> {
                if (random.nextInt(4) == 0) {
                    advanceSiteLoss(site.site);
                }
            }
            default ->
                venue.importPartialBatch(
                        peer, site.site, random.nextInt(MAX_SITE_COUNT), random.nextInt(3), random.nextInt(5));
        }
    }

    /**
     * Takes the next of three steps: a site's output is lost, one survivor gets the order to retire it, it is replaced.
     */
    private void advanceSiteLoss(int candidate) {
        if (lostSite == NO_SITE) {
            lostSite = candidate;
            venue.setCut(lostSite, Sites.getFirstPeer(lostSite), true);
            venue.setCut(lostSite, Sites.getSecondPeer(lostSite), true);
            return;
        }
        TestSite survivor = venue.getSite((lostSite + 1 + random.nextInt(2)) % MAX_SITE_COUNT);
        if (!retired) {
            retired = true;
            survivor.commit(survivor.commands.writeRetireSite(lostSite, 0));
        } else if (!replaced) {
            replaced = true;
            prepareSite(venue.replaceSite(lostSite), 1);
            survivor.commit(survivor.commands.writeJoinSite(lostSite, 1));
        }
    }

    /** The replacement logs nothing until then. Its state must equal that of one that imports the same events. */
    private void adoptSnapshotIfPossible() {
        if (!joinsBySnapshot || !replaced || hasAdoptedSnapshot) {
            return;
        }
        TestSite replacement = venue.getSite(lostSite);
        TestSite donor = venue.getSite((lostSite + 1 + random.nextInt(2)) % MAX_SITE_COUNT);
        replacement.verified = false;
        if (random.nextInt(4) == 0 && replacement.tryAdoptSnapshot(donor, 1)) {
            hasAdoptedSnapshot = true;
            SiteSnapshotAssertions.assertEqualsImport(replacement, donor, INSTRUMENT_COUNT);
            replacement.verified = true;
        }
    }

    private void healAllFaults() {
        if (lostSite != NO_SITE && !retired) {
            advanceSiteLoss(lostSite);
        }
        for (TestSite site : venue.getSites()) {
            site.stamping = true;
            site.verified = true;
            venue.setIsolated(site.site, false);
            IntStream.range(0, MAX_SITE_COUNT)
                    .forEach(peer -> venue.setDelay(site.site, peer, TestVenue.ONE_WAY_MILLIS));
            IntStream.range(-1, INSTRUMENT_COUNT)
                    .forEach(instrumentId -> site.commit(site.commands.writeHalt(0, instrumentId, false)));
            site.commit(site.commands.writePreOpen(0, false));
        }
    }

    private boolean hasDeadline() {
        return getLiveSites().stream().anyMatch(site -> site.engine.getNextDeadlineNanos() != ShardEngine.NO_DEADLINE);
    }

    /** Waits for the timers too, except under the static policy, whose resting orders poll without end. */
    private void awaitSilence() {
        boolean mustReachNoDeadline = getLiveSites()
                        .getFirst()
                        .engine
                        .getControls()
                        .getPolicySettings()
                        .policy()
                != PolicyKind.STATIC;
        int eventCount = -1;
        for (int round = 0; eventCount < createdEvents.size() || (mustReachNoDeadline && hasDeadline()); round++) {
            assertThat(round)
                    .as("rounds before an idle venue falls silent; last event %s", createdEvents.getLast())
                    .isLessThan(40);
            eventCount = createdEvents.size();
            venue.advancePastTimeouts();
        }
    }

    private void checkConvergence() {
        ShardEngine reference = getLiveSites().getFirst().engine;
        for (TestSite site : getLiveSites()) {
            assertThat(site.engine.getQueries().getPendingRequestCount())
                    .as("pending requests at site %d", site.site)
                    .isZero();
            assertThat(site.engine.getFrontier()).isEqualTo(reference.getFrontier());
            for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
                assertThat(site.engine.getRunningHash(origin)).isEqualTo(reference.getRunningHash(origin));
                assertThat(site.engine.getCutoffIndex(origin, 0)).isEqualTo(reference.getCutoffIndex(origin, 0));
            }
            for (int instrumentId = 0; instrumentId < INSTRUMENT_COUNT; instrumentId++) {
                assertThat(site.engine.getQueries().getPostingQuotas(instrumentId, 0, Integer.MAX_VALUE))
                        .containsExactlyInAnyOrderElementsOf(
                                reference.getQueries().getPostingQuotas(instrumentId, 0, Integer.MAX_VALUE));
            }
        }
    }

    /** Buys everything that is left, which proves that no quota was lost, and then cancels the resting orders. */
    private void drainVenue() {
        TestSite buyer = getLiveSites().getFirst();
        if (policy.policy() == PolicyKind.STATIC) {
            getLiveSites()
                    .forEach(site -> site.setPolicy(PolicyKind.NAIVE, policy.parkPercent(), policy.parkIdleMillis()));
        }
        for (int instrumentId = 0; instrumentId < INSTRUMENT_COUNT; instrumentId++) {
            buyer.commit(buyer.commands.writeOrder(
                    0, ++lastRequestId, instrumentId, Side.BUY, TimeInForce.DAY, 1000, 1_000_000, 0, 0));
            buyer.commit(buyer.commands.writeOrder(
                    0, ++lastRequestId, instrumentId, Side.SELL, TimeInForce.DAY, 1, 1_000_000, 0, 0));
        }
        awaitSilence();

        for (TestSite site : getLiveSites()) {
            IntStream.range(0, INSTRUMENT_COUNT)
                    .forEach(instrumentId -> assertThat(site.engine.getQueries().getPostingQuotas(instrumentId, 0, 9))
                            .as("unsold postings")
                            .isEmpty());
        }
        IntStream.range(0, 3)
                .forEach(accountId -> buyer.commit(
                        buyer.commands.writeMassCancel(accountId, ++lastRequestId, Protocol.ALL_INSTRUMENTS)));
        awaitSilence();
        getLiveSites()
                .forEach(site -> assertThat(site.engine.getQueries().getWaitingOrderCount())
                        .isZero());
    }

    private void checkHistory() {
        InvariantChecker checker =
                new InvariantChecker(initialRulesVersion == 0 ? EntryWriter.MAX_RULES_VERSION : initialRulesVersion);
        Set<Long> unansweredIds = new HashSet<>();
        Set<Long> answeredIds = new HashSet<>(Set.of(0L));
        ShardEngine survivor = getLiveSites().getFirst().engine;
        for (CreatedEvent created : createdEvents) {
            int origin = created.logged().origin();
            Event event = created.logged().event();
            if (event.getType() == EventType.FILL) {
                assertThat(event.get(EventField.QUANTITY)).as("%s", event).isGreaterThanOrEqualTo(minFillQuantity);
            }
            if (created.logged().index() > survivor.getCutoffIndex(origin, created.incarnation())) {
                checker.recordLostEvent(origin, event);
                continue;
            }
            checker.checkEvent(origin, event);
            if (FINAL_ANSWERS.contains(event.getType())
                    || (event.getType() == EventType.FILL && event.get(EventField.REMAINING_QUANTITY) == 0)) {
                answeredIds.add(event.getRequestId());
                answeredIds.add(event.getType() == EventType.ORDER_CANCELLED ? event.getTargetRequestId() : 0);
            } else {
                unansweredIds.add(event.getRequestId());
            }
        }
        checker.checkLostFills();
        unansweredIds.removeAll(answeredIds);
        assertThat(unansweredIds).as("requests without a final answer").isEmpty();
    }

    private boolean isLost(int site) {
        return site == lostSite && !replaced;
    }

    private List<TestSite> getLiveSites() {
        return venue.getSites().stream().filter(site -> !isLost(site.site)).toList();
    }
}
