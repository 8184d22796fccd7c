package dev.mulberry.engine;

/** A cancel without a final answer: the arguments of an early cancel command. */
public record PendingCancel(int accountId, long requestId, int instrumentId, long targetRequestId) {}
