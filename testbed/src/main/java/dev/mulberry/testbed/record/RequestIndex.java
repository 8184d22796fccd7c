package dev.mulberry.testbed.record;

import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/** Finds a request by (account, request id), relying on ids rising per account. Immutable. */
public final class RequestIndex {
    public static final int NOT_FOUND = -1;

    private final RequestTable requests;
    private final List<IntArrayList> indexesByAccount;

    public RequestIndex(Schedule schedule) {
        requests = schedule.requests();
        indexesByAccount = Stream.generate(IntArrayList::new)
                .limit(schedule.accounts().size())
                .toList();
        for (int index = 0; index < requests.getCount(); index++) {
            indexesByAccount.get(requests.getAccount(index)).addInt(index);
        }
    }

    public int findRequest(int account, long requestId) {
        if (account < 0 || account >= indexesByAccount.size()) {
            return NOT_FOUND;
        }
        IntArrayList indexes = indexesByAccount.get(account);
        int low = 0;
        int high = indexes.size() - 1;
        // Generated ids count from 1, so the first probe finds them.
        long probe = requestId - 1;
        while (low <= high) {
            int middle = Math.clamp(probe, low, high);
            int comparison = Long.compare(requests.getRequestId(indexes.getInt(middle)), requestId);
            if (comparison == 0) {
                return indexes.getInt(middle);
            } else if (comparison < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
            probe = ((long) low + high) >>> 1;
        }
        return NOT_FOUND;
    }
}
