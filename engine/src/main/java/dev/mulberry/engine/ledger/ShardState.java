package dev.mulberry.engine.ledger;

import dev.mulberry.engine.allowance.Allowances;
import dev.mulberry.engine.idempotency.RequestTable;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.site.Contacts;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.FrontierSamples;
import dev.mulberry.engine.site.ImportArrivals;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.WorkBudget;
import dev.mulberry.protocol.PostingState;

/** The parts of a shard's state that its components share. */
public record ShardState(
        EngineSettings settings,
        StateStore store,
        ShardClock clock,
        OriginLogs logs,
        Membership membership,
        Contacts contacts,
        Controls controls,
        Books books,
        Postings postings,
        Transitions transitions,
        Escrow escrow,
        Reserves reserves,
        PendingRequests pending,
        RequestTable requests,
        Withdrawals withdrawals,
        RecentTransfers recentTransfers,
        FrontierSamples frontierSamples,
        ImportArrivals importArrivals,
        Busts busts,
        Allowances allowances,
        WorkBudget budget) {
    public static ShardState createEmpty(EngineSettings settings) {
        int site = settings.site();
        StateStore store = new StateStore();
        ShardClock clock = new ShardClock(store);
        OriginLogs logs = new OriginLogs(store, site);
        Membership membership = new Membership(store, logs, site, settings.siteCount());
        Books books = new Books(store);
        Postings postings = new Postings(store, books, settings.maxRetainedRequests());
        Controls controls = new Controls(store);
        Transitions transitions = new Transitions(store, controls);
        Escrow escrow = new Escrow(store, postings, transitions, site);
        CancelScopes cancelScopes = new CancelScopes(store, logs, membership, settings);
        WorkBudget budget = new WorkBudget();
        return new ShardState(
                settings,
                store,
                clock,
                logs,
                membership,
                new Contacts(store, membership),
                controls,
                books,
                postings,
                transitions,
                escrow,
                new Reserves(store, logs, membership, escrow, site),
                new PendingRequests(store, logs, transitions, controls, budget, site),
                new RequestTable(store, clock, logs, membership, controls, settings),
                new Withdrawals(store, cancelScopes, postings, controls, settings),
                new RecentTransfers(store, logs, membership),
                new FrontierSamples(store, clock, logs, membership, site, settings.siteCount()),
                new ImportArrivals(store, logs, site),
                new Busts(store),
                new Allowances(store, clock, controls, membership, settings),
                budget);
    }

    public long getMaxRoundTripNanos() {
        return contacts.getMaxRoundTripNanos(getLocalSite(), controls.getRulesVersion());
    }

    /**
     * Returns whether the current entry's work is limited by {@link #budget}. Earlier rules count steps of any size.
     */
    public boolean hasRowBudget() {
        return controls.getRulesVersion() >= WorkBudget.FIRST_RULES_VERSION;
    }

    /** Returns whether a park or release can be chosen soon: no vote is outstanding, and a peer is available. */
    public boolean isReserveUsable() {
        return reserves.isLocalReserveUsable()
                && (contacts.getAvailableSites() & Sites.getPeerSet(getLocalSite())) != Sites.EMPTY_SET;
    }

    /**
     * Returns false if the client firm may certainly trade every posting, so that the sums of a book are exact for it.
     */
    public boolean mayBlockFirm(int clientFirmId) {
        return controls.getCounterparties().mayBlockFirm(clientFirmId);
    }

    /** Returns whether the client firm may not trade {@code posting}. */
    public boolean isBlocked(int clientFirmId, int posting) {
        return mayBlockFirm(clientFirmId)
                && controls.getCounterparties().isBlocked(clientFirmId, postings.getAccountId(posting));
    }

    public PostingState getPostingState(int posting) {
        if (postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED | Postings.FLAG_STOPPED | Postings.FLAG_WITHDRAWN)
                || withdrawals.coversPosting(posting)) {
            return PostingState.CANCEL_PENDING;
        }
        if (postings.hasAnyFlag(posting, Postings.FLAG_FROZEN)) {
            return PostingState.AMEND_PENDING;
        }
        return postings.hasAnyFlag(posting, Postings.FLAG_SUSPENDED | Postings.FLAG_HELD)
                ? PostingState.SUSPENDED
                : PostingState.ACTIVE;
    }

    public int getLocalSite() {
        return settings.site();
    }
}
