package dev.mulberry.engine;

import dev.mulberry.engine.state.RowMeter;
import dev.mulberry.engine.state.RowPool;
import java.util.function.IntSupplier;

/**
 * The tables of one engine that clients can grow. Any thread may read their counts, and may see slightly old values.
 *
 * @param pendingRowCount the rows of pending cancels and amends, and of the scopes of mass cancels
 */
public record EngineMemory(
        RowMeter meter,
        RowPool postings,
        RowPool waitingOrders,
        RowPool pendingRequests,
        RowPool deferredCancels,
        RowPool cancelScopes,
        IntSupplier pendingRowCount,
        IntSupplier retainedRequestCount) {}
