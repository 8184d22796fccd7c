package dev.mulberry.node.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The immutable table of the firms that accounts name, with the accounts of each. */
public final class Firms {
    public static final Firms EMPTY =
            new Firms(new NameTable<>(Firm::id, Firm::name).withRows(List.of(Firm.NONE)), Map.of(), new byte[0][]);

    private static final byte[] NO_NAME = {};

    private final NameTable<Firm> firms;
    private final Map<Firm, List<Account>> accountsByFirm;

    /** Empty if no account has a firm. */
    private final byte[][] encodedNamesByAccountId;

    private Firms(NameTable<Firm> firms, Map<Firm, List<Account>> accountsByFirm, byte[][] encodedNamesByAccountId) {
        this.encodedNamesByAccountId = encodedNamesByAccountId;
        this.firms = firms;
        this.accountsByFirm = accountsByFirm;
    }

    /** Returns {@link Firm#NONE} for the empty name. */
    public @Nullable Firm findFirm(String name) {
        return firms.findByName(name);
    }

    /** Returns all firms, indexed by id. The first is {@link Firm#NONE}. */
    public List<Firm> getFirms() {
        return firms.getRows();
    }

    public boolean hasFirms() {
        return encodedNamesByAccountId.length > 0;
    }

    /** Returns the name of the account's firm in UTF-8, which is empty if it has none. The caller must not modify it. */
    public byte[] getEncodedName(int accountId) {
        return accountId >= 0 && accountId < encodedNamesByAccountId.length
                ? encodedNamesByAccountId[accountId]
                : NO_NAME;
    }

    /** Returns the accounts of {@code firm}, in id order. */
    public List<Account> getAccounts(Firm firm) {
        return accountsByFirm.getOrDefault(firm, List.of());
    }

    /** Returns the table of {@code allAccounts}, whose new firms must continue the existing ids. */
    Firms withAccounts(List<Account> allAccounts) {
        Map<Firm, List<Account>> newAccountsByFirm =
                allAccounts.stream().collect(Collectors.groupingBy(Account::firm, Collectors.toUnmodifiableList()));
        List<Firm> sortedFirms = newAccountsByFirm.keySet().stream()
                .sorted(Comparator.comparingInt(Firm::id))
                .toList();
        byte[][] encodedNames = new byte[sortedFirms.stream().allMatch(Firm::isNone) ? 0 : allAccounts.size()][];
        if (encodedNames.length > 0) {
            newAccountsByFirm.forEach((firm, accounts) -> {
                byte[] name = firm.name().getBytes(UTF_8);
                accounts.forEach(account -> encodedNames[account.id()] = name);
            });
        }
        return new Firms(firms.withRows(sortedFirms), newAccountsByFirm, encodedNames);
    }
}
