package dev.mulberry.node.feed;

import static dev.mulberry.node.feed.ReportWriter.ALL_ACCOUNTS;

import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.protocol.Reason;
import java.util.List;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The accounts that one report query selects, and the names that its reader may see. Immutable, so a background task
 * can use it.
 *
 * @param readerAccountId whose data the client may see, or {@link ReportWriter#ALL_ACCOUNTS}
 * @param accountId the one selected account, or {@link ReportWriter#ALL_ACCOUNTS}
 * @param firm the selected firm, or {@link Firm#NONE} for all
 */
record ReportScope(ReferenceData referenceData, int readerAccountId, int accountId, Firm firm) {
    /** The encoded size of the longest row of a page's parties. */
    static final int MAX_PARTY_BYTES = 136;

    /** Takes one row of a page's parties. */
    interface PartyWriter {
        void writeParty(int accountId, String accountName, String firmName);
    }

    /** Returns the scope of the names, each of which is empty for all, or rejects the query and returns null. */
    static @Nullable ReportScope resolveNames(
            QueryStep step, long queryId, int readerAccountId, String accountName, String firmName) {
        NodeContext node = step.shard().getNodeContext();
        ReferenceData referenceData = node.getReferenceData();
        Account account = referenceData.findAccount(accountName);
        Firm firm = referenceData.getFirms().findFirm(firmName);
        boolean lacksAccount = !accountName.isEmpty() && account == null;
        // Another account's absence must not change the answer to a reader who may not select it.
        boolean lacksName = firm == null || (lacksAccount && readerAccountId == ALL_ACCOUNTS);
        if (!referenceData.isLoaded()
                || (readerAccountId != ALL_ACCOUNTS && referenceData.findAccount(readerAccountId) == null)
                || (lacksName && !node.isReferenceDataCurrent(referenceData))) {
            rejectForReferenceData(step, queryId);
        } else if (!accountName.isEmpty()
                && readerAccountId != ALL_ACCOUNTS
                && (account == null || account.id() != readerAccountId)) {
            step.sendRejection(
                    queryId, Reason.NOT_PERMITTED, "only an operator or a viewer can select another account");
        } else if (lacksAccount) {
            step.sendRejection(queryId, Reason.INVALID_ARGUMENT, "there is no account '" + accountName + "'");
        } else if (firm == null) {
            step.sendRejection(queryId, Reason.INVALID_ARGUMENT, "there is no firm '" + firmName + "'");
        } else {
            return new ReportScope(
                    referenceData, readerAccountId, account == null ? readerAccountId : account.id(), firm);
        }
        return null;
    }

    /**
     * An import can name an account or instrument before this node has its definition. The client repeats the query.
     */
    static void rejectForReferenceData(QueryStep step, long queryId) {
        step.sendRejection(
                queryId,
                Reason.UNAVAILABLE,
                "the leader of shard " + step.getShardId() + " lacks the latest accounts and instruments");
    }

    boolean isDefined(int rowAccountId, int instrumentId) {
        return referenceData.findAccount(rowAccountId) != null && referenceData.findInstrument(instrumentId) != null;
    }

    /** An account that this node lacks may be of any firm. {@link #isDefined} then rejects the page. */
    boolean matchesFirm(int rowAccountId) {
        Account account = firm.isNone() ? null : referenceData.findAccount(rowAccountId);
        return account == null || account.firm().id() == firm.id();
    }

    String getSymbol(int instrumentId) {
        return referenceData.getInstruments().get(instrumentId).symbol();
    }

    /** A counterparty's account name is its logon name, so a trader or dealer sees only its firm. */
    void writeParties(IntHashSet accountIds, PartyWriter writer) {
        List<Account> accounts = referenceData.getAccounts();
        accountIds.forEachInt(id -> writer.writeParty(
                id,
                readerAccountId == ALL_ACCOUNTS || readerAccountId == id
                        ? accounts.get(id).name()
                        : "",
                accounts.get(id).firm().name()));
    }
}
