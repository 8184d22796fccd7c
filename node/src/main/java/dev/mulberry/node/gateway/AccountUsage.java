package dev.mulberry.node.gateway;

import dev.mulberry.node.access.AccessQueue;
import dev.mulberry.node.runtime.RateLimiter;

/** What all sessions of one account use of one gateway loop. Plain data. */
final class AccountUsage {
    /** Indexed by {@link ClientResource}. Only {@link MemoryLimit} changes it. */
    final long[] usedUnits = new long[ClientResource.values().length];

    /** The commands that count against the account's window; see {@link CommandWindows}. */
    int windowCommandCount;

    /** One bit for each shard at which the account has throttled commands. */
    long throttledShardMask;

    /** The rows that the account's input has cost since the poll {@link #inputPollNumber}. */
    long inputRowCount;

    long inputPollNumber;

    /** Limit the account's records in the access log. */
    final RateLimiter refusalLimiter = new RateLimiter(AccessQueue.BURST);

    final RateLimiter logonLimiter = new RateLimiter(AccessQueue.BURST);

    int accessSearchCount;
}
