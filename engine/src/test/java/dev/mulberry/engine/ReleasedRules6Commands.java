package dev.mulberry.engine;

import dev.mulberry.engine.ReleasedEntryEncoder.Command;
import dev.mulberry.engine.allowance.DailyLimit;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.state.KeyHash;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The commands and fields that rules version 6 adds to a {@link ReleasedRulesRun}. Release 0.7.0 computed the expected
 * digests from this class, so any change to the commands invalidates them.
 */
final class ReleasedRules6Commands {
    private static final int SITE_COUNT = 3;
    private static final int FIRM_COUNT = 3;
    private static final int OPERATOR_ID = 9;

    /** With this offset, a day ends 3 s after the start of a run. */
    private static final int MIDNIGHT_OFFSET_SECONDS = -8 * 3600 - 3;

    private final ReleasedEntryEncoder entry;
    private final Random random;
    private final int accountCount;
    private final int instrumentCount;
    private final int maxQuantity;
    private final boolean hasLimits;
    private final boolean hasDealerControls;
    private final boolean hasQuantityRules;
    private final List<Queue<byte[]>> allowanceMessages =
            Stream.<Queue<byte[]>>generate(ArrayDeque::new).limit(SITE_COUNT).toList();
    private final List<byte[]> busts = new ArrayList<>();

    /** The operator's changes, which every incarnation of a site applies in this order. */
    private final List<Runnable> changes = new ArrayList<>();

    private final int[][] appliedChangeCounts = new int[SITE_COUNT][2];
    private final DailyLimit[] limits = new DailyLimit[FIRM_COUNT + 1];
    private int triggerCount;

    ReleasedRules6Commands(
            ReleasedEntryEncoder entry, long seed, int accountCount, int instrumentCount, int maxQuantity) {
        this.entry = entry;
        this.accountCount = accountCount;
        this.instrumentCount = instrumentCount;
        this.maxQuantity = maxQuantity;
        random = new Random(KeyHash.combine(seed, 6));
        hasLimits = random.nextBoolean();
        hasDealerControls = random.nextBoolean();
        hasQuantityRules = random.nextInt(3) == 0;
        Arrays.fill(limits, DailyLimit.NONE);
        if (hasLimits || hasDealerControls) {
            changeFirms();
        }
        for (int firmId = 1; hasLimits && firmId < FIRM_COUNT; firmId++) {
            changeLimit(firmId);
        }
        for (int instrumentId = 0; hasQuantityRules && instrumentId < instrumentCount; instrumentId += 2) {
            changeQuantityRules(instrumentId);
        }
    }

    void recordFill(Event fill, int origin, long index) {
        if (index % 16 != 0) {
            return;
        }
        Event bust = new Event().reset(EventType.FILL_BUSTED).setTime(fill.getTimestamp(), fill.getTimestamp());
        EventType.FILL_BUSTED.getFields().forEach(field -> bust.set(field, fill.get(field)));
        bust.set(EventField.SITE, origin)
                .set(EventField.FILL_POSITION, index)
                .set(EventField.FILL_TIMESTAMP, fill.getTimestamp())
                .set(EventField.SENDER_ID, OPERATOR_ID);
        byte[] bytes = new byte[EventCodec.MAX_EVENT_BYTES];
        busts.add(Arrays.copyOf(bytes, EventCodec.encode(bust, new UnsafeBuffer(bytes), 0)));
    }

    void queueAllowanceMessage(int site, DirectBuffer command) {
        byte[] bytes = new byte[command.capacity()];
        command.getBytes(0, bytes);
        allowanceMessages.get(site).add(bytes);
    }

    /** Sets the options of the posting, amend or order that was added last. All three end with them. */
    void setRequestOptions(long wallNanos) {
        long expiryTimestamp = wallNanos + TimeUnit.MILLISECONDS.toNanos(random.nextInt(-500, 1000));
        entry.setLastFields(Command.VERSION_6_AMEND, random.nextInt(3), hasChance(5) ? expiryTimestamp : 0, 0);
    }

    void setMassCancelSender(long requestId) {
        entry.setLastFields(Command.VERSION_6_MASS_CANCEL, hasChance(80) ? 1 + requestId % 2 : 0, random.nextInt(2));
    }

    void setEarlyMassCancelSender(long requestId) {
        entry.setLastFields(Command.VERSION_6_EARLY_MASS_CANCEL, 1 + requestId % 2);
    }

