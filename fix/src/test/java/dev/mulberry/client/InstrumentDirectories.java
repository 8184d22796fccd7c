package dev.mulberry.client;

import dev.mulberry.protocol.Instrument;
import java.util.List;

/** Creates a directory without a venue. */
public final class InstrumentDirectories {
    private InstrumentDirectories() {}

    public static InstrumentDirectory of(List<Instrument> instruments) {
        InstrumentDirectory directory = new InstrumentDirectory();
        directory.addInstruments(instruments);
        return directory;
    }
}
