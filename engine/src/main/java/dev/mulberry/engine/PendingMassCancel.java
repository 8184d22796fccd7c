package dev.mulberry.engine;

/** A mass cancel that some site has not acknowledged: the arguments of an early mass cancel command. */
public record PendingMassCancel(int accountId, long requestId, int instrumentId, long acceptanceTimestamp) {}
