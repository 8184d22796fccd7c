package dev.mulberry.engine;

import static dev.mulberry.engine.ReleasedEntryEncoder.Command.AMEND;
import static dev.mulberry.engine.ReleasedEntryEncoder.Command.CANCEL;
import static dev.mulberry.engine.ReleasedEntryEncoder.Command.CONFIRMATION;
import static dev.mulberry.engine.ReleasedEntryEncoder.Command.DISABLE_ACCOUNT;
import static dev.mulberry.engine.ReleasedEntryEncoder.Command.DISCONNECT_TIMEOUT;
import static dev.mulberry.engine.ReleasedEntryEncoder.Command.EARLY_CANCEL;
import static dev.mulberry.engine.ReleasedEntryEncoder.Command.FENCE_VOTE;
import static dev.mulberry.engine.ReleasedEntryEncoder.Command.HALT;
import static dev.mulberry.engine.ReleasedEntryEncoder.Command.JOIN_SITE;
import static dev.mulberry.engine.ReleasedEntryEncoder.Command.MASS_CANCEL;
import static dev.mulberry.engine.ReleasedEntryEncoder.Command.ORDER;
import static dev.mulberry.engine.ReleasedEntryEncoder.Command.POLICY;
import static dev.mulberry.engine.ReleasedEntryEncoder.Command.POST;
import static dev.mulberry.engine.ReleasedEntryEncoder.Command.RETIRE_SITE;
import static dev.mulberry.engine.ReleasedEntryEncoder.Command.SITE_CONTACT;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.ReleasedEntryEncoder.Command;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.state.KeyHash;
import dev.mulberry.protocol.Prices;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Seeded command logs for three sites under the released rules versions, with faults, damaged commands and equal ids at
 * two sites. Those releases computed the expected digests from this class, so any change to the commands invalidates
 * them.
 */
final class ReleasedRulesRun {
    static final int STEP_COUNT = 1500;

    private static final int SITE_COUNT = 3;
    private static final int ACCOUNT_COUNT = 4;
    private static final long MILLISECOND = 1_000_000;
    private static final long START_WALL_NANOS = 1_800_000_000_000_000_000L;

    private record Target(int accountId, long requestId, int instrumentId) {}

    private record MassCancel(int accountId, long requestId, int instrumentId, long acceptanceTimestamp) {}

    private record OperatorChange(long wallNanos, int accountId, int cancelPostings, int operatorSite, int sequence) {}

    /** The parameters of a run that reaches rules version 5. Other runs draw no random numbers for them. */
    private record Version5Parameters(int massCancelPercent, boolean hasClockIds, int clockStepIndex) {}

    final Set<EventType> eventTypes = EnumSet.noneOf(EventType.class);
    final Site[] sites = new Site[SITE_COUNT];

    private final ReleasedEntryEncoder entry;
    private final List<Target> targets = new ArrayList<>(List.of(new Target(0, 1, 0)));
    private final Random random;
    private final int initialRulesVersion;
    private final int version4Step;
    private final int version5Step;
    private final @Nullable Version5Parameters version5;
    private final int version6Step;
    private final @Nullable ReleasedRules6Commands version6;
    private final List<MassCancel> massCancels = new ArrayList<>();
    private final List<OperatorChange> operatorChanges = new ArrayList<>();
    private final int instrumentCount;
    private final int priceCount;
    private final int maxRequestsPerEntry;
    private final int postPercent;
    private final int minimumPercent;
    private final int damagedPercent;
    private final int requestCapacity;
    private final int maxQuantity;
    private final int maxClockOffsetMillis;
    private final int retirementStep;
    private final long[] policy;
    private int step;
    private long nowNanos;
    private long clockStepNanos;
    private @Nullable MassCancel unshippedMassCancel;
    private int repeatStep;
    private long lastRequestId = 1;
    private long digest;
    private int closeCount;

    /** One engine, and its copies of the three origin logs. */
    final class Site implements EngineListener {
        ShardEngine engine;

        private final List<List<byte[]>> events = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        private final List<List<Long>> hashes = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        private final long clockOffsetNanos = random.nextInt(maxClockOffsetMillis + 1) * MILLISECOND;
        private final int incarnation;
        private int healStep;
        private int operatorChangeCount;

