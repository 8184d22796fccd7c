package dev.mulberry.node.control;

import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.DealerPermissions;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.CommandBody;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The commands that load, block, unblock and list counterparties. Any site commits them, as it does a halt. */
final class CounterpartyCommands {
    /** Keeps a page of the longest names within the limit of a result. */
    private static final int LIST_PAGE_SIZE = 5000;

    private record FirmSets(BitSet blocked, BitSet allowed) {}

    private final CounterpartyBlocks blocks;
    private final DealerCommands dealerCommands;

    CounterpartyCommands(CounterpartyBlocks blocks, DealerCommands dealerCommands) {
        this.blocks = blocks;
        this.dealerCommands = dealerCommands;
    }

    void registerCommands(ControlLoop control) {
        control.registerEdit("counterparties.load", Scope.SITE_LEADER, this::loadPermissions);
        dealerCommands.registerEdit(
                "block", (dealer, row, changes) -> setBlocked(dealer, row, changes, /* isBlocked= */ true));
        dealerCommands.registerEdit(
                "unblock", (dealer, row, changes) -> setBlocked(dealer, row, changes, /* isBlocked= */ false));
        control.registerAttributedCommand(
                DealerCommands.NAME_PREFIX + "list-counterparties",
                Scope.NODE,
                (accountId, rows) -> CompletableFuture.completedFuture(
                        CommandBody.encodeRows(listPermissions(control.getLoadedData(), accountId, rows.getFirst()))));
    }

    /** Returns the name of a client firm in a permission. */
    static String formatClientFirm(ReferenceData data, int firmId) {
        return firmId == DealerPermissions.ALL_FIRMS
                ? Protocol.ALL_FIRMS
                : data.getFirms().getFirms().get(firmId).name();
    }

    /** Rows are the dealer firm, the client firm, and "true" or "false". */
    private String loadPermissions(List<Arguments> rows, ChangeSet changes) {
        ReferenceData data = changes.getData();
        Map<Integer, FirmSets> setsByDealerFirmId = new TreeMap<>();
        int blockedCount = 0;
        for (Arguments row : rows) {
            Firm dealerFirm = findFirm(data, row.getText(0));
            int clientFirmId = findClientFirmId(data, row.getText(1));
            boolean isAllowed = parseFlag(row.getText(2));
            FirmSets sets = setsByDealerFirmId.computeIfAbsent(dealerFirm.id(), _ -> {
                requireDealerAccount(data, dealerFirm);
                return new FirmSets(new BitSet(), new BitSet());
            });
            if (isAllowed && clientFirmId == dealerFirm.id()) {
                throw new CommandException(describeOwnFirm(dealerFirm));
            }
            if ((isAllowed ? sets.blocked() : sets.allowed()).get(clientFirmId)) {
                throw new CommandException("client firm '" + row.getText(1) + "' of dealer firm '" + dealerFirm.name()
                        + "' is both allowed and blocked");
            }
            (isAllowed ? sets.allowed() : sets.blocked()).set(clientFirmId);
            blockedCount += isAllowed ? 0 : 1;
        }
        setsByDealerFirmId.forEach((dealerFirmId, sets) -> blocks.createEdit(
                        dealerFirmId, /* byDealer= */ false, sets.blocked(), sets.allowed())
                .addTo(changes));
        return "allowed " + (rows.size() - blockedCount) + " and blocked " + blockedCount + " counterparties of "
                + setsByDealerFirmId.size() + " dealer firms";
    }

