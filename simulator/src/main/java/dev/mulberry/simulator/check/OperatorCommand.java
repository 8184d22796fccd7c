package dev.mulberry.simulator.check;

import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.node.runtime.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One attempt of a close or disable, or of the resume or enable that ends one. Times are true times. */
final class OperatorCommand {
    static final int ALL_ACCOUNTS = -1;

    /** What a close or disable ends: the orders of {@code accountId}, and perhaps its postings. */
    record Scope(int accountId, boolean coversPostings) {
        static final Scope CLOSE = new Scope(ALL_ACCOUNTS, false);

        boolean coversRequest(int requestAccountId, boolean isPosting) {
            return (accountId == ALL_ACCOUNTS || accountId == requestAccountId) && (coversPostings || !isPosting);
        }

        boolean includesScope(Scope other) {
            return accountId == other.accountId && (coversPostings || !other.coversPostings);
        }
    }

    /** The state at the success of this attempt or, if it failed, of a later one. */
    record Answer(long wallNanos, int closeCount, List<RestrictionVersion> versionsBySite) {}

    final int site;
    final Scope scope;
    final long sendNanos;
    final RestrictionVersion versionAtSend;

    /** The venue was halted, or the account disabled, at {@link #site}. */
    final boolean mayBeRepeat;

    @Nullable
    Answer answer;

    boolean hasFailed;

    OperatorCommand(int site, Scope scope, long sendNanos, ReferenceData dataAtSend) {
        this.site = site;
        this.scope = scope;
        this.sendNanos = sendNanos;
        versionAtSend = dataAtSend.getRestrictionVersion();
        mayBeRepeat = scope.accountId() == ALL_ACCOUNTS
                ? dataAtSend.isVenueHalted()
                : dataAtSend.isDisabled(scope.accountId());
    }

    static int getSequence(RestrictionVersion version, int site) {
        return site == 0 ? version.sequenceA() : site == 1 ? version.sequenceB() : version.sequenceC();
    }

    static RestrictionVersion mergeVersions(RestrictionVersion first, RestrictionVersion second) {
        return first.withChange(0, second.sequenceA())
                .withChange(1, second.sequenceB())
                .withChange(2, second.sequenceC());
    }

    /** Returns whether {@code version} certainly includes any change that this attempt has made. */
    boolean isIncludedIn(RestrictionVersion version) {
        return answer != null
                && getSequence(version, site)
                        >= getSequence(answer.versionsBySite().get(site), site);
    }

    /** Returns whether {@code version} certainly lacks that change. */
    boolean isAbsentFrom(RestrictionVersion version) {
        return getSequence(version, site) <= getSequence(versionAtSend, site);
    }

    @Override
    public String toString() {
        return "the command for " + scope + " that site " + NodeId.formatSiteName(site) + " was sent at " + sendNanos;
    }
}
