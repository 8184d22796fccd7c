package dev.mulberry.audit;

/** A part of the product that the audit exercises on request, beside the five guarantees. */
enum Feature {
    LIMITS,
    DISCONNECTS,
    FIX,
    RETENTION,
    STALLS,
    EXPORT,
    INSTRUMENTS,
    PLACEMENT,
    CLOSES,
    SENDERS,
    CONTROLS,
    SCHEDULE
}
