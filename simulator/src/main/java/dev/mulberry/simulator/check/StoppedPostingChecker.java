package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.PostingQuota;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/** Checks that a posting which a site has stopped for a cancel stays stopped through a retirement. */
final class StoppedPostingChecker {
    private record StoppedPosting(ViewKey viewKey, RequestKey posting) {}

    private final Set<Integer> instrumentIds = new TreeSet<>();
    private final Set<StoppedPosting> stoppedPostings = new HashSet<>();

    /**
     * Sees each event of any origin at every replica that applies it. A site can stop a posting before it logs that, so
     * the engine is asked.
     */
    void recordApplication(ViewKey viewKey, Event event, ShardEngine engine) {
        if (event.getType() != EventType.SITE_RETIRED) {
            return;
        }
        for (int instrumentId : instrumentIds) {
            for (PostingQuota quota : engine.getQueries().getPostingQuotas(instrumentId, 0, Integer.MAX_VALUE)) {
                if (quota.state() == PostingState.CANCEL_PENDING) {
                    stoppedPostings.add(
                            new StoppedPosting(viewKey, new RequestKey(quota.accountId(), quota.requestId())));
                }
            }
        }
    }

    void checkCommit(ViewKey viewKey, CommittedEvent committed) {
        Event event = committed.event();
        if (event.getType() == EventType.CANCEL_PENDING) {
            instrumentIds.add(event.getInstrumentId());
        } else if (event.getType() == EventType.FILL) {
            RequestKey posting = new RequestKey(event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID));
            require(
                    !stoppedPostings.contains(new StoppedPosting(viewKey, posting)),
                    "%s fills a posting that its site had stopped for a cancel",
                    committed);
        }
    }
}