        Site(int site, int incarnation) {
            this.incarnation = incarnation;
            engine = new ShardEngine(
                    new EngineSettings(site, SITE_COUNT, 8, requestCapacity, 1000 * MILLISECOND, 2000), this);
            hashes.forEach(log -> log.add(engine.getRunningHash(0)));
            if (incarnation > 0) {
                entry.addCommand(JOIN_SITE, site, incarnation);
            }
            entry.addCommand(POLICY, policy);
            applyEntry(this);
        }

        @Override
        public void onEvent(int origin, long index, long runningHash, Event event) {
            byte[] bytes = new byte[event.getLength()];
            event.getBuffer().getBytes(event.getOffset(), bytes);
            events.get(origin).add(bytes);
            hashes.get(origin).add(runningHash);
            eventTypes.add(event.getType());
            digest = KeyHash.combine(digest, runningHash + step);
            if (version6 != null && event.getType() == EventType.FILL) {
                version6.recordFill(event, origin, index);
            }
        }

        @Override
        public void onAllowanceMessage(int site, int shardId, DirectBuffer command) {
            Objects.requireNonNull(version6).queueAllowanceMessage(site, command);
        }
    }

    /** With a {@code maxRulesVersion} from 4, every fourth seed starts under an older version. */
    ReleasedRulesRun(long seed, int maxRulesVersion) {
        entry = new ReleasedEntryEncoder(maxRulesVersion);
        int upgradeStep = seed % 4 == 0 ? STEP_COUNT / 3 : 0;
        version4Step = switch (maxRulesVersion) {
            case 3 -> Integer.MAX_VALUE;
            case 4 -> upgradeStep;
            case 5 -> seed % 8 == 0 ? STEP_COUNT / 6 : 0;
            default -> 0;
        };
        version5Step = maxRulesVersion < 5 ? Integer.MAX_VALUE : maxRulesVersion == 5 ? upgradeStep : 0;
        version6Step = maxRulesVersion < 6 ? Integer.MAX_VALUE : upgradeStep;
        random = new Random(KeyHash.combine(seed, 1));
        initialRulesVersion = pickValue(1, 2, 3, 3, 3, 3);
        instrumentCount = pickValue(1, 2, 30);
        priceCount = pickValue(1, 3, 60);
        maxRequestsPerEntry = pickValue(1, 1, 3, 20);
        postPercent = pickValue(3, 20, 45);
        minimumPercent = pickValue(0, 0, 5, 40);
        damagedPercent = pickValue(0, 0, 20);
        requestCapacity = pickValue(64, 4096, 1 << 16);
        maxQuantity = pickValue(60, 3000);
        maxClockOffsetMillis = pickValue(0, 600);
        retirementStep = random.nextInt(2 * STEP_COUNT);
        policy = new long[] {0, pickValue(0, 1, 2, 3, 3, 3), 0, pickValue(0, 33, 70, 99), pickValue(10, 150, 1000)};
        version5 = maxRulesVersion < 5
                ? null
                : new Version5Parameters(
                        maxRulesVersion == 5 ? pickValue(0, 2, 10, 40) : pickValue(0, 0, 2, 20),
                        hasChance(50),
                        random.nextInt(3 * STEP_COUNT));
        version6 = maxRulesVersion < 6
                ? null
                : new ReleasedRules6Commands(entry, seed, ACCOUNT_COUNT, instrumentCount, maxQuantity);
        Arrays.setAll(sites, site -> new Site(site, 0));
    }

    /**
     * Prints the digests of seeds 1 to {@code arguments[0]} up to rules version {@code arguments[1]}, for the engine on
     * the class path.
     */
    public static void main(String[] arguments) {
        LongStream.rangeClosed(1, Long.parseLong(arguments[0]))
                .forEach(seed -> System.out.println(
                        new ReleasedRulesRun(seed, Integer.parseInt(arguments[1])).runUntil(STEP_COUNT)));
    }