    void addOperatorCancel(int accountId, int instrumentId, long targetRequestId) {
        if (hasChance(2)) {
            entry.addCommand(Command.OPERATOR_CANCEL, OPERATOR_ID, accountId, instrumentId, targetRequestId);
        }
    }

    void addControlCommands(int site, int incarnation, boolean isConnected) {
        addRandomChange();
        while (isConnected && appliedChangeCounts[site][incarnation] < changes.size()) {
            changes.get(appliedChangeCounts[site][incarnation]++).run();
        }
        while (!allowanceMessages.get(site).isEmpty() && hasChance(80)) {
            byte[] message = allowanceMessages.get(site).remove();
            if (isConnected) {
                entry.addEncodedCommand(message);
            }
        }
        if (hasLimits && hasChance(10)) {
            entry.addCommand(Command.ALLOWANCE_REFRESH, pickFirm());
        }
        if (!busts.isEmpty() && hasChance(2)) {
            entry.addCommandWithData(Command.BUST, busts.get(random.nextInt(busts.size())));
        }
        if (hasDealerControls && random.nextInt(300) == 0) {
            entry.addCommand(
                    Command.PROTECTION_TRIGGER, random.nextInt(accountCount), ++triggerCount, random.nextInt(2));
        }
    }

    long pickClockStepNanos() {
        return hasLimits && random.nextInt(1500) == 0 ? TimeUnit.HOURS.toNanos(random.nextInt(1, 30)) : 0;
    }

    private void addRandomChange() {
        int kind = random.nextInt(400);
        if (kind < 4 && hasLimits) {
            changeLimit(pickFirm());
        } else if (kind == 4 && hasLimits) {
            addChange(Command.TIME_ZONE, 1, hasChance(50) ? MIDNIGHT_OFFSET_SECONDS : 3600L * random.nextInt(-12, 13));
        } else if (kind == 5) {
            addChange(
                    Command.VALUE_RULES,
                    1,
                    random.nextInt(instrumentCount),
                    50L * maxQuantity * random.nextInt(2),
                    random.nextInt(2));
        } else if (kind == 6 && hasDealerControls) {
            changeFirms();
        } else if (kind >= 7 && kind < 10 && hasDealerControls) {
            byte[] exceptionFirmIds = {(byte) random.nextInt(2 << FIRM_COUNT)};
            long[] fields = {1, pickFirm(), random.nextInt(2)};
            changes.add(() -> entry.addCommandWithData(Command.DEALER_RULE, exceptionFirmIds, fields));
        } else if (kind == 10 && hasDealerControls) {
            addChange(
                    Command.QUOTE_PROTECTION,
                    1,
                    random.nextInt(100 * maxQuantity),
                    random.nextInt(accountCount),
                    random.nextInt(100, 3000));
        } else if (kind == 11) {
            addChange(Command.PRE_OPEN, 1, random.nextInt(2));
        } else if (kind == 12) {
            addChange(
                    Command.OPERATOR_WITHDRAWAL,
                    1,
                    -random.nextInt(1, 10),
                    hasChance(50) ? Integer.MAX_VALUE : random.nextInt(accountCount),
                    random.nextInt(2));
        } else if (kind == 13 && hasQuantityRules) {
            changeQuantityRules(random.nextInt(instrumentCount));
        }
    }

    private void changeFirms() {
        ByteBuffer firmIds = ByteBuffer.allocate(accountCount * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        while (firmIds.hasRemaining()) {
            firmIds.putInt(random.nextInt(FIRM_COUNT + 1));
        }
        changes.add(() -> entry.addCommandWithData(Command.ACCOUNT_FIRMS, firmIds.array(), 1, accountCount, 0));
    }

    /** The only shard is the pool of every firm. */
    private void changeLimit(int firmId) {
        DailyLimit limit = limits[firmId].withMaxValue(hasChance(10) ? 0 : 1L << random.nextInt(12, 24));
        limits[firmId] = limit;
        addChange(
                Command.DAILY_LIMIT, 1, firmId, limit.maxValue(), limit.reductionTotal(), limit.active() ? 1 : 0, 0, 1);
    }

    private void changeQuantityRules(int instrumentId) {
        addChange(Command.VERSION_6_INSTRUMENT, 1, instrumentId, 1, 0, random.nextInt(25));
    }

    private void addChange(Command command, long... fields) {
        changes.add(() -> entry.addCommand(command, fields));
    }

    private int pickFirm() {
        return 1 + random.nextInt(FIRM_COUNT);
    }

    private boolean hasChance(int percent) {
        return random.nextInt(100) < percent;
    }
}
