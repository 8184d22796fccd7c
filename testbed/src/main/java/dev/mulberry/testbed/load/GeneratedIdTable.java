package dev.mulberry.testbed.load;

import dev.mulberry.protocol.ReportType;
import dev.mulberry.testbed.record.RequestIndex;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Response;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Translates the ids that the client library has generated back to those of the schedule. The event loops record what
 * is on the wire, and the readers of their logs translate it. See journal/decisions/bench-request-ids.md.
 */
final class GeneratedIdTable {
    /** The library's ids count microseconds, so a process that draws more than this takes them away from the clock. */
    private static final long MAX_REQUESTS_PER_SECOND = 1_000_000;

    private final RequestTable requests;
    private final Int2ObjectHashMap<LoopLog> logsByAccount = new Int2ObjectHashMap<>();

    GeneratedIdTable(RequestTable requests) {
        this.requests = requests;
    }

    /** Returns whether the rate allows generated ids, and every amend and cancel names an id that exists by then. */
    static boolean canGenerateIds(RequestTable requests, RequestIndex requestIndex, long durationNanos) {
        int timedCount = requests.getCount() - requests.findFirstIndex(0);
        return timedCount * 1e9 <= (double) MAX_REQUESTS_PER_SECOND * durationNanos
                && IntStream.range(0, requests.getCount())
                        .parallel()
                        .filter(index -> requests.getAction(index).hasTarget())
                        .allMatch(index -> {
                            int target =
                                    requestIndex.findRequest(requests.getAccount(index), requests.getTargetId(index));
                            return target != RequestIndex.NOT_FOUND && target < index;
                        });
    }

    /** Records that {@code log} has all requests of {@code account}. Call before any is sent. */
    void addAccount(int account, LoopLog log) {
        logsByAccount.put(account, log);
    }

    /** Replaces the generated ids in {@code response}, and returns whether it had any. Thread-safe. */
    boolean translateIds(Response response) {
        if (response.kind == Response.Kind.CONFIRMATION || logsByAccount.isEmpty()) {
            return false;
        }
        long requestId = response.requestId;
        long otherRequestId = response.otherRequestId;
        response.requestId = findScheduleId(response.account, requestId);
        response.otherRequestId = findScheduleId(
                response.type == ReportType.FILL ? response.counterpartyAccount : response.account, otherRequestId);
        return response.requestId != requestId || response.otherRequestId != otherRequestId;
    }

    /** Returns {@code wireId} itself if {@code account} has not sent it, so that the checker finds no such request. */
    private long findScheduleId(int account, long wireId) {
        LoopLog log = wireId == 0 ? null : logsByAccount.get(account);
        int index = log == null ? RequestIndex.NOT_FOUND : log.findRequestIndex(wireId);
        return index != RequestIndex.NOT_FOUND && requests.getAccount(index) == account
                ? requests.getRequestId(index)
                : wireId;
    }
}