    /** Returns a digest of every event that any site has applied, and of the entry in which it did. */
    String runUntil(int endStep) {
        for (; step < endStep; step++) {
            nowNanos += pickValue(0, 0, 1, 5, 20) * MILLISECOND;
            int lostSite = retirementStep % SITE_COUNT;
            int site = random.nextInt(SITE_COUNT);
            if (step == retirementStep) {
                entry.addCommand(RETIRE_SITE, lostSite, 0);
                site = (lostSite + 1) % SITE_COUNT;
            } else if (step == retirementStep + 300) {
                sites[lostSite] = new Site(lostSite, 1);
                entry.addCommand(JOIN_SITE, lostSite, 1);
                site = (lostSite + 2) % SITE_COUNT;
            }
            addImports(site);
            for (int count = random.nextInt(maxRequestsPerEntry + 1); count > 0; count--) {
                addRequest();
            }
            addControlCommand(site);
            if (version5 != null && step >= version5Step) {
                addVersion5Commands(sites[site], version5);
            }
            if (version6 != null && step >= version6Step + (version6Step == 0 ? 0 : 20 * SITE_COUNT)) {
                Target target = pickTarget();
                version6.addOperatorCancel(target.accountId(), target.instrumentId(), target.requestId());
                version6.addControlCommands(site, sites[site].incarnation, step >= sites[site].healStep);
                clockStepNanos += version6.pickClockStepNanos();
            }
            applyEntry(sites[site]);
        }
        return "%016x".formatted(digest);
    }

    private void applyEntry(Site site) {
        boolean stamped = !hasChance(2);
        long verified = hasChance(1) ? 0 : 1;
        long wallNanos = getWallNanos(site);
        if (version5 == null) {
            entry.applyTo(
                    site.engine,
                    isVersion4() ? 4 : initialRulesVersion,
                    stamped ? wallNanos : HybridTimestamp.UNSTAMPED,
                    nowNanos,
                    verified);
            return;
        }
        int localSite = site.engine.getSettings().site();
        long uncertaintyNanos = pickValue(0, 1, 200) * MILLISECOND;
        boolean hasReferenceTime = stamped || hasChance(50);
        long[] headerFields = {
            stamped ? wallNanos : HybridTimestamp.UNSTAMPED,
            nowNanos,
            verified,
            hasReferenceTime ? wallNanos - uncertaintyNanos : HybridTimestamp.UNSTAMPED,
            hasReferenceTime ? wallNanos + uncertaintyNanos : HybridTimestamp.UNSTAMPED,
            hasChance(1) ? 1 : 0,
            pickSilenceMillis(localSite, (localSite + 1) % SITE_COUNT),
            pickSilenceMillis(localSite, (localSite + 2) % SITE_COUNT),
            version6 != null && hasChance(20) ? 1 : 0
        };
        entry.applyTo(
                site.engine,
                getRulesVersion(localSite),
                version6 == null ? Arrays.copyOf(headerFields, headerFields.length - 1) : headerFields);
    }

    private int getRulesVersion(int site) {
        if (step >= version6Step + (version6Step == 0 ? 0 : 20L * site)) {
            return 6;
        }
        return step >= version5Step + (version5Step == 0 ? 0 : 20 * site) ? 5 : isVersion4() ? 4 : initialRulesVersion;
    }

    private long getWallNanos(Site site) {
        return START_WALL_NANOS + nowNanos + site.clockOffsetNanos + clockStepNanos;
    }

    private int pickSilenceMillis(int site, int peer) {
        boolean partitioned =
                step > 0 && sites[peer] != null && step < Math.max(sites[site].healStep, sites[peer].healStep);
        return partitioned ? pickValue(90, 150, 2000) : pickValue(0, 10, 40);
    }

    private void addImports(int site) {
        for (int count = random.nextInt(4); count > 0; count--) {
            int sourceSite = pickPeer(site);
            Site source = sites[sourceSite];
            int origin = hasChance(70) ? sourceSite : random.nextInt(SITE_COUNT);
            int startIndex = (int) Math.max(0, sites[site].engine.getLastIndex(origin) - pickValue(0, 0, 2));
            int endIndex = Math.min(startIndex + 2000, source.events.get(origin).size() - pickValue(0, 0, 3));
            if (startIndex < endIndex && step >= Math.max(source.healStep, sites[site].healStep)) {
                ByteArrayOutputStream bytes = new ByteArrayOutputStream();
                source.events.get(origin).subList(startIndex, endIndex).forEach(bytes::writeBytes);
                List<Long> hashes = source.hashes.get(origin);
                entry.addImport(
                        bytes.toByteArray(),
                        origin,
                        sourceSite,
                        source.incarnation,
                        startIndex + 1L,
                        hashes.get(startIndex),
                        hashes.get(endIndex));
            }
        }
    }

