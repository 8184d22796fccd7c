package dev.mulberry.client;

import dev.mulberry.protocol.Instrument;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The instruments that any session of one {@link MulberryClient} has looked up or listed. Entries never go stale,
 * because an instrument's id and shard never change. Thread-safe.
 */
public final class InstrumentDirectory {
    private final Map<String, Instrument> instrumentsBySymbol = new ConcurrentHashMap<>();
    private final Map<Integer, Instrument> instrumentsById = new ConcurrentHashMap<>();

    InstrumentDirectory() {}

    public @Nullable Instrument findBySymbol(String symbol) {
        return instrumentsBySymbol.get(symbol);
    }

    public @Nullable Instrument findById(int instrumentId) {
        return instrumentsById.get(instrumentId);
    }

    void addInstruments(List<Instrument> instruments) {
        for (Instrument instrument : instruments) {
            instrumentsById.put(instrument.id(), instrument);
            instrumentsBySymbol.put(instrument.symbol(), instrument);
        }
    }
}
