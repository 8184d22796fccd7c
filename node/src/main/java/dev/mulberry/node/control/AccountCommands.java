package dev.mulberry.node.control;

import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.control.ReferenceState.Restriction;
import dev.mulberry.node.control.codec.RestrictionKind;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Secrets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** The operator commands for accounts. */
final class AccountCommands {

    private static final int LIST_PAGE_SIZE = 2500;

    /** A site of an earlier release would stop at a viewer, and drop a firm. */
    private static final int FIRM_RULES_VERSION = 6;

    private AccountCommands() {}

    static void registerCommands(ControlLoop control, NodeContext node) {
        control.registerEdit("accounts.load", Scope.WRITER, (rows, changes) -> loadAccounts(rows, changes, node));
        control.registerEdit("accounts.limit", Scope.WRITER, AccountCommands::limitAccount);
        // A writer of release 0.6.0 would ignore a suspension timeout or a firm, and refuses these names instead.
        control.registerEdit("accounts.define", Scope.WRITER, (rows, changes) -> loadAccounts(rows, changes, node));
        control.registerEdit("accounts.define-limits", Scope.WRITER, AccountCommands::limitAccount);
        control.registerEdit("accounts.rotate", Scope.WRITER, (rows, changes) -> {
            Account account = findEditableAccount(Arguments.requireOneRow(rows), changes);
            changes.defineAccounts(List.of(account.withSecretHash(hashNewSecret(rows.getFirst(), 1))));
            return "rotated the secret of " + account.name();
        });
        control.registerEdit("accounts.disable", Scope.SITE_LEADER, (rows, changes) -> {
            Account account = findEditableAccount(Arguments.requireOneRow(rows), changes);
            Optional<String> id = changes.disableAccount(
                    account.id(),
                    rows.getFirst().getText(1),
                    node.getSiteState().getSiteRulesVersion());
            return "disabled " + account.name() + WithdrawalIds.describeId(id);
        });
        control.registerEdit("accounts.enable", Scope.SITE_LEADER, (rows, changes) -> {
            Account account = findEditableAccount(Arguments.requireOneRow(rows), changes);
            changes.removeRestriction(new Restriction(RestrictionKind.ACCOUNT_DISABLE, account.id()));
            return "enabled " + account.name();
        });
        control.registerCommand(
                "accounts.list",
                Scope.NODE,
                rows -> CompletableFuture.completedFuture(listAccounts(control.getLoadedData(), rows.getFirst())));
    }

    /**
     * Rows are name, role, secret, the two limits, "new" if the secret must take effect, the suspension timeout and the
     * firm. A reloaded file must not revive a rotated secret, so it is kept.
     */
    private static String loadAccounts(List<Arguments> rows, ChangeSet changes, NodeContext node) {
        ReferenceData data = changes.getData();
        Map<String, Account> accountsByName = new LinkedHashMap<>();
        FirmAssigner firms = new FirmAssigner(data.getFirms());
        SortedSet<String> limitedDealerFirms = new TreeSet<>();
        int createdCount = 0;
        for (Arguments row : rows) {
            String name = row.parseArgument(0, "account", Account::requireValidName);
            AccountRole role = parseRole(name, row.getText(1));
            Account account = data.findAccount(name);
            if (account == null) {
                account = new Account(data.getAccounts().size() + createdCount++, name, role, hashNewSecret(row, 2));
            } else if (account.role() != role) {
                throw new CommandException(
                        "account " + name + " has role " + account.role() + ", which cannot change to " + role);
            } else if (row.getText(5).equals("new") && !account.secretHash().matchesSecret(row.getText(2))) {
                throw new CommandException(
                        "account " + name
                                + " was created meanwhile with another secret, so the one just generated does not work; use the secrets file of the earlier load");
            }
            Account limited = firms.assignFirm(applySuspensionTimeout(applyLimits(account, row, 3), row, 6), row, 7);
            if ((role == AccountRole.VIEWER || !limited.firm().isNone())
                    && node.getSiteState().getSiteRulesVersion() < FIRM_RULES_VERSION) {
                throw new CommandException(
                        Reason.UNSUPPORTED_VERSION,
                        "account " + name
                                + " has a firm or the role viewer, which need every node upgraded from 0.6.0");
            }
            if (!limited.equals(account)) {
                requireEditable(name);
            }
            if (role == AccountRole.DEALER
                    && data.getDailyLimit(limited.firm().id()).active()) {
                limitedDealerFirms.add(limited.firm().name());
            }
            if (accountsByName.put(name, limited) != null) {
                throw new CommandException("account " + name + " is listed twice");
            }
        }
        changes.defineAccounts(List.copyOf(accountsByName.values()));
        return "created " + createdCount + " accounts; " + (rows.size() - createdCount)
                + " existed and keep their secrets"
                + (firms.countNewFirms() == 0 ? "" : "; created " + firms.countNewFirms() + " firms")
                + FirmLimitCommand.describeUncountedPostings(limitedDealerFirms);
    }

