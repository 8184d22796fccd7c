package dev.mulberry.testbed.check;

import dev.mulberry.testbed.record.RequestIndex;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.RunRecord;
import java.util.Set;

/** The state that the checks of all shards share. */
record CheckContext(
        RunRecord record,
        RequestTable requests,
        RequestIndex index,
        Set<Integer> lostSites,
        Outcomes outcomes,
        Violations violations) {

    static CheckContext create(RunRecord record) {
        RequestTable requests = record.schedule().requests();
        return new CheckContext(
                record,
                requests,
                new RequestIndex(record.schedule()),
                record.getLostSites(),
                new Outcomes(requests.getCount()),
                new Violations());
    }

    /**
     * Returns whether a generator found no site to read the history from. Every site that is read has given its
     * digests.
     */
    boolean isHistoryUnreadable() {
        return record.generators().stream()
                .anyMatch(generator -> generator.verification().digests().isEmpty());
    }

    /** Returns whether the record must hold every report about the request: it was sent, and to a surviving site. */
    boolean isFullyObserved(int requestIndex) {
        return requestIndex >= 0
                && requests.isSent(requestIndex)
                && !lostSites.contains(requests.getSite(requestIndex));
    }

    void addViolation(ViolationKind kind, int requestIndex, String problem) {
        violations.add(kind, record.schedule().describeRequest(requestIndex) + ": " + problem);
    }
}
