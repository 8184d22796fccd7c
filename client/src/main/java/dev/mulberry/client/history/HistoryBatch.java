package dev.mulberry.client.history;

import dev.mulberry.client.model.HistoryPage;
import java.util.List;

/**
 * The next events of one shard, in history order.
 *
 * @param events empty if the shard logged only events that the subscriber does not receive
 * @param token covers these events and all earlier batches
 */
public record HistoryBatch(List<HistoryPage.Event> events, EventToken token) {}