    private void addRequest() {
        int kind = random.nextInt(100);
        Target target = pickTarget();
        long requestId = ++lastRequestId;
        if (kind < 65) {
            // A reused id reaches a second site before the first one's event does.
            Target name = hasChance(8)
                    ? targets.getLast()
                    : new Target(random.nextInt(ACCOUNT_COUNT), requestId, random.nextInt(instrumentCount));
            addPostOrOrder(name, kind < postPercent);
        } else if (kind < 90) {
            long price = hasChance(30) ? 0 : pickPrice();
            long quantity = hasChance(60) ? 0 : 1 + random.nextInt(maxQuantity);
            entry.addCommand(
                    AMEND, target.accountId(), requestId, target.instrumentId(), target.requestId(), price, quantity);
        } else if (kind < 99 || random.nextInt(4 * maxRequestsPerEntry) > 0) {
            entry.addCommand(
                    hasChance(90) ? CANCEL : EARLY_CANCEL,
                    target.accountId(),
                    requestId,
                    target.instrumentId(),
                    target.requestId());
        } else if (isVersion4()) {
            addVersion4MassCancel(target, requestId);
        } else {
            entry.addCommand(
                    MASS_CANCEL,
                    target.accountId(),
                    hasChance(80) ? requestId : Long.MAX_VALUE,
                    pickValue(-1, target.instrumentId()));
        }
        if (version6 != null && kind < 90) {
            version6.setRequestOptions(getWallNanos(sites[0]));
        }
        if (hasChance(damagedPercent)) {
            entry.damageLastCommand(random);
        }
    }

    private void addPostOrOrder(Target name, boolean isPost) {
        int side = random.nextInt(2);
        int quantity = 1 + random.nextInt(isPost || hasChance(5) ? maxQuantity : 60);
        int minQuantity = hasChance(minimumPercent) ? 1 + random.nextInt(quantity) : 0;
        int timeInForce = pickValue(0, 0, 1, 2, 2);
        if (version5 != null) {
            addVersion5PostOrOrder(name, isPost, side, timeInForce, quantity, minQuantity);
        } else if (isPost) {
            entry.addCommand(
                    POST,
                    name.accountId(),
                    name.requestId(),
                    name.instrumentId(),
                    side,
                    pickPrice(),
                    quantity,
                    minQuantity,
                    pickValue(0, 0, 0, 100));
        } else {
            long[] fields = {
                name.accountId(),
                name.requestId(),
                name.instrumentId(),
                side,
                timeInForce,
                pickPrice(),
                quantity,
                minQuantity,
                pickValue(0, 50, 250),
                isVersion4() ? pickValue(0, 5, 500, 10_000) : 0
            };
            entry.addCommand(
                    isVersion4() ? Command.VERSION_4_ORDER : ORDER,
                    isVersion4() ? fields : Arrays.copyOf(fields, fields.length - 1));
        }
        if (isPost || hasChance(30)) {
            targets.add(name);
        }
    }

    private void addControlCommand(int site) {
        int peer = pickPeer(site);
        boolean reachable = step >= Math.max(sites[peer].healStep, sites[site].healStep);
        switch (random.nextInt(40)) {
            case 0, 1, 2, 3, 4, 5, 6, 7 ->
                entry.addCommand(SITE_CONTACT, peer, reachable ? 1 : 0, pickValue(0, 20, 70) * MILLISECOND, 0);
            case 8, 9, 10, 11 -> {
                if (!reachable || hasChance(5)) {
                    entry.addCommand(FENCE_VOTE, peer);
                }
            }
            case 12 -> sites[site].healStep = step + pickValue(0, 0, 0, 10, 150);
            case 13 -> entry.addCommand(HALT, 0, pickValue(-1, 0), hasChance(10) ? 1 : 0);
            case 14 -> entry.addCommand(DISABLE_ACCOUNT, 0, 1, hasChance(15) ? 1 : 0);
            case 15 -> entry.addCommand(DISCONNECT_TIMEOUT, random.nextInt(ACCOUNT_COUNT), pickValue(0, 500));
            case 16, 17 -> entry.addCommand(CONFIRMATION, sites[peer].engine.getLastIndex(site));
            default -> {
                if (isVersion4()) {
                    addVersion4ControlCommand();
                }
            }
        }
    }

