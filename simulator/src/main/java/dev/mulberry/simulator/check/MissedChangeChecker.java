package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a site which has a close or disable fills nothing that was accepted before the operator sent it. It uses the operator's
 * commands and the true time, and so does not depend on how the sites number the changes.
 */
public final class MissedChangeChecker {
    private static final int FIRST_RULES_VERSION = 5;
    private static final int ALL_ACCOUNTS = -1;
    private static final long MAX_OFFSET_NANOS = 500_000_000;

    private record Change(int site, int sequence, long sendNanos, int accountId, boolean coversPostings) {}

    private record Start(int site, long trueWallNanos, long timestamp) {}

    private final List<Change> changes = new ArrayList<>();
    private final Map<RequestKey, Start> starts = new HashMap<>();

    /** Returns the action that records the command's success. A command at a site with a faulty clock is not checked. */
    public Runnable beginCommand(Cluster cluster, int site, String command, List<List<String>> rows) {
        boolean isClose = command.equals("close");
        if (!(isClose || command.equals("accounts.disable")) || !hasValidClocks(cluster, site)) {
            return () -> {};
        }
        List<String> arguments = rows.getFirst();
        long sendNanos = cluster.getScheduler().getWallNanos();
        return () -> cluster.getNodes(site).stream()
                .filter(SimulatedNode::isRunning)
                .map(node -> node.getNode().getContext().getReferenceData())
                .max(Comparator.comparingLong(ReferenceData::getVersion))
                .filter(_ -> hasValidClocks(cluster, site))
                .ifPresent(data -> {
                    Account account = isClose ? null : data.findAccount(arguments.getFirst());
                    changes.add(new Change(
                            site,
                            getSequence(data, site),
                            sendNanos,
                            account == null ? ALL_ACCOUNTS : account.id(),
                            !isClose || arguments.contains("cancel-postings")));
                });
    }

    void checkCommit(CommittedEvent committed, Shard shard, long trueWallNanos) {
        Event event = committed.event();
        RequestKey request = new RequestKey(event.getAccountId(), event.getRequestId());
        if (RequestChecker.isStart(event) && shard.getEngine().getRulesVersion() >= FIRST_RULES_VERSION) {
            starts.put(request, new Start(committed.id().origin(), trueWallNanos, event.getTimestamp()));
        }
        ReferenceData data = shard.getNodeContext().getReferenceData();
        // A replacement does not run the changes that had ended when it started.
        if (event.getType() != EventType.FILL
                || committed.getIncarnation() > 0
                || shard.getEngine().getControlVersion() < data.getVersion()) {
            return;
        }
        RequestKey posting = new RequestKey(event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID));
        for (Change change : changes) {
            if (getSequence(data, change.site()) >= change.sequence()) {
                checkNotCovered(committed, request, change);
                if (change.coversPostings()) {
                    checkNotCovered(committed, posting, change);
                }
            }
        }
    }

    /** Another site's posting is covered only if its timestamp is earlier whatever the clocks' offsets. Its own site ends the rest. */
    private void checkNotCovered(CommittedEvent fill, RequestKey target, Change change) {
        Start start = starts.get(target);
        if (start != null && (change.accountId() == ALL_ACCOUNTS || change.accountId() == target.accountId())) {
            require(
                    start.site() == fill.id().origin()
                            ? start.trueWallNanos() >= change.sendNanos()
                            : start.timestamp() >= change.sendNanos() - 3 * MAX_OFFSET_NANOS,
                    "%s fills %s, which was accepted before %s",
                    fill,
                    target,
                    change);
        }
    }

    private static boolean hasValidClocks(Cluster cluster, int site) {
        return cluster.getNodes(site).stream()
                .allMatch(node -> Math.abs(node.getClock().getOffsetNanos()) <= MAX_OFFSET_NANOS);
    }

    private static int getSequence(ReferenceData data, int site) {
        RestrictionVersion version = data.getRestrictionVersion();
        return site == 0 ? version.sequenceA() : site == 1 ? version.sequenceB() : version.sequenceC();
    }
}
