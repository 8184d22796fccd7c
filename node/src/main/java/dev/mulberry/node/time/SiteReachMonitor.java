package dev.mulberry.node.time;

import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.LoopService;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.time.codec.MessageHeaderDecoder;
import dev.mulberry.node.time.codec.MessageHeaderEncoder;
import dev.mulberry.node.time.codec.ProbeReplyDecoder;
import dev.mulberry.node.time.codec.ReachedSitesDecoder;
import dev.mulberry.node.time.codec.ReachedSitesEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Learns from the answers to clock probes which other sites this node reaches, and makes it hand over its leaderships while a node
 * of its own site reaches more of them. Only leaders exchange events and operator changes with other sites.
 */
public final class SiteReachMonitor implements LoopService {
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Longer than a connection attempt, so that the first node to reconnect after a cut does not attract every leadership. */
    private static final long HANDOVER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record PeerReport(int siteMask, long expiryNanos) {}

    private final NodeContext node;
    private final LoopContext loop;
    private final Map<Integer, Long> expiryNanosBySite = new HashMap<>();
    private final Map<Integer, PeerReport> reportsByPeerId = new TreeMap<>();
    private final MutableDirectBuffer output = new ExpandableArrayBuffer();

    private long nextReportNanos;
    private long handoverNanos;
    private int missingSiteMask;

    public SiteReachMonitor(NodeContext node, LoopContext loop) {
        this.node = node;
        this.loop = loop;
        nextReportNanos = loop.getTimeSource().getMonotonicNanos();
        handoverNanos = nextReportNanos + HANDOVER_DELAY_NANOS;
    }

    @Override
    public int getSchemaId() {
        return ReachedSitesDecoder.SCHEMA_ID;
    }

    @Override
    public void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
        int templateId = MessageHeaders.getTemplateId(buffer, offset);
        long expiryNanos = loop.getTimeSource().getMonotonicNanos() + SILENCE_TIMEOUT_NANOS;
        if (Address.getSite(source) != node.getSite()) {
            if (templateId == ProbeReplyDecoder.TEMPLATE_ID) {
                expiryNanosBySite.put(Address.getSite(source), expiryNanos);
            }
        } else if (templateId == ReachedSitesDecoder.TEMPLATE_ID
                && length >= MessageHeaderDecoder.ENCODED_LENGTH + ReachedSitesDecoder.BLOCK_LENGTH) {
            int siteMask = new ReachedSitesDecoder()
                    .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder())
                    .siteMask();
            reportsByPeerId.put(Address.getNodeId(source), new PeerReport(siteMask, expiryNanos));
        }
    }

    @Override
    public long poll() {
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        if (nowNanos >= nextReportNanos) {
            nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
            expiryNanosBySite.values().removeIf(expiryNanos -> nowNanos >= expiryNanos);
            reportsByPeerId.values().removeIf(report -> nowNanos >= report.expiryNanos());
            int siteMask = expiryNanosBySite.keySet().stream()
                    .mapToInt(site -> 1 << site)
                    .sum();
            compareWithPeers(siteMask, nowNanos);
            if (siteMask != 0 && node.isHealthy() && !node.isDraining()) {
                sendReport(siteMask);
            }
        }
        return nextReportNanos;
    }

    public List<String> listProblems() {
        return node.isMissingSiteLinks()
                ? List.of(
                        "it reaches no node of site "
                                + NodeId.formatSiteName(Integer.numberOfTrailingZeros(missingSiteMask))
                                + ", although another node of its own site does, so it hands over its leaderships. Check its network.")
                : List.of();
    }

    private void compareWithPeers(int siteMask, long nowNanos) {
        missingSiteMask = 0;
        for (PeerReport report : reportsByPeerId.values()) {
            if ((report.siteMask() & siteMask) == siteMask) {
                missingSiteMask |= report.siteMask() & ~siteMask;
            }
        }
        if (missingSiteMask == 0) {
            handoverNanos = nowNanos + HANDOVER_DELAY_NANOS;
        }
        node.setMissingSiteLinks(nowNanos >= handoverNanos);
    }

    private void sendReport(int siteMask) {
        ReachedSitesEncoder report = new ReachedSitesEncoder()
                .wrapAndApplyHeader(output, 0, new MessageHeaderEncoder())
                .siteMask(siteMask);
        for (int peerId : node.getTopology().getNodeIds(node.getSite())) {
            if (peerId != node.getNodeId()) {
                loop.getTransport().send(loop.getAddress(), Address.ofControl(peerId), output, 0, report.limit());
            }
        }
    }
}
