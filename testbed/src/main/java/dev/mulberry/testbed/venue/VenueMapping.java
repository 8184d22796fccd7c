package dev.mulberry.testbed.venue;

import dev.mulberry.protocol.Instrument;
import dev.mulberry.testbed.record.Response;
import dev.mulberry.testbed.record.Schedule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Translates between a schedule's accounts, instruments and request ids and those on the wire. Immutable. */
public final class VenueMapping {
    private final int[] accountIndexesById;
    private final int[] instrumentIndexesById;
    private final List<Instrument> instruments;
    private final long requestIdOffset;
    private final boolean hasClientOrderIds;

    VenueMapping(
            Schedule schedule,
            List<String> accountNamesById,
            List<Instrument> instrumentsById,
            long requestIdOffset,
            boolean hasClientOrderIds) {
        this.requestIdOffset = requestIdOffset;
        this.hasClientOrderIds = hasClientOrderIds;
        accountIndexesById = findIndexes(accountNamesById, schedule.accounts());
        instrumentIndexesById =
                findIndexes(instrumentsById.stream().map(Instrument::symbol).toList(), schedule.symbols());
        Instrument[] scheduled = new Instrument[schedule.symbols().size()];
        for (Instrument instrument : instrumentsById) {
            if (instrumentIndexesById[instrument.id()] != Response.FOREIGN) {
                scheduled[instrumentIndexesById[instrument.id()]] = instrument;
            }
        }
        instruments = List.of(scheduled);
    }

    /** Returns the venue's instrument for each instrument index of the schedule. */
    public List<Instrument> getInstruments() {
        return instruments;
    }

    public int getAccountIndex(long accountId) {
        return findIndex(accountIndexesById, accountId);
    }

    public int getInstrumentIndex(long instrumentId) {
        return findIndex(instrumentIndexesById, instrumentId);
    }

    /** Returns whether each order and posting is sent with a client order id. */
    public boolean hasClientOrderIds() {
        return hasClientOrderIds;
    }

    public long getRequestIdOffset() {
        return requestIdOffset;
    }

    public long toWireId(long scheduleRequestId) {
        return scheduleRequestId + requestIdOffset;
    }

    public long toScheduleId(long wireRequestId) {
        return wireRequestId - requestIdOffset;
    }

    private static int findIndex(int[] indexesById, long id) {
        return id >= 0 && id < indexesById.length ? indexesById[(int) id] : Response.FOREIGN;
    }

    private static int[] findIndexes(List<String> namesById, List<String> scheduleNames) {
        Map<String, Integer> indexesByName = new HashMap<>();
        scheduleNames.forEach(name -> indexesByName.put(name, indexesByName.size()));
        return namesById.stream()
                .mapToInt(name -> indexesByName.getOrDefault(name, Response.FOREIGN))
                .toArray();
    }
}