    private void addVersion4ControlCommand() {
        switch (random.nextInt(60)) {
            case 0, 1 -> {
                closeCount += hasChance(10) ? 1 : 0;
                entry.addCommand(Command.CLOSE, closeCount, closeCount / 2);
            }
            case 2 -> entry.addCommand(Command.ADVANCE_FRONTIER);
            case 3 ->
                entry.addCommand(
                        Command.INSTRUMENT,
                        0,
                        random.nextInt(instrumentCount),
                        pickValue(1, 1, 1, 2),
                        hasChance(2) ? 1 : 0);
            case 4, 5 -> addVersion4MassCancel(pickTarget(), hasChance(50) ? ++lastRequestId : 1_000_000 + step / 300);
            default -> {}
        }
    }

    private void addVersion4MassCancel(Target target, long requestId) {
        entry.addCommand(
                Command.VERSION_4_MASS_CANCEL,
                target.accountId(),
                hasChance(80) ? requestId : Long.MAX_VALUE,
                pickValue(-1, target.instrumentId()),
                hasChance(30) ? target.requestId() + random.nextInt(3) : 0,
                random.nextInt(2),
                random.nextInt(2),
                pickValue(0, 0, 50, 3000));
    }

    private void addVersion5PostOrOrder(
            Target name, boolean isPost, int side, int timeInForce, int quantity, int minQuantity) {
        if (!isPost) {
            entry.addCommand(
                    Command.VERSION_5_ORDER,
                    name.accountId(),
                    name.requestId(),
                    name.instrumentId(),
                    side,
                    timeInForce,
                    pickPrice(),
                    quantity,
                    minQuantity,
                    pickValue(0, 50, 250),
                    pickValue(0, 5, 500, 10_000),
                    hasChance(15) ? getWallNanos(sites[0]) - pickValue(1, 100, 3000) * MILLISECOND : 0);
            return;
        }
        long[] fields = {
            name.accountId(),
            name.requestId(),
            name.instrumentId(),
            side,
            pickPrice(),
            quantity,
            minQuantity,
            pickValue(0, 0, 0, 100),
            hasChance(5) ? pickTarget().requestId() : 0
        };
        entry.addCommand(Command.VERSION_5_POST, fields);
        if (hasChance(8)) {
            // A replacement with equal terms inherits the time priority.
            entry.addCommand(CANCEL, name.accountId(), ++lastRequestId, name.instrumentId(), name.requestId());
            fields[1] = ++lastRequestId;
            fields[fields.length - 1] = name.requestId();
            entry.addCommand(Command.VERSION_5_POST, fields);
        }
    }

    private void addVersion5Commands(Site site, Version5Parameters parameters) {
        if (step == parameters.clockStepIndex()) {
            clockStepNanos = pickValue(-20_000, -3000, -3000, 40_000) * MILLISECOND;
        }
        if (hasChance(1)) {
            nowNanos += pickValue(0, 300, 1500) * MILLISECOND;
        }
        if (unshippedMassCancel != null) {
            repeatUnshippedMassCancel(site, unshippedMassCancel);
        }
        if (parameters.hasClockIds()) {
            lastRequestId = Math.max(lastRequestId, getWallNanos(site) / 1000);
        }
        if (hasChance(parameters.massCancelPercent())) {
            addVersion5MassCancel(site);
        }
        if (hasChance(parameters.massCancelPercent())) {
            addEarlyMassCancel(site);
        }
        if (random.nextInt(250) == 0) {
            operatorChanges.add(new OperatorChange(
                    getWallNanos(site) + pickValue(0, 0, 0, -2000, 5000) * MILLISECOND,
                    pickValue(Integer.MAX_VALUE, random.nextInt(ACCOUNT_COUNT)),
                    pickValue(0, 1, 1),
                    site.engine.getSettings().site(),
                    operatorChanges.size() + 1));
        }
        if (site.operatorChangeCount < operatorChanges.size() && step >= site.healStep && hasChance(30)) {
            OperatorChange change = operatorChanges.get(site.operatorChangeCount++);
            entry.addCommand(
                    Command.OPERATOR_WATERMARK,
                    1,
                    change.wallNanos(),
                    change.accountId(),
                    change.cancelPostings(),
                    change.operatorSite(),
                    change.sequence());
        }
    }

