package dev.mulberry.node.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.protocol.AccountRole;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The immutable table of the firms that accounts name, with the accounts of each. */
public final class Firms {
    public static final Firms EMPTY = new Firms(
            new NameTable<>(Firm::id, Firm::name).withRows(List.of(Firm.NONE)),
            List.of(),
            new PagedList<>(),
            new PagedList<>());

    private static final byte[] NO_NAME = {};
    private static final int[] NO_IDS = {};

    private final NameTable<Firm> firms;
    private final List<Account> accounts;

    /** Each is ascending. */
    private final PagedList<int[]> accountIdsByFirmId;

    /** Empty if no account has had a firm. */
    private final PagedList<byte[]> encodedNamesByAccountId;

    /** Built at the first lookup that has no exact match. */
    private volatile @Nullable FirmNames spellings;

    private Firms(
            NameTable<Firm> firms,
            List<Account> accounts,
            PagedList<int[]> accountIdsByFirmId,
            PagedList<byte[]> encodedNamesByAccountId) {
        this.firms = firms;
        this.accounts = accounts;
        this.accountIdsByFirmId = accountIdsByFirmId;
        this.encodedNamesByAccountId = encodedNamesByAccountId;
    }

    /** Returns {@link Firm#NONE} for the empty name. It accepts {@linkplain FirmNames#findName other spellings}. */
    public @Nullable Firm findFirm(String name) {
        Firm firm = firms.findByName(name);
        if (firm != null) {
            return firm;
        }
        FirmNames names = spellings;
        if (names == null) {
            names = indexNames();
            spellings = names;
        }
        String storedName = names.findName(name);
        return storedName == null ? null : firms.findByName(storedName);
    }

    /** Returns a new index of the names of all firms. */
    public FirmNames indexNames() {
        FirmNames names = new FirmNames();
        getFirms().stream().filter(firm -> !firm.isNone()).forEach(firm -> names.addName(firm.name()));
        return names;
    }

    /** Returns all firms, indexed by id. The first is {@link Firm#NONE}. */
    public List<Firm> getFirms() {
        return firms.getRows();
    }

    public boolean hasFirms() {
        return !encodedNamesByAccountId.isEmpty();
    }

    /**
     * Returns the name of the account's firm in UTF-8, which is empty if it has none. The caller must not modify it.
     */
    public byte[] getEncodedName(int accountId) {
        return Objects.requireNonNullElse(encodedNamesByAccountId.findElement(accountId), NO_NAME);
    }

    /** Returns a new list of the accounts of {@code firm}, in id order. */
    public List<Account> getAccounts(Firm firm) {
        return Arrays.stream(getAccountIds(firm)).mapToObj(accounts::get).toList();
    }

    public int countAccounts(Firm firm) {
        return getAccountIds(firm).length;
    }

    public int countAccounts(Firm firm, AccountRole role) {
        return (int) Arrays.stream(getAccountIds(firm))
                .filter(id -> accounts.get(id).role() == role)
                .count();
    }

    /**
     * Returns the table of {@code allAccounts}, which differ from this one's by {@code changedAccounts}. New firms must
     * continue the existing ids.
     */
    Firms withAccounts(List<Account> allAccounts, List<Account> changedAccounts) {
        SortedMap<Firm, IntArrayList> newIdsByFirm = new TreeMap<>(Comparator.comparingInt(Firm::id));
        for (Account account : changedAccounts) {
            Firm previousFirm =
                    account.id() < accounts.size() ? accounts.get(account.id()).firm() : null;
            if (!account.firm().equals(previousFirm)) {
                newIdsByFirm
                        .computeIfAbsent(account.firm(), _ -> new IntArrayList())
                        .addInt(account.id());
                newIdsByFirm.computeIfAbsent(
                        Objects.requireNonNullElse(previousFirm, account.firm()), _ -> new IntArrayList());
            }
        }
        Map<Integer, int[]> changedIds = new HashMap<>();
        Map<Integer, byte[]> changedNames = new HashMap<>();
        newIdsByFirm.forEach((firm, newIds) -> {
            changedIds.put(
                    firm.id(),
                    IntStream.concat(
                                    Arrays.stream(getAccountIds(firm)),
                                    newIds.stream().mapToInt(Integer::intValue).distinct())
                            .filter(accountId ->
                                    allAccounts.get(accountId).firm().equals(firm))
                            .sorted()
                            .toArray());
            byte[] name = firm.name().getBytes(UTF_8);
            newIds.stream()
                    .filter(accountId -> allAccounts.get(accountId).firm().equals(firm)
                            && !Arrays.equals(name, getEncodedName(accountId)))
                    .forEach(accountId -> changedNames.put(accountId, name));
        });
        return new Firms(
                firms.withRows(List.copyOf(newIdsByFirm.keySet())),
                allAccounts,
                accountIdsByFirmId.withElements(changedIds),
                encodedNamesByAccountId.withElements(changedNames));
    }

    private int[] getAccountIds(Firm firm) {
        return Objects.requireNonNullElse(accountIdsByFirmId.findElement(firm.id()), NO_IDS);
    }
}
