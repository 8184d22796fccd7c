package dev.mulberry.engine.matching;

/** Why a match ended. */
public enum MatchResult {
    /** The order has taken all that it can, which may be nothing. */
    COMPLETE,
    /** The step's work is used up, and a later step may fill more. */
    SUSPENDED,
    /** The shares sum to the order's required quantity, but the longest allowed match does not reach it. */
    OVER_LIMIT
}