    private static String limitAccount(List<Arguments> rows, ChangeSet changes) {
        Arguments row = Arguments.requireOneRow(rows);
        Account account = applyLimits(findEditableAccount(row, changes), row, 1);
        account = applySuspensionTimeout(account, row, 3);
        changes.defineAccounts(List.of(account));
        return account.name() + " has max_quantity " + account.maxQuantity() + ", max_requests_per_second "
                + account.maxRequestsPerSecond() + " and suspend_after_ms " + account.suspendAfterMillis()
                + " (0 is unlimited)";
    }

    private static List<AccountRow> listAccounts(ReferenceData data, Arguments arguments) {
        return data.getAccounts().stream()
                .skip(arguments.getNumber(0, "first account id", Integer.MAX_VALUE, 0))
                .limit(LIST_PAGE_SIZE)
                .map(account -> new AccountRow(
                        account.id(),
                        account.name(),
                        account.role(),
                        account.maxQuantity(),
                        account.maxRequestsPerSecond(),
                        account.suspendAfterMillis(),
                        data.isDisabled(account.id()),
                        account.firm().name()))
                .toList();
    }

    private static Account findEditableAccount(Arguments arguments, ChangeSet changes) {
        String name = arguments.getText(0);
        requireEditable(name);
        Account account = changes.getData().findAccount(name);
        if (account == null) {
            throw new CommandException("there is no account '" + name + "'");
        }
        return account;
    }

    private static void requireEditable(String name) {
        if (name.equals(ReferenceData.INITIAL_OPERATOR_NAME)) {
            // It must log on while the control group is down, when no node could know of such a change.
            throw new CommandException(
                    Reason.NOT_PERMITTED,
                    "account '" + name + "' is defined by the cluster configuration; change it there");
        }
    }

    private static Account applyLimits(Account account, Arguments row, int firstIndex) {
        return account.withLimits(
                row.getNumber(firstIndex, "max_quantity of " + account.name(), Long.MAX_VALUE, account.maxQuantity()),
                (int) row.getNumber(
                        firstIndex + 1,
                        "max_requests_per_second of " + account.name(),
                        Integer.MAX_VALUE,
                        account.maxRequestsPerSecond()));
    }

    private static Account applySuspensionTimeout(Account account, Arguments row, int index) {
        return account.withSuspendAfterMillis((int) row.getNumber(
                index, "suspend_after_ms of " + account.name(), Integer.MAX_VALUE, account.suspendAfterMillis()));
    }

    private static AccountRole parseRole(String name, String role) {
        return AccountRoles.ALL.stream()
                .filter(candidate -> candidate.name().equalsIgnoreCase(role))
                .findAny()
                .orElseThrow(() -> new CommandException(
                        "role '" + role + "' of account " + name + " must be trader, dealer, operator or viewer"));
    }

    private static SecretHash hashNewSecret(Arguments row, int index) {
        return SecretHash.hashSecret(
                row.parseArgument(index, "secret of " + row.getText(0), Secrets::requireValidSecret));
    }
}
