package dev.mulberry.node.risk;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.allowance.Allowances;
import dev.mulberry.engine.command.AllowanceRefreshCommandEncoder;
import dev.mulberry.node.risk.codec.AllowanceMessageDecoder;
import dev.mulberry.node.risk.codec.AllowanceMessageEncoder;
import dev.mulberry.node.risk.codec.MessageHeaderDecoder;
import dev.mulberry.node.risk.codec.MessageHeaderEncoder;
import dev.mulberry.node.risk.codec.UsageAnswerEncoder;
import dev.mulberry.node.risk.codec.UsageQueryDecoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * On a shard's leader, sends the engine's allowance messages and proposes those that arrive. It holds no state of its
 * own, so a new leader continues from the engine's. It also has the engine fetch each firm's first allowance of a day
 * before an order needs it.
 */
public final class AllowanceService implements ShardService {
    private static final long SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SCAN_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int FIRMS_PER_STEP = 1024;
    private static final int REFRESHES_PER_STEP = 32;

    /**
     * About 1 MiB. A further message is dropped, and later repeated. The shard's other backlog does not count, because
     * an order may await the message.
     */
    private static final int MAX_UNAPPLIED_COMMAND_COUNT = 8192;

    private final Shard shard;
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final AllowanceMessageEncoder messageEncoder = new AllowanceMessageEncoder();
    private final AllowanceMessageDecoder messageDecoder = new AllowanceMessageDecoder();
    private final UnsafeBuffer command = new UnsafeBuffer();

    /** The value of {@link Shard#getProposedBytes} after each command that may be unapplied. */
    private final LongArrayQueue proposedBytesByCommand = new LongArrayQueue();

    private @Nullable FillRecount recount;
    private int nextFirmId;
    private long nextScanNanos;

    public AllowanceService(Shard shard) {
        this.shard = shard;
    }

    @Override
    public int getSchemaId() {
        return MessageHeaderDecoder.SCHEMA_ID;
    }

    @Override
    public boolean listensAsFollower() {
        return false;
    }

    @Override
    public boolean listensAsLeader() {
        return false;
    }

    @Override
    public boolean pollsBeforeEachEntry() {
        return false;
    }

    /**
     * These messages are rare, so each goes to all nodes of {@code site} instead of to a leader that would have to be
     * tracked.
     */
    @Override
    public void onAllowanceMessage(int site, int shardId, DirectBuffer allowanceCommand) {
        messageEncoder
                .wrapAndApplyHeader(buffer, 0, headerEncoder)
                .putCommand(allowanceCommand, 0, allowanceCommand.capacity());
        shard.getNodeContext().getCounters().getCounter("allowance_messages").increment();
        for (int nodeId : shard.getNodeContext().getTopology().getNodeIds(site)) {
            shard.send(Address.ofShard(nodeId, shardId), buffer, 0, messageEncoder.limit());
        }
    }

    @Override
    public void onMessage(int source, DirectBuffer message, int offset, int length) {
        int templateId = MessageHeaders.getTemplateId(message, offset);
        if (templateId == UsageQueryDecoder.TEMPLATE_ID) {
            answerQuery(source, new UsageQueryDecoder().wrapAndApplyHeader(message, offset, headerDecoder));
        } else if (templateId == AllowanceMessageDecoder.TEMPLATE_ID && canPropose()) {
            messageDecoder.wrapAndApplyHeader(message, offset, headerDecoder).wrapCommand(command);
            // An order may await it.
            shard.proposeRequest(command, 0, command.capacity());
            proposedBytesByCommand.addLong(shard.getProposedBytes());
        }
    }

    @Override
    public void onLeadershipLost() {
        proposedBytesByCommand.clear();
        if (recount != null) {
            recount.cancel();
        }
    }

    @Override
    public long poll(long nowNanos) {
        if (nowNanos < nextScanNanos
                || !shard.isLeader()
                || !shard.getEngine().getControls().getAllowances().hasLimits()) {
            // A leader is polled often enough without a deadline.
            return Loop.NO_DEADLINE;
        }
        long wallNanos = shard.getNodeContext().getClockGuard().readCheckedWallNanos();
        if (wallNanos != HybridTimestamp.UNSTAMPED && canPropose()) {
            refreshFirms(wallNanos);
        }
        nextScanNanos = Loop.computeNextTick(nowNanos, nextFirmId == 0 ? SCAN_INTERVAL_NANOS : SCAN_STEP_NANOS);
        return Loop.NO_DEADLINE;
    }

    private boolean canPropose() {
        long appliedBytes = shard.getProposedBytes() - shard.getUnappliedBytes();
        while (!proposedBytesByCommand.isEmpty() && proposedBytesByCommand.peekLong() <= appliedBytes) {
            proposedBytesByCommand.pollLong();
        }
        return shard.isLeader() && shard.canStamp() && proposedBytesByCommand.size() < MAX_UNAPPLIED_COMMAND_COUNT;
    }

    private void refreshFirms(long wallNanos) {
        Allowances allowances = shard.getEngine().getControls().getAllowances();
        int day = allowances.getDays().computeDayAt(wallNanos);
        if (allowances.isUncountedDay(day)) {
            continueRecount(day, wallNanos);
        }
        int firmCount =
                shard.getNodeContext().getReferenceData().getFirms().getFirms().size();
        int endFirmId = Math.min(firmCount, nextFirmId + FIRMS_PER_STEP);
        for (int refreshCount = 0; nextFirmId < endFirmId && refreshCount < REFRESHES_PER_STEP; nextFirmId++) {
            if (allowances.needsRefresh(nextFirmId, day)) {
                refreshCount++;
                AllowanceRefreshCommandEncoder refresh = new AllowanceRefreshCommandEncoder()
                        .wrapAndApplyHeader(buffer, 0, new dev.mulberry.engine.command.MessageHeaderEncoder())
                        .firmId(nextFirmId);
                shard.propose(buffer, 0, refresh.limit());
                proposedBytesByCommand.addLong(shard.getProposedBytes());
            }
        }
        nextFirmId = nextFirmId < firmCount ? nextFirmId : 0;
    }

    private void continueRecount(int day, long wallNanos) {
        if (recount == null || recount.hasEnded()) {
            recount = FillRecount.create(shard, day);
        }
        if (recount != null) {
            recount.resume(wallNanos);
        }
    }

    private void answerQuery(int source, UsageQueryDecoder query) {
        boolean isLeader = shard.isLeader();
        boolean isReplacementDay = isLeader
                && shard.getEngine().getControls().getAllowances().getDays().isReplacementDay(query.day());
        UsageAnswerEncoder answer = new UsageAnswerEncoder()
                .wrapAndApplyHeader(buffer, 0, headerEncoder)
                .queryId(query.queryId())
                .isLeader((short) (isLeader ? 1 : 0))
                .isReplacementDay((short) (isReplacementDay ? 1 : 0));
        UsageAnswerEncoder.FirmsEncoder rows =
                answer.firmsCount(isLeader ? query.endFirmId() - query.firstFirmId() : 0);
        for (int firmId = query.firstFirmId(); isLeader && firmId < query.endFirmId(); firmId++) {
            Allowances allowances = shard.getEngine().getControls().getAllowances();
            rows.next()
                    .used(allowances.getUsedOn(firmId, query.day()))
                    .available(allowances.getAvailableOn(firmId, query.day()));
        }
        shard.send(source, buffer, 0, answer.limit());
    }
}
