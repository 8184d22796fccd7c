package dev.mulberry.node.reference;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The immutable table of the firms that accounts name, with the accounts of each. */
public final class Firms {
    static final Firms EMPTY = new Firms(new NameTable<>(Firm::id, Firm::name).withRows(List.of(Firm.NONE)), Map.of());

    private final NameTable<Firm> firms;
    private final Map<Firm, List<Account>> accountsByFirm;

    private Firms(NameTable<Firm> firms, Map<Firm, List<Account>> accountsByFirm) {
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
        return new Firms(firms.withRows(sortedFirms), newAccountsByFirm);
    }
}
