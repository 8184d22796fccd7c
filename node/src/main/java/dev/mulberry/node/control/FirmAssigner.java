package dev.mulberry.node.control;

import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.reference.FirmNames;
import dev.mulberry.node.reference.Firms;
import dev.mulberry.protocol.AccountRoles;
import java.util.HashMap;
import java.util.Map;

/** Gives the accounts of one command their firms, and numbers the firms that are new. Single-use. */
final class FirmAssigner {
    private final Map<String, Firm> firmsByName = new HashMap<>();
    private final FirmNames names;
    private final int existingCount;

    FirmAssigner(Firms firms) {
        firms.getFirms().forEach(firm -> firmsByName.put(firm.name(), firm));
        names = firms.indexNames();
        existingCount = firmsByName.size();
    }

    /**
     * Returns {@code account} with the firm of the argument at {@code index}. An empty one keeps the account's firm.
     */
    Account assignFirm(Account account, Arguments row, int index) {
        if (row.getText(index).isEmpty()) {
            return account;
        }
        String name = row.parseArgument(
                index,
                "firm of " + account.name(),
                spelling -> names.resolveName(spelling, account.firm().name()));
        if (AccountRoles.readsAllAccounts(account.role())) {
            throw new CommandException("account " + account.name() + " has role " + account.role()
                    + ", which reads the data of every firm, so it cannot have the firm '" + name + "'");
        }
        if (!account.firm().isNone() && !account.firm().name().equals(name)) {
            throw new CommandException("account " + account.name() + " has the firm '"
                    + account.firm().name() + "', which cannot change to '" + name
                    + "'; disable the account and create another");
        }
        names.addName(name);
        return account.withFirm(firmsByName.computeIfAbsent(name, _ -> new Firm(firmsByName.size(), name)));
    }

    int countNewFirms() {
        return firmsByName.size() - existingCount;
    }
}