    /** Adds a first copy, or a resend with or without the age of the first copy. */
    private void addVersion5MassCancel(Site site) {
        boolean isResend = !massCancels.isEmpty() && hasChance(35);
        if (!isResend) {
            Target target = pickTarget();
            massCancels.add(new MassCancel(
                    hasChance(50) ? 0 : target.accountId(),
                    ++lastRequestId,
                    pickValue(-1, -1, target.instrumentId()),
                    getWallNanos(site)));
            if (unshippedMassCancel == null && hasChance(10)) {
                unshippedMassCancel = massCancels.getLast();
                site.healStep = step + 60;
                repeatStep = step + 40;
            }
        }
        MassCancel massCancel = isResend ? pickMassCancel() : massCancels.getLast();
        long ageMillis = (getWallNanos(site) - massCancel.acceptanceTimestamp()) / MILLISECOND;
        entry.addCommand(
                Command.VERSION_4_MASS_CANCEL,
                massCancel.accountId(),
                massCancel.requestId(),
                massCancel.instrumentId(),
                0,
                0,
                isResend ? random.nextInt(2) : 0,
                isResend ? pickValue(0, 1, 1) * ageMillis : pickValue(-2, -2, 0));
        if (version6 != null) {
            version6.setMassCancelSender(massCancel.requestId());
        }
    }

    /**
     * Repeats a partitioned site's mass cancel without its age, which holds the account's later postings until the
     * heal.
     */
    private void repeatUnshippedMassCancel(Site site, MassCancel massCancel) {
        nowNanos += 60 * MILLISECOND;
        if (step >= repeatStep && step >= site.healStep) {
            entry.addCommand(
                    Command.VERSION_4_MASS_CANCEL,
                    massCancel.accountId(),
                    massCancel.requestId(),
                    massCancel.instrumentId(),
                    0,
                    0,
                    1,
                    0);
            unshippedMassCancel = null;
        }
    }

    private void addEarlyMassCancel(Site site) {
        if (massCancels.isEmpty()) {
            return;
        }
        MassCancel massCancel = pickMassCancel();
        boolean unsolicited = hasChance(10);
        entry.addCommand(
                Command.EARLY_MASS_CANCEL,
                massCancel.accountId(),
                unsolicited ? Long.MAX_VALUE : massCancel.requestId(),
                unsolicited ? -1 : massCancel.instrumentId(),
                unsolicited ? getWallNanos(site) - 200 * MILLISECOND : massCancel.acceptanceTimestamp(),
                hasChance(30) ? 1 : 0);
        if (version6 != null && !unsolicited) {
            version6.setEarlyMassCancelSender(massCancel.requestId());
        }
    }

    private MassCancel pickMassCancel() {
        return massCancels.get(
                massCancels.size() - 1 - random.nextInt(Math.min(massCancels.size(), pickValue(1, 3, 100))));
    }

    private boolean isVersion4() {
        return step >= version4Step;
    }

    private Target pickTarget() {
        return targets.get(targets.size() - 1 - random.nextInt(Math.min(targets.size(), pickValue(10, 10, 1000))));
    }

    private long pickPrice() {
        return (100L + random.nextInt(priceCount)) * (version6 == null ? 1 : Prices.SCALE);
    }

    private int pickPeer(int site) {
        return (site + 1 + random.nextInt(2)) % SITE_COUNT;
    }

    private int pickValue(int... values) {
        return values[random.nextInt(values.length)];
    }

    private boolean hasChance(int percent) {
        return random.nextInt(100) < percent;
    }
}
