package dev.mulberry.protocol;

import java.util.Locale;

/** A part of the trading day, from the most to the least restrictive. */
public enum TradingPhase {
    /** Postings and orders are refused. */
    CLOSED,
    /** Postings are accepted, and orders are refused. */
    PRE_OPEN,
    OPEN;

    /** Returns the name that commands print, such as {@code pre-open}. */
    public String formatName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
