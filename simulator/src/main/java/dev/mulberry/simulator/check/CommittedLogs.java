package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.EventId;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.storage.history.IndexAndHash;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The one true copy of every origin log, built from the first replica that applies each event.
 *
 * <p>Every later application, by any replica at any site after any restart, must match it. A committed event that is
 * lost therefore shows as soon as another event takes its index.
 */
public final class CommittedLogs {
    /** Earlier rules ignore a request's sender tag and expiry. */
    static final int SENDER_FIELDS_RULES_VERSION = 6;

    /** The running hash covers the whole prefix, so this identifies an event without knowing its incarnation. */
    private record Prefix(int shard, int origin, long index, long runningHash) {}

    private record LogKey(int shard, int origin) {}

    private final Map<Prefix, CommittedEvent> eventsByPrefix = new HashMap<>();
    private final Map<EventId, CommittedEvent> eventsById = new LinkedHashMap<>();
    private final Map<Integer, List<CommittedEvent>> eventsByAccount = new HashMap<>();
    private final Map<LogKey, List<CommittedEvent>> eventsByLog = new HashMap<>();

    /** The set of other sites that have committed each event, with one bit for each. */
    private final Map<EventId, Integer> importingSitesById = new HashMap<>();

    private final Map<EventId, Integer> rulesVersionsById = new HashMap<>();
    private final int[] lostIncarnationCounts = new int[NodeId.MAX_SITE_COUNT];

    private final int[] incarnations = new int[NodeId.MAX_SITE_COUNT];
    private int oldestRulesVersion = Integer.MAX_VALUE;

    /** Declares the current incarnation of {@code site} lost, which allows its unconfirmed events to disappear. */
    public void declareSiteLost(int site) {
        lostIncarnationCounts[site]++;
    }

    /** Returns the events of all logs in the order of their commits, which is a causal order. */
    public Collection<CommittedEvent> getEvents() {
        return Collections.unmodifiableCollection(eventsById.values());
    }

    /** Returns whether a site other than the origin has committed the event. */
    public boolean isImported(EventId id) {
        return importingSitesById.containsKey(id);
    }

    void recordRulesVersion(CommittedEvent event, int rulesVersion) {
        rulesVersionsById.put(event.id(), rulesVersion);
        oldestRulesVersion = Math.min(oldestRulesVersion, rulesVersion);
    }

    /** Returns whether any site has logged an event under rules version 5 or earlier. */
    boolean hasEventsOfEarlierRules() {
        return oldestRulesVersion < SENDER_FIELDS_RULES_VERSION;
    }

    /** Returns whether the origin of {@code event} logged it under rules that drop the sender's tag. */
    boolean precedesSenderFields(CommittedEvent event) {
        return rulesVersionsById.getOrDefault(event.id(), SENDER_FIELDS_RULES_VERSION) < SENDER_FIELDS_RULES_VERSION;
    }

    /** Returns whether the event must reach every site. */
    boolean mustSurvive(CommittedEvent event) {
        return !isFromLostSite(event) || isImported(event.id());
    }

    boolean isFromLostSite(CommittedEvent event) {
        return isLost(event.id().origin(), event.getIncarnation());
    }

    boolean isLost(int site, int incarnation) {
        return incarnation < lostIncarnationCounts[site];
    }

    void recordSiteReplacement(int site) {
        incarnations[site]++;
    }

    /** Returns a test of whether the incarnation that a site has now is lost at the time of the test. */
    IntPredicate createLossTest() {
        int[] current = incarnations.clone();
        return site -> current[site] < lostIncarnationCounts[site];
    }

    List<CommittedEvent> getAccountEvents(int accountId) {
        return eventsByAccount.getOrDefault(accountId, List.of());
    }

    /** Returns an origin log as every site must hold it in the end. */
    List<CommittedEvent> getSurvivingLog(int shard, int origin) {
        return eventsByLog.getOrDefault(new LogKey(shard, origin), List.of()).stream()
                .filter(this::mustSurvive)
                .toList();
    }

    @Nullable
    CommittedEvent findEvent(EventId id) {
        return eventsById.get(id);
    }

    /** Records that {@code site} applied an event, and returns it unless no site has applied it before. */
    @Nullable
    CommittedEvent recordApplication(int site, int shard, int origin, long index, long runningHash) {
        CommittedEvent known = eventsByPrefix.get(new Prefix(shard, origin, index, runningHash));
        if (known != null && site != origin) {
            importingSitesById.merge(known.id(), 1 << site, (first, second) -> first | second);
        }
        return known;
    }

    /**
     * Returns the events up to {@code positions}, in a causal order. The replacement {@code site} lacks them, so both
     * survivors must have them.
     */
    List<CommittedEvent> recordSnapshotAdoption(int site, int shard, List<IndexAndHash> positions) {
        for (int origin = 0; origin < positions.size(); origin++) {
            IndexAndHash position = positions.get(origin);
            CommittedEvent last =
                    eventsByPrefix.get(new Prefix(shard, origin, position.index(), position.runningHash()));
            int holders = last == null ? 0 : importingSitesById.getOrDefault(last.id(), 0) | (1 << origin);
            for (int peer = 0; peer < positions.size(); peer++) {
                holders |= isLost(peer, incarnations[peer]) ? 1 << peer : 0;
            }
            require(
                    position.index() == 0 || (Sites.getPeerSet(site) & ~holders) == 0,
                    "site %d adopted a snapshot with %s of origin %d, which a survivor has not committed",
                    site,
                    position,
                    origin);
        }
        List<CommittedEvent> events = getEvents().stream()
                .filter(event -> event.id().shard() == shard
                        && isImported(event.id())
                        && event.getIndex()
                                <= positions.get(event.id().origin()).index())
                .toList();
        // The site is a survivor at the next replacement.
        events.stream()
                .filter(event -> event.id().origin() != site)
                .forEach(event -> importingSitesById.merge(event.id(), 1 << site, (first, second) -> first | second));
        return events;
    }

    void addEvent(int site, CommittedEvent event) {
        EventId id = event.id();
        require(site == id.origin(), "site %d imported an event that its origin never committed: %s", site, event);
        CommittedEvent previous = eventsById.put(id, event);
        require(previous == null, "committed event was replaced: first %s, then %s", previous, event);
        eventsByPrefix.put(new Prefix(id.shard(), id.origin(), event.getIndex(), event.runningHash()), event);
        eventsByLog
                .computeIfAbsent(new LogKey(id.shard(), id.origin()), _ -> new ArrayList<>())
                .add(event);
        for (int accountId :
                new int[] {event.event().getAccountId(), event.event().getPostingAccountId()}) {
            if (accountId != Event.NO_ID) {
                eventsByAccount
                        .computeIfAbsent(accountId, _ -> new ArrayList<>())
                        .add(event);
            }
        }
    }
}
