package dev.mulberry.testbed.attribution;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.server.trace.EventKind;
import dev.mulberry.testbed.record.Trace;
import dev.mulberry.testbed.record.TraceEvent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the events of a trace by thread, and by the fill that they concern. Immutable. */
final class TraceIndex {
    private record ShardKey(String site, int shard) {}

    private record FillKey(ShardKey shard, long index) {}

    private final Trace trace;
    private final List<Delay> delays = new ArrayList<>();
    private final Map<String, Timeline> timelinesByThread;
    private final Map<String, Timeline> timelinesByNodeAndRole;
    private final Map<String, List<String>> nodesBySite;
    private final Map<FillKey, TraceEvent> fills = new HashMap<>();
    private final Map<ShardKey, NavigableMap<Long, List<TraceEvent>>> entriesByLastIndex = new HashMap<>();

    TraceIndex(Trace trace) {
        this.trace = trace;
        for (TraceEvent event : trace.events()) {
            if (event.kind() == EventKind.FILL) {
                fills.put(new FillKey(getShardKey(event), event.index()), event);
            } else if (event.kind() == EventKind.ENTRY) {
                entriesByLastIndex
                        .computeIfAbsent(getShardKey(event), _ -> new TreeMap<>())
                        .computeIfAbsent(event.lastIndex(), _ -> new ArrayList<>(1))
                        .add(event);
            } else {
                delays.add(new Delay(event));
            }
        }
        var toTimeline = Collectors.collectingAndThen(Collectors.<Delay>toList(), Timeline::new);
        timelinesByThread = delays.stream()
                .collect(Collectors.groupingBy(delay -> delay.getEvent().thread(), toTimeline));
        timelinesByNodeAndRole = delays.stream()
                .collect(Collectors.groupingBy(
                        delay -> removeNumber(delay.getEvent().thread()), toTimeline));
        nodesBySite = trace.nodeNames().stream().collect(Collectors.groupingBy(name -> name.substring(0, 1)));
    }

    /** Turns {@code a1/shard-0} into {@code a1/shard}. */
    static String removeNumber(String thread) {
        int dashIndex = thread.indexOf('-');
        return dashIndex < 0 ? thread : thread.substring(0, dashIndex);
    }

    List<Delay> getDelays() {
        return delays;
    }

    Timeline getTimeline(String thread) {
        return timelinesByThread.getOrDefault(thread, Timeline.EMPTY);
    }

    /** Returns the delays of all loops of one role, for when the trace does not say which of them was on the path. */
    Timeline getTimeline(String node, String role) {
        return timelinesByNodeAndRole.getOrDefault(node + "/" + role, Timeline.EMPTY);
    }

    List<String> getNodes(int site) {
        return nodesBySite.getOrDefault(Protocol.formatSite(site), List.of());
    }

    Collection<String> getGatewayNodes(SlowFill fill) {
        return trace.gatewaysByConnection()
                .getOrDefault(Trace.formatConnection(fill.account(), fill.site()), Collections.emptySortedSet());
    }

    @Nullable
    TraceEvent findFillEvent(SlowFill fill) {
        return fills.get(new FillKey(getShardKey(fill), fill.eventIndex()));
    }

    /**
     * Of the entries that were applied together with the fill's, returns the first one proposed after
     * {@code arrivalNanos}.
     */
    @Nullable
    TraceEvent findEntryEvent(SlowFill fill, long arrivalNanos) {
        Map.Entry<Long, List<TraceEvent>> candidates = getEntries(fill).ceilingEntry(fill.eventIndex());
        for (TraceEvent entry : candidates == null ? List.<TraceEvent>of() : candidates.getValue()) {
            if (entry.firstIndex() <= fill.eventIndex() && getProposalNanos(entry) >= arrivalNanos) {
                return entry;
            }
        }
        return null;
    }

    /** Returns the delays of the loop that recorded the shard's next slow entry, or else its last. */
    Timeline findLeaderTimeline(SlowFill fill) {
        NavigableMap<Long, List<TraceEvent>> entries = getEntries(fill);
        return entries.isEmpty()
                ? Timeline.EMPTY
                : getTimeline(Objects.requireNonNullElseGet(entries.ceilingEntry(fill.eventIndex()), entries::lastEntry)
                        .getValue()
                        .getFirst()
                        .thread());
    }

    static long getProposalNanos(TraceEvent entry) {
        return entry.startNs() + entry.proposalUs() * 1_000;
    }

    private NavigableMap<Long, List<TraceEvent>> getEntries(SlowFill fill) {
        return entriesByLastIndex.getOrDefault(getShardKey(fill), Collections.emptyNavigableMap());
    }

    private static ShardKey getShardKey(TraceEvent event) {
        return new ShardKey(event.thread().substring(0, 1).intern(), event.shard());
    }

    private static ShardKey getShardKey(SlowFill fill) {
        return new ShardKey(Protocol.formatSite(fill.site()), fill.shard());
    }
}
