package dev.mulberry.simulator.check;

import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.node.runtime.NodeId;
import org.jspecify.annotations.Nullable;

/** One attempt of a close or disable. Times are true times. */
final class OperatorCommand {
    static final int ALL_ACCOUNTS = -1;

    /** Earlier rules ignore the id of a command. */
    static final int ID_RULES_VERSION = 6;

    /** What a close or disable ends: the orders of {@code accountId}, and perhaps its postings. */
    record Scope(int accountId, boolean coversPostings) {
        boolean coversRequest(int requestAccountId, boolean isPosting) {
            return (accountId == ALL_ACCOUNTS || accountId == requestAccountId) && (coversPostings || !isPosting);
        }
    }

    final int site;
    final Scope scope;
    final long sendNanos;
    final RestrictionVersion versionAtSend;

    /** The operator's {@code --id}, or empty if the site draws one. */
    final String id;

    /** Whether {@link #site} had the rules that honour {@link #id}. */
    final boolean hasId;

    /** The version of {@link #site} at the success of this attempt or, if it failed, of a later one. */
    @Nullable
    RestrictionVersion versionAtAnswer;

    boolean hasFailed;

    /**
     * Whether a rolled-back site gave the change a sequence number that another site already has. No other site imports
     * it.
     */
    boolean reusesSequence;

    OperatorCommand(int site, Scope scope, String id, boolean hasId, long sendNanos, RestrictionVersion versionAtSend) {
        this.site = site;
        this.scope = scope;
        this.id = id;
        this.hasId = hasId;
        this.sendNanos = sendNanos;
        this.versionAtSend = versionAtSend;
    }

    static int getSequence(RestrictionVersion version, int site) {
        return site == 0 ? version.sequenceA() : site == 1 ? version.sequenceB() : version.sequenceC();
    }

    static RestrictionVersion mergeVersions(RestrictionVersion first, RestrictionVersion second) {
        return first.withChange(0, second.sequenceA())
                .withChange(1, second.sequenceB())
                .withChange(2, second.sequenceC());
    }

    boolean canReachSite(int otherSite) {
        return !reusesSequence || otherSite == site;
    }

    /** Returns whether {@code version} certainly includes any change that this attempt has made. */
    boolean isIncludedIn(RestrictionVersion version) {
        return versionAtAnswer != null && getSequence(version, site) >= getSequence(versionAtAnswer, site);
    }

    /** Returns whether {@code version} certainly lacks that change. */
    boolean isAbsentFrom(RestrictionVersion version) {
        return getSequence(version, site) <= getSequence(versionAtSend, site);
    }

    @Override
    public String toString() {
        return "the command for " + scope + " with id '" + id + "' that site " + NodeId.formatSiteName(site)
                + " was sent at " + sendNanos;
    }
}
