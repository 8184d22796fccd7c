package dev.mulberry.audit.record;

import dev.mulberry.client.model.EventId;
import dev.mulberry.protocol.LogPosition;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Everything recorded about one shard. No guarantee spans shards, so each is checked by itself.
 *
 * @param history the stable history of the run, read from one site after all faults have ended
 * @param historyReads the other reads of the stable history, which start at the same event
 * @param cutOffs the last surviving event of a retired site's log, if a session had seen beyond it
 */
public record ShardRecord(
        List<SessionLog> sessions,
        List<HistoryEvent> history,
        List<HistoryRead> historyReads,
        List<EventId> cutOffs,
        Incidents incidents) {

    /**
     * The observations of one session, in the order in which it made them. An account may have several sessions.
     *
     * @param subscribed false if the session's leader route omits this shard, or its reports were not recorded
     */
    public record SessionLog(int accountId, boolean subscribed, List<Observation> observations) {}

    /** The {@link HistoryEvent#hash} of each event that {@code site} served, during the run unless {@code complete}. */
    public record HistoryRead(int site, boolean complete, List<Long> eventHashes) {}

    /** Returns whether {@code eventId} lies beyond the cut-off of a retired site. */
    public boolean isVoid(EventId eventId) {
        return isVoid(eventId.origin(), eventId.position());
    }

    public boolean isVoid(int origin, long position) {
        for (EventId cutOff : cutOffs) {
            if (cutOff.origin() == origin
                    && LogPosition.getIncarnation(cutOff.position()) == LogPosition.getIncarnation(position)
                    && position > cutOff.position()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the instruments that any site halted at some time of the run. */
    public Set<Integer> findHaltedInstrumentIds() {
        return history.stream()
                .filter(event -> event.type().equals("TRADING_HALTED"))
                .map(event -> event.book().instrumentId())
                .collect(Collectors.toSet());
    }

    /** Returns whether {@code site} was retired during the run, even if it was then replaced. */
    public boolean wasRetired(int site) {
        return incidents.retirements().stream().anyMatch(retirement -> retirement.site() == site);
    }
}