    /** A block that is in force is added again, because a concurrent unblock elsewhere removes the earlier one. */
    private String setBlocked(Account dealer, Arguments row, ChangeSet changes, boolean isBlocked) {
        Firm dealerFirm = dealer.firm();
        if (dealerFirm.isNone()) {
            throw new CommandException(
                    "account " + dealer.name() + " has no firm; an operator sets one with accounts load");
        }
        Firm client = findFirm(changes.getData(), row.getText(0));
        if (client.equals(dealerFirm)) {
            throw new CommandException(describeOwnFirm(dealerFirm));
        }
        DealerPermissions permissions = changes.getData().getDealerPermissions(dealerFirm.id());
        // A new block is never refused. Only an unblock, which is counted, makes another one possible.
        if (!isBlocked || permissions.blockedByDealer().get(client.id())) {
            dealerCommands.acquirePermit(dealer);
        }
        BitSet firmIds = new BitSet();
        firmIds.set(client.id());
        blocks.createEdit(
                        dealerFirm.id(),
                        /* byDealer= */ true,
                        isBlocked ? firmIds : new BitSet(),
                        isBlocked ? new BitSet() : firmIds)
                .addTo(changes);
        return dealerFirm.name()
                + (isBlocked ? " has blocked " : " has unblocked ")
                + client.name()
                + (!isBlocked && permissions.isBlockedByOperator(client.id())
                        ? ", which the operator still blocks"
                        : "");
    }

    /**
     * Returns rows of the dealer firm, the client firm, and whether the operator and the dealer block it. The arguments
     * are the only dealer firm to list, and the two firms of the previous page's last row; each may be empty.
     */
    private static List<List<String>> listPermissions(ReferenceData data, int accountId, Arguments arguments) {
        Account reader = DealerCommands.findCaller(data, accountId);
        int onlyFirmId = arguments.getText(0).isEmpty()
                ? Firm.NONE.id()
                : findFirm(data, arguments.getText(0)).id();
        boolean isFirstPage = arguments.getText(1).isEmpty();
        int firstDealerId =
                isFirstPage ? 0 : findFirm(data, arguments.getText(1)).id();
        int firstClientId = isFirstPage ? 0 : findClientFirmId(data, arguments.getText(2)) + 1;
        List<List<String>> rows = new ArrayList<>();
        data.getDealerPermissions().forEach((dealerFirmId, permissions) -> {
            if (dealerFirmId < firstDealerId
                    || rows.size() == LIST_PAGE_SIZE
                    || (onlyFirmId != Firm.NONE.id() && dealerFirmId != onlyFirmId)
                    || !(AccountRoles.readsAllAccounts(reader.role())
                            || dealerFirmId == reader.firm().id())) {
                return;
            }
            permissions.computeNamedFirms().stream()
                    .filter(clientId -> dealerFirmId > firstDealerId || clientId >= firstClientId)
                    .limit(LIST_PAGE_SIZE - (long) rows.size())
                    .forEach(clientId -> rows.add(List.of(
                            data.getFirms().getFirms().get(dealerFirmId).name(),
                            formatClientFirm(data, clientId),
                            Boolean.toString(permissions.isBlockedByOperator(clientId)),
                            Boolean.toString(permissions.blockedByDealer().get(clientId)))));
        });
        return rows;
    }

    private static int findClientFirmId(ReferenceData data, String name) {
        return name.equals(Protocol.ALL_FIRMS)
                ? DealerPermissions.ALL_FIRMS
                : findFirm(data, name).id();
    }

    private static Firm findFirm(ReferenceData data, String name) {
        Firm firm = data.getFirms().findFirm(name);
        if (firm == null || firm.isNone()) {
            throw new CommandException("there is no firm '" + name + "'");
        }
        return firm;
    }

    private static void requireDealerAccount(ReferenceData data, Firm firm) {
        if (data.getFirms().getAccounts(firm).stream().noneMatch(account -> account.role() == AccountRole.DEALER)) {
            throw new CommandException("dealer firm '" + firm.name() + "' has no account with the role dealer");
        }
    }

    private static boolean parseFlag(String text) {
        if (!text.equals("true") && !text.equals("false")) {
            throw new CommandException("allowed must be true or false, not '" + text + "'");
        }
        return text.equals("true");
    }

    private static String describeOwnFirm(Firm firm) {
        return "firm '" + firm.name() + "' never trades with itself";
    }
}
