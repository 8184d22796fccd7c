package dev.mulberry.testbed.rebalancing;

import dev.mulberry.engine.state.KeyHash;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.market.CentralBook;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;

/** A workload's requests by shard, and what one central book fills of them. Read-only once constructed. */
final class CentralOutcome {
    /** The instrument that is hot at the open. */
    static final int HOT_INSTRUMENT = 0;

    final List<Request> requests = new ArrayList<>();
    final List<List<Request>> requestsByShard = new ArrayList<>();
    final OrderResults results;
    final long durationMillis;

    private final Long2LongHashMap orderIndexes = new Long2LongHashMap(-1);

    CentralOutcome(Workload workload) {
        durationMillis = workload.duration().toMillis();
        IntStream.range(0, Protocol.MAX_SHARD_COUNT).forEach(_ -> requestsByShard.add(new ArrayList<>()));
        workload.forEach(requests::add);
        results = new OrderResults(requests.size());
        CentralBook book = new CentralBook(results::addFill);
        for (int index = 0; index < requests.size(); index++) {
            Request request = requests.get(index);
            requestsByShard.get(request.instrument() % Protocol.MAX_SHARD_COUNT).add(request);
            if (request.terms().action() == Action.ORDER) {
                orderIndexes.put(KeyHash.combine(request.account(), request.requestId()), index);
            }
            book.applyRequest(index, request);
        }
    }

    int getOrderIndex(int accountId, long requestId) {
        return (int) orderIndexes.get(KeyHash.combine(accountId, requestId));
    }

    IntStream streamOrderIndexes() {
        return IntStream.range(0, requests.size())
                .filter(index -> requests.get(index).terms().action() == Action.ORDER);
    }
}
