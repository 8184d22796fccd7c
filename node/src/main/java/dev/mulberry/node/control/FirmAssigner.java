package dev.mulberry.node.control;

import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.reference.Firms;
import dev.mulberry.protocol.AccountRoles;
import java.util.Map;
import java.util.TreeMap;

/** Gives the accounts of one command their firms, and numbers the firms that are new. Single-use. */
final class FirmAssigner {
    private final Map<String, Firm> firmsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final int existingCount;

    FirmAssigner(Firms firms) {
        firms.getFirms().forEach(firm -> firmsByName.put(firm.name(), firm));
        existingCount = firmsByName.size();
    }

    /**
     * Returns {@code account} with the firm of the argument at {@code index}. An empty one keeps the account's firm.
     */
    Account assignFirm(Account account, Arguments row, int index) {
        if (row.getText(index).isEmpty()) {
            return account;
        }
        String name = row.parseArgument(index, "firm of " + account.name(), Firm::requireValidName);
        if (AccountRoles.readsAllAccounts(account.role())) {
            throw new CommandException("account " + account.name() + " has role " + account.role()
                    + ", which reads the data of every firm, so it cannot have the firm '" + name + "'");
        }
        if (!account.firm().isNone() && !account.firm().name().equals(name)) {
            throw new CommandException("account " + account.name() + " has the firm '"
                    + account.firm().name() + "', which cannot change to '" + name
                    + "'; disable the account and create another");
        }
        Firm firm = firmsByName.computeIfAbsent(name, _ -> new Firm(firmsByName.size(), name));
        if (!firm.name().equals(name)) {
            throw new CommandException("firm '" + name + "' differs from '" + firm.name() + "' only in letter case");
        }
        return account.withFirm(firm);
    }

    int countNewFirms() {
        return firmsByName.size() - existingCount;
    }
}
