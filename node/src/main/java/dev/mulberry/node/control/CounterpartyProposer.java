package dev.mulberry.node.control;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.site.Counterparties;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.DealerPermissions;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.shard.Shard;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Proposes the accounts' firms and the counterparty permissions that the engine of a shard's leader lacks. */
final class CounterpartyProposer {
    private static final int ACCOUNTS_PER_COMMAND = 512;

    private final Shard shard;
    private final CommandWriter commands;

    /** With {@link #proposedFirmlessCount}, it identifies all accounts' firms: an account gets a firm at most once. */
    private int proposedAccountCount;

    private int proposedFirmlessCount;
    private Map<Integer, DealerPermissions> proposedPermissions = Map.of();

    CounterpartyProposer(Shard shard, CommandWriter commands) {
        this.shard = shard;
        this.commands = commands;
    }

    void forgetProposals() {
        proposedAccountCount = 0;
        proposedPermissions = Map.of();
    }

    /** The engine must have applied the proposals for other versions of {@code data}. */
    @SuppressWarnings("ReferenceEquality") // Unchanged permissions are the same object.
    void proposeDifference(ReferenceData data) {
        if (shard.getNodeContext().getSiteState().getSiteRulesVersion() < Counterparties.FIRST_RULES_VERSION) {
            return;
        }
        int firmlessCount = data.getFirms().countAccounts(Firm.NONE);
        boolean hasNewAccounts = data.getAccounts().size() != proposedAccountCount;
        if (hasNewAccounts || firmlessCount != proposedFirmlessCount) {
            proposedAccountCount = data.getAccounts().size();
            proposedFirmlessCount = firmlessCount;
            proposeFirms(data);
        }
        if (data.getDealerPermissions() != proposedPermissions) {
            data.getDealerPermissions().forEach((dealerFirmId, permissions) -> {
                if (permissions != proposedPermissions.get(dealerFirmId)) {
                    proposeRule(data.getVersion(), dealerFirmId, permissions);
                }
            });
            proposedPermissions = data.getDealerPermissions();
        }
        // It comes last, because it admits the new accounts to trading.
        if (hasNewAccounts
                && shard.getEngine().getControls().getCounterparties().getAccountCount() < proposedAccountCount) {
            proposeCommand(
                    commands.writeAccountFirms(data.getVersion(), proposedAccountCount, /* firstAccountId= */ 0));
        }
    }

    private void proposeFirms(ReferenceData data) {
        Counterparties applied = shard.getEngine().getControls().getCounterparties();
        List<Account> accounts = data.getAccounts();
        for (int start = 0; start < accounts.size(); start += ACCOUNTS_PER_COMMAND) {
            List<Account> batch = accounts.subList(start, Math.min(accounts.size(), start + ACCOUNTS_PER_COMMAND));
            if (batch.stream().anyMatch(account -> account.firm().id() != applied.getFirmId(account.id()))) {
                int[] firmIds =
                        batch.stream().mapToInt(account -> account.firm().id()).toArray();
                proposeCommand(commands.writeAccountFirms(data.getVersion(), /* accountCount= */ 0, start, firmIds));
            }
        }
    }

    private void proposeRule(long controlVersion, int dealerFirmId, DealerPermissions permissions) {
        BitSet exceptions = permissions.computeExceptions();
        if (!shard.getEngine()
                .getControls()
                .getCounterparties()
                .hasDealerRule(dealerFirmId, permissions.blocksByDefault(), exceptions)) {
            proposeCommand(
                    commands.writeDealerRule(controlVersion, dealerFirmId, permissions.blocksByDefault(), exceptions));
        }
    }

    private void proposeCommand(int length) {
        shard.propose(commands.getBuffer(), 0, length);
    }
}
