package dev.mulberry.node.shard;

import dev.mulberry.node.runtime.Loop;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/** The services of one replica and their deadlines. A service without input or a deadline is not touched. */
final class ShardServices {
    private final ShardService[] services;
    private final int[] schemaIds;
    private final long[] deadlinesNanos;

    // Sets of services, with one bit for each index.
    private final int leaderListenerMask;
    private final int unconditionalMask;
    private int requestedMask;

    ShardServices(List<ShardService> serviceList) {
        if (serviceList.size() >= Integer.SIZE) {
            throw new IllegalArgumentException(serviceList.size() + " services exceed " + (Integer.SIZE - 1));
        }
        services = serviceList.toArray(ShardService[]::new);
        schemaIds = serviceList.stream().mapToInt(ShardService::getSchemaId).toArray();
        deadlinesNanos = new long[services.length];
        leaderListenerMask = selectMask(ShardService::listensAsLeader);
        unconditionalMask = selectMask(ShardService::pollsBeforeEachEntry);
    }

    ShardService[] getListeners(boolean leader) {
        return Arrays.stream(services)
                .filter(leader ? ShardService::listensAsLeader : ShardService::listensAsFollower)
                .toArray(ShardService[]::new);
    }

    void forEach(Consumer<ShardService> action) {
        Arrays.asList(services).forEach(action);
    }

    /** Returns false if no service has {@code schemaId}. */
    boolean deliverMessage(int schemaId, int source, DirectBuffer buffer, int offset, int length) {
        for (int index = 0; index < schemaIds.length; index++) {
            if (schemaIds[index] == schemaId) {
                services[index].onMessage(source, buffer, offset, length);
                requestedMask |= 1 << index;
                return true;
            }
        }
        return false;
    }

    void requestPoll() {
        requestedMask = (1 << services.length) - 1;
    }

    /** Returns the next deadline. */
    long pollDueServices(long nowNanos) {
        for (int index = 0; index < deadlinesNanos.length; index++) {
            int bit = 1 << index;
            if (((requestedMask | unconditionalMask) & bit) != 0 || deadlinesNanos[index] <= nowNanos) {
                requestedMask &= ~bit;
                deadlinesNanos[index] = services[index].poll(nowNanos);
            }
        }
        return getDeadlineNanos(nowNanos);
    }

    /** Returns the next deadline of {@link #pollDueServices}. */
    long publishResults(long nowNanos) {
        for (int mask = leaderListenerMask; mask != 0; mask &= mask - 1) {
            int index = Integer.numberOfTrailingZeros(mask);
            deadlinesNanos[index] = Math.min(deadlinesNanos[index], services[index].publishResults(nowNanos));
        }
        return getDeadlineNanos(nowNanos);
    }

    private long getDeadlineNanos(long nowNanos) {
        long earliestNanos = requestedMask == 0 ? Loop.NO_DEADLINE : nowNanos;
        for (long deadlineNanos : deadlinesNanos) {
            earliestNanos = Math.min(earliestNanos, deadlineNanos);
        }
        return earliestNanos;
    }

    private int selectMask(Predicate<ShardService> condition) {
        int mask = 0;
        for (int index = 0; index < services.length; index++) {
            mask |= condition.test(services[index]) ? 1 << index : 0;
        }
        return mask;
    }
}
