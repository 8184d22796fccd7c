package dev.mulberry.node.control;

import dev.mulberry.node.control.codec.ReferenceDataChangedEncoder;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Hands each version of reference data to the node's other loops, and reports when the shards that it leads enforce it.
 */
final class ReferencePublisher {
    /** The version of a shard that this node does not lead, and therefore does not wait for. */
    static final long NOT_LEADER = Long.MAX_VALUE;

    /** Bounds the wait for a head, which a control group without a leader does not announce. */
    private static final long MAX_PUBLICATION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Waiter(long changeId, long expiryNanos, CompletableFuture<Long> version) {}

    private final NodeContext node;
    private final LoopContext loop;
    private final ControlSender sender;
    private final ReferenceState state;
    private final AtomicLongArray shardVersions;
    private final List<Waiter> waiters = new ArrayList<>();
    private long publicationDeadlineNanos = Loop.NO_DEADLINE;

    ReferencePublisher(NodeContext node, LoopContext loop, ReferenceState state) {
        this.node = node;
        this.loop = loop;
        this.sender = new ControlSender(loop);
        this.state = state;
        this.shardVersions = new AtomicLongArray(LongStream.generate(() -> NOT_LEADER)
                .limit(node.getTopology().getShardCount())
                .toArray());
    }

    /** Records the version that a shard's engine has applied. Called on that shard's loop. */
    void setShardVersion(int shardId, long version) {
        if (shardVersions.get(shardId) != version) {
            shardVersions.set(shardId, version);
            loop.wake();
        }
    }

    /** Returns the shards that this node leads, and whose engines have applied {@code version}. */
    int[] listEnforcingShards(long version) {
        return IntStream.range(0, shardVersions.length())
                .filter(shardId -> {
                    long shardVersion = shardVersions.get(shardId);
                    return shardVersion != NOT_LEADER && shardVersion >= version;
                })
                .toArray();
    }

    /** Returns a future for a version that includes {@code changeId} and is in force throughout this node. */
    CompletableFuture<Long> awaitChange(long changeId, Duration timeout) {
        Waiter waiter = new Waiter(
                changeId, loop.getTimeSource().getMonotonicNanos() + timeout.toNanos(), new CompletableFuture<>());
        waiters.add(waiter);
        return waiter.version();
    }

    /**
     * Publishes nothing until {@code synchronizedWithSite}: an old disk could otherwise revive a rotated secret. It
     * also waits for {@code atAnnouncedHead}, so that the shards do not act on a halt or a disable whose end arrived in
     * the same batch.
     */
    long poll(long nowNanos, boolean synchronizedWithSite, boolean atAnnouncedHead) {
        long version = state.getData().getVersion();
        ReferenceData published = node.getReferenceData();
        boolean mayPublish = synchronizedWithSite && (atAnnouncedHead || nowNanos >= publicationDeadlineNanos);
        ReferenceData latest = mayPublish ? state.getData() : published;
        publicationDeadlineNanos = synchronizedWithSite && latest.getVersion() != version
                ? Math.min(publicationDeadlineNanos, nowNanos + MAX_PUBLICATION_DELAY_NANOS)
                : Loop.NO_DEADLINE;
        SecretHash operatorHash = node.getOperatorSecretHash();
        if (latest.getVersion() != published.getVersion()
                || !operatorHash.equals(published.getInitialOperator().secretHash())) {
            node.setReferenceData(
                    latest.withAccounts(List.of(latest.getInitialOperator().withSecretHash(operatorHash))));
            ReferenceDataChangedEncoder notice = sender.beginMessage(new ReferenceDataChangedEncoder());
            sender.sendMessage(Address.ofShard(node.getNodeId(), Address.ALL), notice);
            sender.sendMessage(Address.ofGateway(node.getNodeId(), Address.ALL), notice);
            loop.wake();
        }
        for (Waiter waiter : waiters) {
            if (synchronizedWithSite
                    && latest.getVersion() == version
                    && state.getLog().containsChange(waiter.changeId())
                    && haveShardsApplied(version)) {
                waiter.version().complete(version);
            } else if (nowNanos >= waiter.expiryNanos()) {
                waiter.version()
                        .completeExceptionally(new CommandException(
                                Reason.NOT_CAUGHT_UP, "change " + waiter.changeId() + " is not applied yet"));
            }
        }
        waiters.removeIf(waiter -> waiter.version().isDone());
        return Math.min(
                publicationDeadlineNanos,
                waiters.isEmpty() ? Loop.NO_DEADLINE : waiters.getFirst().expiryNanos());
    }

    private boolean haveShardsApplied(long version) {
        return IntStream.range(0, shardVersions.length()).allMatch(shardId -> shardVersions.get(shardId) >= version);
    }
}
