package dev.mulberry.client.model;

import dev.mulberry.protocol.Instrument;
import java.util.List;

/** The postings of an instrument by price, best first, as one site knew them at {@code cursor}. */
public record Book(Instrument instrument, Cursor cursor, boolean halted, List<Level> bids, List<Level> offers) {
    /**
     * The postings at one price.
     *
     * @param localQuantity tradable at this site without waiting for quota
     * @param venueQuantity unfilled at all sites, as far as this site knows
     */
    public record Level(long price, long localQuantity, long venueQuantity, int postingCount) {}
}
