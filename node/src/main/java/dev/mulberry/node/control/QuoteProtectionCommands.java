package dev.mulberry.node.control;

import dev.mulberry.engine.site.Counterparties;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.control.codec.SetQuoteProtectionDecoder;
import dev.mulberry.node.control.codec.SetQuoteProtectionEncoder;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.QuoteProtectionSetting;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.CommandBody;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Values;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The commands that set and list quote protections. */
final class QuoteProtectionCommands {
    private static final int MIN_INTERVAL_MILLIS = 100;
    private static final int MAX_INTERVAL_MILLIS = 3_600_000;
    private static final int LIST_PAGE_SIZE = 5000;

    private QuoteProtectionCommands() {}

    static void registerCommands(ControlLoop control, DealerCommands dealerCommands, NodeContext node) {
        dealerCommands.registerEdit("set-quote-protection", (dealer, row, changes) -> {
            if (node.getSiteState().getSiteRulesVersion() < Counterparties.FIRST_RULES_VERSION) {
                throw new CommandException(
                        Reason.UNSUPPORTED_VERSION, "quote protection needs every node upgraded from 0.6.0");
            }
            long maxValue = row.getNumber(0, "max_value", Values.MAX_LIMIT, -1);
            if (maxValue < 0) {
                throw new CommandException("max_value is empty; 0 removes the protection");
            }
            int intervalMillis = maxValue == 0 ? 0 : parseInterval(row);
            dealerCommands.acquirePermit(dealer);
            changes.endChange(changes.beginChange(new SetQuoteProtectionEncoder())
                    .maxValue(maxValue)
                    .previousRevision(changes.getData()
                            .getQuoteProtections()
                            .getOrDefault(dealer.id(), QuoteProtectionSetting.NONE)
                            .revision())
                    .accountId(dealer.id())
                    .intervalMillis(intervalMillis));
            return "the quote protection of " + dealer.name() + " is " + describeSetting(maxValue, intervalMillis);
        });
        control.registerAttributedCommand(
                DealerCommands.NAME_PREFIX + "list-quote-protections",
                Scope.NODE,
                (accountId, rows) -> CompletableFuture.completedFuture(
                        CommandBody.encodeRows(listSettings(control.getLoadedData(), accountId, rows.getFirst()))));
    }

    static ReferenceData applyChange(Change change, ReferenceData data) {
        SetQuoteProtectionDecoder setting = change.getMessage().decode(new SetQuoteProtectionDecoder());
        long revision =
                Math.max(setting.previousRevision() + 1, change.getAttribution().wallNanos());
        return data.withQuoteProtection(
                setting.accountId(),
                new QuoteProtectionSetting(setting.maxValue(), setting.intervalMillis(), revision, change.getId()));
    }

    static String describeSetting(long maxValue, int intervalMillis) {
        return maxValue == 0 ? "off" : "a value of " + maxValue + " within " + intervalMillis + " ms";
    }

    private static int parseInterval(Arguments row) {
        long intervalMillis = row.parseArgument(1, "interval_ms", Long::parseLong);
        if (intervalMillis < MIN_INTERVAL_MILLIS || intervalMillis > MAX_INTERVAL_MILLIS) {
            throw new CommandException("the interval must be " + MIN_INTERVAL_MILLIS + " to " + MAX_INTERVAL_MILLIS
                    + " ms: " + intervalMillis);
        }
        return (int) intervalMillis;
    }

    /**
     * Returns rows of the account, the value and the interval. The argument is the account of the previous page's last
     * row, or empty.
     */
    private static List<List<String>> listSettings(ReferenceData data, int accountId, Arguments arguments) {
        Account reader = DealerCommands.findCaller(data, accountId);
        // Any other reader has one row at most, and must not learn which names exist.
        Account previous = AccountRoles.readsAllAccounts(reader.role())
                        || arguments.getText(0).isEmpty()
                ? data.findAccount(arguments.getText(0))
                : reader;
        return data.getQuoteProtections().entrySet().stream()
                .filter(entry -> entry.getValue().maxValue() > 0
                        && (previous == null || entry.getKey() > previous.id())
                        && (AccountRoles.readsAllAccounts(reader.role()) || entry.getKey() == reader.id()))
                .limit(LIST_PAGE_SIZE)
                .map(entry -> List.of(
                        data.getAccounts().get(entry.getKey()).name(),
                        Long.toString(entry.getValue().maxValue()),
                        Integer.toString(entry.getValue().intervalMillis())))
                .toList();
    }
}
