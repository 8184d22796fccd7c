package dev.mulberry.node.control;

import dev.mulberry.engine.allowance.DailyLimit;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.control.codec.DefineDailyLimitsEncoder;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Values;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** The operator command {@code firms.limit}, whose rows are a firm's name and its maximum daily value. */
final class FirmLimitCommand {
    private static final int MAX_ROW_COUNT = 10_000;

    private FirmLimitCommand() {}

    static void registerCommand(ControlLoop control, NodeContext node) {
        control.registerEdit("firms.limit", Scope.WRITER, (rows, changes) -> {
            InstrumentCommands.requireRulesVersion(node, DailyLimit.FIRST_RULES_VERSION, "a daily value limit");
            return limitFirms(rows, changes);
        });
    }

    /**
     * Returns the end of a command's summary that names the limited firms with a dealer account, or an empty text for
     * none.
     */
    static String describeUncountedPostings(SortedSet<String> firmNames) {
        return firmNames.isEmpty() ? "" : "; " + Firm.describeUncountedPostings(firmNames);
    }

    private static String limitFirms(List<Arguments> rows, ChangeSet changes) {
        if (rows.size() > MAX_ROW_COUNT) {
            throw new CommandException("one command sets at most " + MAX_ROW_COUNT + " limits, not " + rows.size());
        }
        ReferenceData data = changes.getData();
        Map<Integer, Long> changedValues = new LinkedHashMap<>();
        String summary = "";
        SortedSet<String> firmsWithDealers = new TreeSet<>();
        for (Arguments row : rows) {
            Firm firm = data.getFirms().findFirm(row.getText(0));
            if (firm == null || firm.isNone()) {
                throw new CommandException(
                        "there is no firm '" + row.getText(0) + "'; `mulberry firms list` names them");
            }
            long maxValue = parseMaxValue(row, firm, data);
            long previousValue = data.getDailyLimit(firm.id()).getActiveMaxValue();
            if (maxValue != previousValue) {
                changedValues.put(firm.id(), maxValue);
            }
            summary = maxValue == 0
                    ? firm.name() + " has no daily value limit"
                    : firm.name() + " has max_daily_value " + maxValue + " for the fills of its orders"
                            + (previousValue == 0 ? ", including today's earlier ones" : "");
            if (maxValue != 0 && data.getFirms().countAccounts(firm, AccountRole.DEALER) > 0) {
                firmsWithDealers.add(firm.name());
            }
        }
        if (!changedValues.isEmpty()) {
            DefineDailyLimitsEncoder encoder = changes.beginChange(new DefineDailyLimitsEncoder());
            DefineDailyLimitsEncoder.FirmsEncoder firms = encoder.firmsCount(changedValues.size());
            changedValues.forEach(
                    (firmId, maxValue) -> firms.next().firmId(firmId).maxValue(maxValue));
            changes.endChange(encoder);
        }
        return (rows.size() == 1 ? summary : "changed the daily value limits of " + changedValues.size() + " firms")
                + describeUncountedPostings(firmsWithDealers);
    }

    private static long parseMaxValue(Arguments row, Firm firm, ReferenceData data) {
        String name = "max_daily_value of " + firm.name();
        long maxValue = row.getNumber(1, name, Values.MAX_LIMIT, -1);
        if (maxValue < 0) {
            throw new CommandException(name + " is missing");
        }
        if (maxValue != 0 && data.getFirms().countAccounts(firm, AccountRole.TRADER) == 0) {
            throw new CommandException(
                    "firm " + firm.name() + " has no trader account, and the daily value limit counts"
                            + " only the fills of orders; quote protection limits those of a dealer's postings");
        }
        if (data.getDailyLimit(firm.id()).withMaxValue(maxValue).reductionTotal() > DailyLimit.MAX_REDUCTION_TOTAL) {
            throw new CommandException(
                    "the reductions of " + name + " would add up to more than " + DailyLimit.MAX_REDUCTION_TOTAL);
        }
        return maxValue;
    }
}
