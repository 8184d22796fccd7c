package dev.mulberry.node.control;

import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Commits operators' edits on a site's control leader. An edit is evaluated only while nothing is unapplied, so it
 * always sees the result of the one before it.
 */
final class ChangeWriter {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final class Job {
        final boolean writerOnly;
        final Consumer<ChangeSet> edit;
        final long expiryNanos;
        final CompletableFuture<Long> result = new CompletableFuture<>();
        boolean proposed;

        Job(boolean writerOnly, Consumer<ChangeSet> edit, long expiryNanos) {
            this.writerOnly = writerOnly;
            this.edit = edit;
            this.expiryNanos = expiryNanos;
        }
    }

    private final int site;
    private final LoopContext loop;
    private final ControlGroup group;
    private final ReferenceState state;
    private final ChangeExchange exchange;

    /** Bounded by the number of commands that {@link CommandServer} runs at once. */
    private final List<Job> jobs = new ArrayList<>();

    /** Not the last change of the log: that may be an import, which other sites hold without this site's edits. */
    private long lastProposedChangeId;

    ChangeWriter(int site, LoopContext loop, ControlGroup group, ReferenceState state, ChangeExchange exchange) {
        this.site = site;
        this.loop = loop;
        this.group = group;
        this.state = state;
        this.exchange = exchange;
    }

    /**
     * Returns a future for the id of a change that follows all of {@code edit}'s. It is cancelled if this node stops
     * leading.
     *
     * @param writerOnly whether only the venue's writer site may make this edit
     */
    CompletableFuture<Long> commitEdit(boolean writerOnly, Consumer<ChangeSet> edit) {
        Job job = new Job(writerOnly, edit, loop.getTimeSource().getMonotonicNanos() + TIMEOUT_NANOS);
        jobs.add(job);
        loop.wake();
        return job.result;
    }

    void cancelEdits() {
        List.copyOf(jobs).forEach(job -> job.result.cancel(false));
    }

    long poll(long nowNanos) {
        if (group.getReplica().isLeader() && !group.hasUnappliedChanges()) {
            if (group.getLog().getChanges().isEmpty()) {
                proposeEdit(changes -> changes.foundSite(site));
            } else if (!state.isInstallationComplete()
                    && !state.getData().isOwnInstallationRetired()
                    && exchange.hasCaughtUpWithAnotherSite()) {
                proposeEdit(this::completeInstallation);
            } else if (state.hasUnpublishedDefinitions() && isWriterSite() && exchange.areDefinitionsConfirmed()) {
                proposeEdit(ChangeSet::publishDefinitions);
            }
        }
        if (jobs.isEmpty()) {
            return Loop.NO_DEADLINE;
        }
        for (Job job : List.copyOf(jobs)) {
            if (!job.result.isDone()) {
                advanceJob(job, nowNanos);
            }
        }
        jobs.removeIf(job -> job.result.isDone());
        return jobs.isEmpty() ? Loop.NO_DEADLINE : jobs.getFirst().expiryNanos;
    }

    private void completeInstallation(ChangeSet changes) {
        if (changes.getData().getSiteState(site).incarnation() > 0) {
            changes.clearNodeStates(site);
        }
        changes.completeInstallation();
    }

    private void advanceJob(Job job, long nowNanos) {
        boolean settled = !group.hasUnappliedChanges() && !(job.writerOnly && state.hasUnpublishedDefinitions());
        if (!group.isLeader() || !exchange.isSiteAdmitted() || (job.writerOnly && !isWriterSite())) {
            job.result.cancel(false);
        } else if (settled && job.proposed) {
            job.result.complete(lastProposedChangeId);
        } else if (nowNanos >= job.expiryNanos) {
            job.result.completeExceptionally(describeTimeout(job));
        } else if (settled && (!job.writerOnly || exchange.holdsAllEarlierWrites())) {
            try {
                job.proposed = proposeEdit(job.edit);
                if (!job.proposed) {
                    job.result.cancel(false);
                }
                loop.wake();
            } catch (CommandException e) {
                job.result.completeExceptionally(e);
            }
        }
    }

    private CommandException describeTimeout(Job job) {
        String siteName = NodeId.formatSiteName(site);
        return job.proposed
                ? new CommandException(
                        Reason.OUTCOME_UNKNOWN,
                        "site " + siteName + " could not replicate the change; it takes effect once that succeeds")
                : new CommandException(
                        Reason.UNAVAILABLE,
                        "site " + siteName
                                + " writes reference data and cannot reach the other sites; restore the links, or retire a lost site");
    }

    private boolean proposeEdit(Consumer<ChangeSet> edit) {
        if (state.isBlocked()) {
            return false;
        }
        ChangeSet changes = new ChangeSet(state, loop.getRandom());
        edit.accept(changes);
        if (changes.getChanges().isEmpty()) {
            // A resent command changes nothing, but needs a change of this site to wait for.
            changes.completeCommand(loop.getRandom().nextLong());
        }
        if (!changes.getChanges().stream().allMatch(group::proposeChange)) {
            return false;
        }
        lastProposedChangeId = changes.getChanges().getLast().getId();
        return true;
    }

    private boolean isWriterSite() {
        return state.getData().getWriterSite() == site;
    }
}
