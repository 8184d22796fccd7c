package dev.mulberry.simulator.check;

/** Identifies a request, and so also a posting or an order. */
record RequestKey(int accountId, long requestId) {}
