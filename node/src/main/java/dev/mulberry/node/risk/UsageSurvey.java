package dev.mulberry.node.risk;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.node.control.Arguments;
import dev.mulberry.node.control.CommandException;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.ControlLoop;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.risk.codec.MessageHeaderDecoder;
import dev.mulberry.node.risk.codec.MessageHeaderEncoder;
import dev.mulberry.node.risk.codec.UsageAnswerDecoder;
import dev.mulberry.node.risk.codec.UsageQueryEncoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.LoopService;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Serves {@code firms.list}: each node sums the shards that it leads, and the asked node sums the nodes of each site.
 */
public final class UsageSurvey implements LoopService {
    private static final String NODE_COMMAND = "node.firm-usage";
    private static final int PAGE_SIZE = 1000;
    private static final Duration NODE_TIMEOUT = Duration.ofMillis(1500);
    private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(1);

    /** The sums over {@code shardIds}, for each firm of a page. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record NodeUsage(List<Integer> shardIds, long[] used, long[] available, boolean replacementDay) {}

    private static final class Query {
        final CompletableFuture<NodeUsage> result = new CompletableFuture<>();
        final List<Integer> shardIds = new ArrayList<>();
        final long[] used;
        final long[] available;
        final long deadlineNanos;
        int answerCount;
        boolean isReplacementDay;

        Query(int firmCount, long deadlineNanos) {
            used = new long[firmCount];
            available = new long[firmCount];
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final NodeContext node;
    private final LoopContext loop;
    private final ControlLoop control;

    /** Bounded by the number of commands that run at once. */
    private final Map<Long, Query> queriesById = new LinkedHashMap<>();

    public UsageSurvey(NodeContext node, LoopContext loop, ControlLoop control) {
        this.node = node;
        this.loop = loop;
        this.control = control;
        control.registerCommand("firms.list", Scope.NODE, rows -> listFirms(rows.getFirst()));
        control.registerCommand(NODE_COMMAND, Scope.NODE, rows -> queryShards(rows.getFirst()));
    }

    @Override
    public int getSchemaId() {
        return MessageHeaderDecoder.SCHEMA_ID;
    }

