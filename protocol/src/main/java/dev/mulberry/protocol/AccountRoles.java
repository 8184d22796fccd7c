package dev.mulberry.protocol;

import java.util.List;

/** What each {@link AccountRole} may do. */
public final class AccountRoles {
    /** The roles that an account can have. */
    public static final List<AccountRole> ALL =
            List.of(AccountRole.TRADER, AccountRole.DEALER, AccountRole.OPERATOR, AccountRole.VIEWER);

    private AccountRoles() {}

    /** Returns whether {@code role} reads the data of every account. Such a role cannot trade, and has no firm. */
    public static boolean readsAllAccounts(AccountRole role) {
        return role == AccountRole.OPERATOR || role == AccountRole.VIEWER;
    }
}
