package dev.mulberry.node.runtime;

import dev.mulberry.clock.ClockGuard;
import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.QuoteProtectionSetting;
import dev.mulberry.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * Passes the value that protected dealers trade from the shards that this node leads to its control loop, and the
 * site's triggers both ways. Thread-safe.
 */
public final class ProtectedDealers {
    /** The control loop is woken as soon as this fraction of a dealer's limit is uncollected. */
    private static final int URGENT_DIVISOR = 16;

    /** Two clocks that may stamp differ by at most this. An import that is older by a further interval is a backlog. */
    private static final long MAX_CLOCK_DIFFERENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The shared state of one account. It stays when the protection is removed. */
    public static final class Dealer {
        private static final AtomicLongFieldUpdater<Dealer> UNCOLLECTED_VALUE =
                AtomicLongFieldUpdater.newUpdater(Dealer.class, "uncollectedValue");

        private final int accountId;
        private final AtomicInteger triggerCount = new AtomicInteger();
        private volatile QuoteProtectionSetting setting = QuoteProtectionSetting.NONE;

        // A fill reads only these fields, which saves the cache misses of the setting and of an AtomicLong.
        private volatile long maxValue;
        private volatile long maxFillAgeNanos;
        private volatile long uncollectedValue;

        private Dealer(int accountId) {
            this.accountId = accountId;
        }

        public int getAccountId() {
            return accountId;
        }

        public QuoteProtectionSetting getSetting() {
            return setting;
        }

        /** Returns the number of the site's last trigger that this node knows. */
        public int getTriggerCount() {
            return triggerCount.get();
        }

        public long collectValue() {
            return uncollectedValue == 0 ? 0 : UNCOLLECTED_VALUE.getAndSet(this, 0);
        }

        private void applySetting(QuoteProtectionSetting newSetting) {
            setting = newSetting;
            maxFillAgeNanos = TimeUnit.MILLISECONDS.toNanos(newSetting.intervalMillis()) + MAX_CLOCK_DIFFERENCE_NANOS;
            maxValue = newSetting.maxValue();
        }
    }

    private final AtomicInteger triggerVersion = new AtomicInteger();
    private volatile @Nullable Dealer[] dealersByAccountId = {};
    private volatile List<Dealer> dealers = List.of();
    private volatile Runnable controlWaker = () -> {};
    private volatile boolean urgent;

    public void setControlWaker(Runnable waker) {
        controlWaker = waker;
    }

    /** Called on the control loop. */
    public void applySettings(SortedMap<Integer, QuoteProtectionSetting> settingsByAccountId) {
        @Nullable
        Dealer[] newDealersById = new Dealer[settingsByAccountId.isEmpty() ? 0 : settingsByAccountId.lastKey() + 1];
        List<Dealer> newDealers = new ArrayList<>();
        settingsByAccountId.forEach((accountId, setting) -> {
            Dealer existing = findDealer(accountId);
            Dealer dealer = existing != null ? existing : new Dealer(accountId);
            dealer.applySetting(setting);
            newDealersById[accountId] = dealer;
            newDealers.add(dealer);
        });
        dealersByAccountId = newDealersById;
        dealers = List.copyOf(newDealers);
        triggerVersion.incrementAndGet();
    }

    public List<Dealer> getDealers() {
        return dealers;
    }

    public @Nullable Dealer findDealer(int accountId) {
        @Nullable Dealer[] current = dealersByAccountId;
        return accountId >= 0 && accountId < current.length ? current[accountId] : null;
    }

    /** Returns a number that changes with the list of dealers and with any trigger count. */
    public int getTriggerVersion() {
        return triggerVersion.get();
    }

    /** Returns whether a trigger or a large value has been recorded since the last call. */
    public boolean takeUrgency() {
        boolean wasUrgent = urgent;
        if (wasUrgent) {
            urgent = false;
        }
        return wasUrgent;
    }

    /** Adopts a trigger. Its value was traded before it, so the uncollected value does not count towards the next. */
    public void raiseTriggerCount(Dealer dealer, int triggerCount) {
        if (dealer.triggerCount.get() < triggerCount
                && dealer.triggerCount.getAndAccumulate(triggerCount, Math::max) < triggerCount) {
            dealer.uncollectedValue = 0;
            triggerVersion.incrementAndGet();
            wakeControlLoop();
        }
    }

    /** Takes an event of any site that {@code engine}, a leader's, has just applied. */
    public void recordEvent(Event event, ShardEngine engine, ClockGuard clockGuard) {
        if (event.getType() == EventType.FILL) {
            Dealer dealer = findDealer(event.getPostingAccountId());
            if (dealer != null && isRecent(dealer, event, engine, clockGuard)) {
                recordFill(dealer, event, engine);
            }
        } else if (event.getType() == EventType.ACCOUNT_WITHDRAWN) {
            Dealer dealer = findDealer(event.getAccountId());
            if (dealer != null) {
                raiseTriggerCount(
                        dealer, engine.getControls().getQuoteProtections().getTriggerCount(dealer.accountId));
            }
        }
    }

    /**
     * A leader whose clock fails its check imports in unstamped entries. If it has no reference time either, it cannot
     * tell a backlog from a burst, and leaves the count to the sites that can fill.
     */
    private static boolean isRecent(Dealer dealer, Event fill, ShardEngine engine, ClockGuard clockGuard) {
        long nowNanos = engine.getEntryWallNanos() == HybridTimestamp.UNSTAMPED
                ? clockGuard.readReferenceNanos()
                : engine.getEntryWallNanos();
        return nowNanos != HybridTimestamp.UNSTAMPED && fill.getWallNanos() + dealer.maxFillAgeNanos >= nowNanos;
    }

    private void recordFill(Dealer dealer, Event fill, ShardEngine engine) {
        long maxValue = dealer.maxValue;
        if (maxValue == 0) {
            return;
        }
        long value = Math.min(
                engine.getControls()
                        .computeValue(
                                fill.getInstrumentId(), fill.get(EventField.PRICE), fill.get(EventField.QUANTITY)),
                maxValue);
        long uncollected = Dealer.UNCOLLECTED_VALUE.accumulateAndGet(
                dealer, value, (sum, added) -> Math.min(sum + added, Values.MAX_LIMIT));
        if (uncollected >= maxValue / URGENT_DIVISOR) {
            wakeControlLoop();
        }
    }

    private void wakeControlLoop() {
        if (!urgent) {
            urgent = true;
            controlWaker.run();
        }
    }
}
