package dev.mulberry.cli.reference;

import dev.mulberry.client.model.CounterpartyDefinition;
import dev.mulberry.csv.CsvFile;
import dev.mulberry.csv.CsvRow;
import dev.mulberry.node.control.AccountRow;
import dev.mulberry.node.reference.FirmNames;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Protocol;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Reads the CSV file of counterparty permissions, and checks all of it against the venue's firms. */
public final class CounterpartyFile {
    public static final String DEALER_FIRM = "dealer_firm";
    public static final String CLIENT_FIRM = "client_firm";
    public static final String ALLOWED = "allowed";

    private static final Set<String> TRUE_WORDS = Set.of("true", "yes", "y", "1");
    private static final Set<String> FALSE_WORDS = Set.of("false", "no", "n", "0");

    private final FirmNames firmNames = new FirmNames();
    private final Set<String> dealerFirms = new HashSet<>();

    public CounterpartyFile(List<AccountRow> accounts) {
        for (AccountRow account : accounts) {
            firmNames.addName(account.firm());
            if (account.role() == AccountRole.DEALER) {
                dealerFirms.add(account.firm());
            }
        }
    }

    public List<CounterpartyDefinition> readPermissions(
            Path file, List<String> ignoredColumns, Consumer<String> noteOutput) throws IOException {
        Map<List<String>, CounterpartyDefinition> permissionsByPair = new LinkedHashMap<>();
        List<String> notes =
                CsvFile.readRows(file, List.of(DEALER_FIRM, CLIENT_FIRM, ALLOWED), List.of(), ignoredColumns, row -> {
                    CounterpartyDefinition permission = parsePermission(row);
                    List<String> pair = List.of(permission.dealerFirm(), permission.clientFirm());
                    if (!permission.equals(permissionsByPair.computeIfAbsent(pair, _ -> permission))) {
                        throw new IllegalArgumentException("client firm '" + permission.clientFirm()
                                + "' of dealer firm '" + permission.dealerFirm() + "' is both allowed and blocked");
                    }
                });
        notes.forEach(noteOutput);
        return ReferenceFiles.requireRows(file, List.copyOf(permissionsByPair.values()));
    }

    private CounterpartyDefinition parsePermission(CsvRow row) {
        String dealerFirm = findFirm(row, DEALER_FIRM);
        if (!dealerFirms.contains(dealerFirm)) {
            throw new IllegalArgumentException(
                    DEALER_FIRM + " '" + dealerFirm + "' has no account with the role dealer");
        }
        String clientFirm =
                row.getText(CLIENT_FIRM).equals(Protocol.ALL_FIRMS) ? Protocol.ALL_FIRMS : findFirm(row, CLIENT_FIRM);
        String word = row.getRequiredText(ALLOWED).toLowerCase(Locale.ROOT);
        boolean allowed = TRUE_WORDS.contains(word);
        if (!allowed && !FALSE_WORDS.contains(word)) {
            throw new IllegalArgumentException(
                    ALLOWED + " '" + row.getText(ALLOWED) + "' is not true or false, yes or no, or 1 or 0");
        }
        if (allowed && clientFirm.equals(dealerFirm)) {
            throw new IllegalArgumentException("firm '" + dealerFirm + "' never trades with itself; remove the row");
        }
        return new CounterpartyDefinition(dealerFirm, clientFirm, allowed);
    }

    private String findFirm(CsvRow row, String column) {
        String name = row.getRequiredText(column);
        String firm = firmNames.findName(name);
        if (firm == null || firm.isEmpty()) {
            throw new IllegalArgumentException(
                    column + " '" + name + "' is not the firm of any account; mulberry accounts list shows the firms");
        }
        return firm;
    }
}
