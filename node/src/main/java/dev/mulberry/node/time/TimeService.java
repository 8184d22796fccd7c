package dev.mulberry.node.time;

import dev.mulberry.clock.ClockGuard;
import dev.mulberry.clock.ClockMonitor;
import dev.mulberry.clock.ClockReading;
import dev.mulberry.clock.ClockStatus;
import dev.mulberry.clock.NtpSamples;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.LoopService;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.node.time.codec.MessageHeaderDecoder;
import dev.mulberry.node.time.codec.MessageHeaderEncoder;
import dev.mulberry.node.time.codec.ProbeDecoder;
import dev.mulberry.node.time.codec.ProbeEncoder;
import dev.mulberry.node.time.codec.ProbeReplyDecoder;
import dev.mulberry.node.time.codec.ProbeReplyEncoder;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes every other node's clock, answers their probes, and keeps the node's reference time current. It runs on the
 * control loop. Its pace does not affect how quickly a step of the local clock is caught, since shard loops check every
 * wall reading themselves.
 */
public final class TimeService implements LoopService {
    private static final Logger LOG = LoggerFactory.getLogger(TimeService.class);

    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Used while the node may not stamp, since a first or a more precise sample may be all that it lacks. */
    private static final long FAST_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * A new process fails the check until its peers or NTP servers answer. Within this time, only a certain offset is
     * reported.
     */
    private static final long STARTUP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final NodeContext node;
    private final LoopContext loop;
    private final ClockMonitor monitor;
    private final long processNonce;
    private final long startNanos;
    private final LongAdder checkFailureCounter;

    private final MutableDirectBuffer output = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final ProbeEncoder probeEncoder = new ProbeEncoder();
    private final ProbeDecoder probeDecoder = new ProbeDecoder();
    private final ProbeReplyEncoder replyEncoder = new ProbeReplyEncoder();
    private final ProbeReplyDecoder replyDecoder = new ProbeReplyDecoder();

    private long nextProbeNanos;
    private boolean mayStamp;
    private boolean hasReportedStatus;

    public TimeService(NodeContext node, LoopContext loop, NtpSamples ntpSamples) {
        this.node = node;
        this.loop = loop;
        this.monitor = new ClockMonitor(node.getNodeId(), loop.getTimeSource(), ntpSamples, node.getClockGuard());
        this.processNonce = loop.getRandom().nextLong();
        this.startNanos = loop.getTimeSource().getMonotonicNanos();
        this.checkFailureCounter = node.getCounters().getCounter("clock_check_failures");
    }

    @Override
    public int getSchemaId() {
        return ProbeDecoder.SCHEMA_ID;
    }

    @Override
    public void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
        headerDecoder.wrap(buffer, offset);
        int bodyLength = length - MessageHeaderDecoder.ENCODED_LENGTH;
        int templateId = headerDecoder.templateId();
        if (templateId == ProbeDecoder.TEMPLATE_ID && bodyLength >= ProbeDecoder.BLOCK_LENGTH) {
            answerProbe(source, probeDecoder.wrapAndApplyHeader(buffer, offset, headerDecoder));
            monitor.recordProbe(Address.getNodeId(source), probeDecoder.earliestReferenceNanos());
        } else if (templateId == ProbeReplyDecoder.TEMPLATE_ID && bodyLength >= ProbeReplyDecoder.BLOCK_LENGTH) {
            recordReply(source, replyDecoder.wrapAndApplyHeader(buffer, offset, headerDecoder));
        }
    }

    @Override
    public long poll() {
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        if (nowNanos >= nextProbeNanos) {
            Topology topology = node.getTopology();
            monitor.updateReference(IntStream.range(0, topology.getSiteCount())
                    .mapToObj(topology::getNodeIds)
                    .toList());
            reportStatusChange();
            sendProbes(topology);
            nextProbeNanos = nowNanos + (mayStamp ? PROBE_INTERVAL_NANOS : FAST_PROBE_INTERVAL_NANOS);
        }
        return nextProbeNanos;
    }

    private void sendProbes(Topology topology) {
        probeEncoder
                .wrapAndApplyHeader(output, 0, headerEncoder)
                .processNonce(processNonce)
                .sentNanos(loop.getTimeSource().getRawMonotonicNanos())
                .earliestReferenceNanos(monitor.readEarliestReferenceNanos());
        for (int nodeId : topology.getNodeIds()) {
            if (nodeId != node.getNodeId()) {
                sendOutput(Address.ofControl(nodeId), probeEncoder.limit());
            }
        }
    }

    private void answerProbe(int source, ProbeDecoder probe) {
        ClockReading reading = monitor.readClocks();
        replyEncoder
                .wrapAndApplyHeader(output, 0, headerEncoder)
                .processNonce(probe.processNonce())
                .sentNanos(probe.sentNanos())
                .wallNanos(reading.wallNanos())
                .referenceNanos(reading.referenceNanos())
                .uncertaintyNanos(reading.uncertaintyNanos());
        sendOutput(source, replyEncoder.limit());
    }

    private void recordReply(int source, ProbeReplyDecoder reply) {
        if (reply.processNonce() == processNonce) {
            monitor.recordReply(
                    Address.getNodeId(source),
                    reply.sentNanos(),
                    new ClockReading(reply.wallNanos(), reply.referenceNanos(), reply.uncertaintyNanos()));
        }
    }

    private void reportStatusChange() {
        ClockStatus status = node.getClockGuard().getStatus();
        if (hasReportedStatus ? status.mayStamp() == mayStamp : !isConclusive(status)) {
            return;
        }
        hasReportedStatus = true;
        mayStamp = status.mayStamp();
        if (mayStamp) {
            LOG.info("The clock check passes: {}", status);
        } else {
            checkFailureCounter.increment();
            LOG.warn("The clock check fails, so this node stamps no events: {}", status);
        }
    }

    private boolean isConclusive(ClockStatus status) {
        return status.mayStamp()
                || Math.abs(status.offsetNanos()) - status.uncertaintyNanos() > ClockGuard.MAX_OFFSET_NANOS
                || loop.getTimeSource().getMonotonicNanos() - startNanos >= STARTUP_TIMEOUT_NANOS;
    }

    private void sendOutput(int destination, int length) {
        loop.getTransport().send(loop.getAddress(), destination, output, 0, length);
    }
}
