package dev.mulberry.node.feed;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.MessageBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A leader's subscriptions, the accounts that each receives live, and which of them are due for a flush. An event or a
 * flush touches only the subscriptions that it concerns.
 */
final class SubscriptionTable {
    private static final int INITIAL_SLOT_COUNT = 4;

    private final List<Subscription> subscriptions = new ArrayList<>();
    private AccountMatrix accounts = new AccountMatrix(INITIAL_SLOT_COUNT);
    private @Nullable Subscription[] subscriptionsBySlot = new Subscription[INITIAL_SLOT_COUNT];

    /** The head of a list through {@link Subscription#nextDue}. */
    private @Nullable Subscription firstDue;

    private boolean hasUrgentSubscription;

    /** Returns a view of the subscriptions, including closed ones that have not been removed yet. */
    List<Subscription> getSubscriptions() {
        return subscriptions;
    }

    void addSubscription(Subscription subscription) {
        int slot = Arrays.asList(subscriptionsBySlot).indexOf(null);
        if (slot < 0) {
            slot = subscriptionsBySlot.length;
            accounts = accounts.copyWithDoubledSlots();
            subscriptionsBySlot = Arrays.copyOf(subscriptionsBySlot, accounts.getSlotCount());
        }
        subscription.slot = slot;
        subscriptionsBySlot[slot] = subscription;
        subscriptions.add(subscription);
    }

    void removeSubscription(Subscription subscription) {
        accounts.clearSlot(subscription.slot);
        subscriptionsBySlot[subscription.slot] = null;
        subscription.slot = Subscription.NO_SLOT;
        subscriptions.remove(subscription);
    }

    /** Starts or stops the live events of {@code accountId}, which may be {@link ReportWriter#ALL_ACCOUNTS}. */
    void setAccount(Subscription subscription, int accountId, boolean included) {
        MessageBounds.checkField("accountId", accountId, ReportWriter.ALL_ACCOUNTS, EngineSettings.MAX_ID);
        accounts.setBit(accountId, subscription.slot, included);
    }

    /**
     * Passes an event to the subscriptions of its account keys, each negative if absent. An event without a first key
     * has no second.
     */
    void routeEvent(int origin, long index, Event event, int firstAccountId, int secondAccountId) {
        if (firstAccountId < 0) {
            return;
        }
        for (int firstSlot = 0; firstSlot < accounts.getSlotCount(); firstSlot += Long.SIZE) {
            long slotMask = accounts.getSlotMask(ReportWriter.ALL_ACCOUNTS, firstSlot)
                    | accounts.getSlotMask(firstAccountId, firstSlot)
                    | (secondAccountId < 0 ? 0 : accounts.getSlotMask(secondAccountId, firstSlot));
            for (; slotMask != 0; slotMask &= slotMask - 1) {
                Objects.requireNonNull(subscriptionsBySlot[firstSlot + Long.numberOfTrailingZeros(slotMask)])
                        .addEvent(origin, index, event);
            }
        }
    }

    /** Queues {@code subscription} for {@link #takeDueSubscription}, unless it is queued or removed. */
    void markDue(Subscription subscription) {
        if (!subscription.isDue && subscription.slot != Subscription.NO_SLOT) {
            subscription.isDue = true;
            subscription.nextDue = firstDue;
            firstDue = subscription;
        }
    }

    /** Like {@link #markDue}, for output that no publication of results may follow. */
    void markUrgent(Subscription subscription) {
        markDue(subscription);
        hasUrgentSubscription = true;
    }

    boolean hasUrgentSubscription() {
        return hasUrgentSubscription;
    }

    @Nullable
    Subscription takeDueSubscription() {
        Subscription subscription = firstDue;
        if (subscription != null) {
            firstDue = subscription.nextDue;
            subscription.nextDue = null;
            subscription.isDue = false;
        } else {
            hasUrgentSubscription = false;
        }
        return subscription;
    }
}