    @Override
    public void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
        if (MessageHeaders.getTemplateId(buffer, offset) != UsageAnswerDecoder.TEMPLATE_ID) {
            return;
        }
        UsageAnswerDecoder answer =
                new UsageAnswerDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        Query query = queriesById.get(answer.queryId());
        if (query == null || query.shardIds.contains(Address.getIndex(source))) {
            return;
        }
        query.answerCount++;
        query.isReplacementDay |= answer.isReplacementDay() != 0;
        if (answer.isLeader() != 0) {
            query.shardIds.add(Address.getIndex(source));
        }
        int index = 0;
        for (UsageAnswerDecoder.FirmsDecoder row : answer.firms()) {
            query.used[index] += row.used();
            query.available[index++] += row.available();
        }
    }

    @Override
    public long poll() {
        if (queriesById.isEmpty()) {
            return NO_DEADLINE;
        }
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        queriesById
                .values()
                .removeIf(query ->
                        (query.answerCount >= node.getTopology().getShardCount() || nowNanos >= query.deadlineNanos)
                                && query.result.complete(new NodeUsage(
                                        query.shardIds, query.used, query.available, query.isReplacementDay)));
        return queriesById.values().stream()
                .mapToLong(query -> query.deadlineNanos)
                .min()
                .orElse(NO_DEADLINE);
    }

    /** The arguments are the day, the first firm's id and the number of firms. */
    private CompletableFuture<NodeUsage> queryShards(Arguments arguments) {
        int firstFirmId = (int) arguments.getNumber(1, "first firm id", Integer.MAX_VALUE - PAGE_SIZE, 0);
        int firmCount = (int) arguments.getNumber(2, "firm count", PAGE_SIZE, 0);
        long queryId = loop.getRandom().nextLong();
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        UsageQueryEncoder message = new UsageQueryEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .queryId(queryId)
                .day((int) arguments.getNumber(0, "day", Integer.MAX_VALUE, 0))
                .firstFirmId(firstFirmId)
                .endFirmId(firstFirmId + firmCount);
        loop.getTransport()
                .send(loop.getAddress(), Address.ofShard(node.getNodeId(), Address.ALL), buffer, 0, message.limit());
        Query query = new Query(firmCount, loop.getTimeSource().getMonotonicNanos() + SHARD_TIMEOUT.toNanos());
        queriesById.put(queryId, query);
        return query.result;
    }

    private CompletableFuture<FirmPage> listFirms(Arguments arguments) {
        ReferenceData data = node.getReferenceData();
        long nowNanos = node.getClockGuard().readReferenceNanos();
        if (!data.isLoaded() || nowNanos == HybridTimestamp.UNSTAMPED) {
            throw new CommandException(Reason.UNAVAILABLE, "this node lacks its site's changes or reference time");
        }
        LocalDate date = LocalDate.ofInstant(Instant.EPOCH.plusNanos(nowNanos), data.getTimeZone());
        List<Firm> allFirms = data.getFirms().getFirms();
        int firstFirmId = 1 + (int) arguments.getNumber(0, "first index", allFirms.size() - 1, 0);
        List<Firm> firms = allFirms.subList(firstFirmId, Math.min(allFirms.size(), firstFirmId + PAGE_SIZE));
        List<String> siteNames = IntStream.range(0, data.getSiteCount())
                .mapToObj(NodeId::formatSiteName)
                .toList();
        boolean hasLimits =
                firms.stream().anyMatch(firm -> data.getDailyLimit(firm.id()).active());
        List<Integer> nodeIds = node.getTopology().getNodeIds().stream()
                .filter(nodeId ->
                        hasLimits && !data.getSiteState(NodeId.getSite(nodeId)).retired())
                .toList();
        return control.callNodes(
                        nodeIds,
                        NODE_TIMEOUT,
                        NODE_COMMAND,
                        Long.toString(date.toEpochDay()),
                        Integer.toString(firstFirmId),
                        Integer.toString(firms.size()))
                .thenApply(this::selectCompleteSites)
                .thenApply(usagesBySite -> new FirmPage(
                        date.toString(),
                        data.getTimeZone().getId(),
                        siteNames,
                        allFirms.size() - 1,
                        firms.stream()
                                .map(firm -> describeFirm(data, firm, firm.id() - firstFirmId, usagesBySite))
                                .toList()));
    }

    /** Returns the answers of the sites in which each shard had exactly one leader. */
    private SortedMap<String, List<NodeUsage>> selectCompleteSites(Map<Integer, String> jsonByNodeId) {
        SortedMap<String, List<NodeUsage>> usagesBySite = new TreeMap<>();
        jsonByNodeId.forEach((nodeId, json) -> usagesBySite
                .computeIfAbsent(NodeId.formatSiteName(NodeId.getSite(nodeId)), _ -> new ArrayList<>())
                .add(ControlJson.decodeValue(json, NodeUsage.class)));
        List<Integer> allShardIds =
                IntStream.range(0, node.getTopology().getShardCount()).boxed().toList();
        usagesBySite
                .values()
                .removeIf(usages -> !usages.stream()
                        .flatMap(usage -> usage.shardIds().stream())
                        .sorted()
                        .toList()
                        .equals(allShardIds));
        return usagesBySite;
    }

    private static FirmPage.Row describeFirm(
            ReferenceData data, Firm firm, int index, SortedMap<String, List<NodeUsage>> usagesBySite) {
        long maxValue = data.getDailyLimit(firm.id()).getActiveMaxValue();
        SortedMap<String, FirmPage.SiteUsage> usageBySite = new TreeMap<>();
        if (maxValue != 0) {
            usagesBySite.forEach((siteName, usages) -> usageBySite.put(
                    siteName,
                    new FirmPage.SiteUsage(
                            usages.stream()
                                    .mapToLong(usage -> usage.used()[index])
                                    .sum(),
                            Math.max(
                                    0,
                                    usages.stream()
                                            .mapToLong(usage -> usage.available()[index])
                                            .sum()),
                            usages.stream().anyMatch(NodeUsage::replacementDay))));
        }
        return new FirmPage.Row(
                firm.name(),
                data.getFirms().countAccounts(firm),
                data.getFirms().countAccounts(firm, AccountRole.DEALER),
                maxValue,
                usageBySite);
    }
}
