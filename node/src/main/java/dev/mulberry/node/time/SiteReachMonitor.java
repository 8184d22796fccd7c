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
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Learns from the answers to clock probes which nodes of other sites this node reaches, and makes it hand over its
 * leaderships while a node of its own site reaches more of them. Only leaders exchange events and operator changes with
 * other sites.
 */
public final class SiteReachMonitor implements LoopService {
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * Longer than a connection attempt, so that the first node to reconnect after a cut does not attract every
     * leadership.
     */
    private static final long HANDOVER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int NO_SITE = -1;

    private record PeerReport(List<Integer> nodeCountsBySite, long expiryNanos) {}

    private final NodeContext node;
    private final LoopContext loop;
    private final Map<Integer, Long> expiryNanosByNodeId = new HashMap<>();
    private final short[] nodeCountsBySite = new short[NodeId.MAX_SITE_COUNT];
    private final Map<Integer, PeerReport> reportsByPeerId = new TreeMap<>();
    private final MutableDirectBuffer output = new ExpandableArrayBuffer();

    private long nextReportNanos;
    private long handoverNanos;
    private int missingSite = NO_SITE;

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
                expiryNanosByNodeId.put(Address.getNodeId(source), expiryNanos);
            }
        } else if (templateId == ReachedSitesDecoder.TEMPLATE_ID
                && length >= MessageHeaderDecoder.ENCODED_LENGTH + ReachedSitesDecoder.BLOCK_LENGTH) {
            ReachedSitesDecoder report =
                    new ReachedSitesDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
            List<Integer> nodeCounts = IntStream.range(0, NodeId.MAX_SITE_COUNT)
                    .map(report::nodeCounts)
                    .boxed()
                    .toList();
            reportsByPeerId.put(Address.getNodeId(source), new PeerReport(nodeCounts, expiryNanos));
        }
    }

    @Override
    public long poll() {
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        if (nowNanos >= nextReportNanos) {
            nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
            expiryNanosByNodeId.values().removeIf(expiryNanos -> nowNanos >= expiryNanos);
            reportsByPeerId.values().removeIf(report -> nowNanos >= report.expiryNanos());
            Arrays.fill(nodeCountsBySite, (short) 0);
            expiryNanosByNodeId.keySet().forEach(nodeId -> nodeCountsBySite[NodeId.getSite(nodeId)]++);
            compareWithPeers(nowNanos);
            if (!expiryNanosByNodeId.isEmpty()
                    && node.getHealth().isHealthy()
                    && !node.getHealth().isDraining()) {
                sendReport();
            }
        }
        return nextReportNanos;
    }

    public List<String> listProblems() {
        if (!node.getHealth().isMissingSiteLinks()) {
            return List.of();
        }
        String siteName = NodeId.formatSiteName(missingSite);
        String problem = nodeCountsBySite[missingSite] == 0
                ? "it reaches no node of site " + siteName + ", although another node of its own site does"
                : "it reaches fewer nodes of site " + siteName + " than another node of its own site";
        return List.of(problem + ", so it hands over its leaderships. Check its network.");
    }

    private void compareWithPeers(long nowNanos) {
        missingSite = reportsByPeerId.values().stream()
                .mapToInt(report -> findMissingSite(report.nodeCountsBySite()))
                .max()
                .orElse(NO_SITE);
        if (missingSite == NO_SITE) {
            handoverNanos = nowNanos + HANDOVER_DELAY_NANOS;
        }
        node.getHealth().setMissingSiteLinks(nowNanos >= handoverNanos);
    }

    /**
     * Returns a site whose leaders the peer with {@code peerCounts} reaches better, or {@link #NO_SITE}. Missing links
     * to single nodes matter only without a relay: a site that has a majority of its nodes up, and of which this node
     * reaches as many as the peer.
     */
    private int findMissingSite(List<Integer> peerCounts) {
        int unreachedSite = NO_SITE;
        int partlyReachedSite = NO_SITE;
        boolean hasRelay = false;
        boolean exceedsPeer = false;
        for (int site = 0; site < node.getTopology().getSiteCount(); site++) {
            int localCount = nodeCountsBySite[site];
            int peerCount = peerCounts.get(site);
            if (localCount > 0 && peerCount == 0) {
                return NO_SITE;
            } else if (localCount >= peerCount) {
                hasRelay |= 2 * localCount > node.getTopology().getNodeIds(site).size();
                exceedsPeer |= localCount > peerCount;
            } else if (localCount == 0) {
                unreachedSite = site;
            } else {
                partlyReachedSite = site;
            }
        }
        return unreachedSite != NO_SITE || hasRelay || exceedsPeer ? unreachedSite : partlyReachedSite;
    }

    private void sendReport() {
        ReachedSitesEncoder report = new ReachedSitesEncoder()
                .wrapAndApplyHeader(output, 0, new MessageHeaderEncoder())
                .putNodeCounts(nodeCountsBySite[0], nodeCountsBySite[1], nodeCountsBySite[2]);
        for (int peerId : node.getTopology().getNodeIds(node.getSite())) {
            if (peerId != node.getNodeId()) {
                loop.getTransport().send(loop.getAddress(), Address.ofControl(peerId), output, 0, report.limit());
            }
        }
    }
}
