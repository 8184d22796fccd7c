package dev.mulberry.audit.check;

import dev.mulberry.audit.record.ArchiveRead;
import dev.mulberry.audit.record.Controls;
import dev.mulberry.audit.record.ExportRecord;
import dev.mulberry.audit.record.FixLog;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.InstrumentRecord;
import dev.mulberry.audit.record.PlacementStep;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.protocol.Protocol;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Counts the checks of each rule as well as its violations, so that a vacuous pass is visible. Thread-safe. */
public final class Findings {
    private static final int MAX_EXAMPLES_PER_RULE = 3;
    private static final int MAX_EXAMPLE_LENGTH = 6000;

    private record Tally(
            LongAdder checkCount, LongAdder waiverCount, AtomicLong violationCount, Queue<String> examples) {}

    private final Map<Rule, Tally> tallies = new EnumMap<>(Rule.class);
    private final CancelLatencies cancelLatencies = new CancelLatencies();
    private final DailyLimitCheck dailyLimitCheck = new DailyLimitCheck();

    public Findings() {
        for (Rule rule : Rule.values()) {
            tallies.put(
                    rule, new Tally(new LongAdder(), new LongAdder(), new AtomicLong(), new ConcurrentLinkedQueue<>()));
        }
    }

    /** Applies every rule to {@code shard}. */
    public void checkShard(ShardRecord shard) {
        Map<Long, RequestTrace> tracesById = RequestTrace.collectTraces(shard);
        new HistoryCheck(shard, this).checkHistory(tracesById);
        new UpgradeCheck(shard, this).checkImports();
        new RequestCheck(shard, this, cancelLatencies).checkRequests(tracesById.values());
        new AnswerCheck(shard, this).checkAnswers(tracesById.values());
        PostingCheck.checkPostings(shard, this, tracesById);
        EventTimes times = new EventTimes(shard.history(), tracesById.values());
        new DeadlineCheck(shard, this, tracesById, times).checkDeadlines();
        MassCancelModel massCancels = new MassCancelModel(shard.history());
        MassCancelCheck.checkAcceptances(shard, massCancels, this);
        Closes closes = new Closes(shard.history());
        new CloseCheck(shard, closes, this).checkCloses(tracesById.values());
        Set<Integer> haltedInstrumentIds = shard.findHaltedInstrumentIds();
        new ReasonCheck(shard, haltedInstrumentIds, closes, this).checkReasons(tracesById.values());
        Shortages shortages =
                new Shortages(tracesById, haltedInstrumentIds, shard.incidents().controls());
        IntStream.range(0, Protocol.MAX_SITE_COUNT)
                .parallel()
                .forEach(site -> checkSiteEvents(site, shard, shortages, times, massCancels));
        checkControls(shard, tracesById);
        LostOrderCheck lostOrderCheck = new LostOrderCheck(shard, this, tracesById);
        for (SessionLog session : shard.sessions()) {
            new SessionCheck(shard, this, session).checkSession();
            new ConfirmationCheck(shard, this, tracesById).checkConfirmations(session);
            lostOrderCheck.checkOrders(session);
            new LimitCheck(shard, this, tracesById).checkLimits(session);
            new DisconnectCheck(shard, this, tracesById, massCancels).checkPostings(session);
        }
    }

    /** Call it after {@link #checkShard} of every shard. */
    public void checkDailyLimits(Controls controls) {
        dailyLimitCheck.checkTotals(controls.dailyLimits(), this);
        dailyLimitCheck.checkExpiries(controls.dailyLimits(), this);
    }

    /** Checks a FIX session against the final {@code history} of the shard in which it traded. */
    public void checkFixSession(FixLog session, List<HistoryEvent> history) {
        new FixCheck(session, this).checkSession(history);
    }

    /** Checks the fills that a drop copy received from {@code shard} against that shard's final {@code history}. */
    public void checkDropCopy(FixLog session, int shard, List<HistoryEvent> history) {
        new FixCheck(session, this).checkDropCopy(shard, history);
    }

    public void checkExportedRows(List<ExportRecord.Row> rows, List<HistoryEvent> history) {
        new OperatorCheck(this).checkExportedRows(Rule.EXPORT_MATCHES_HISTORY, rows, history);
    }

    public void checkFollowedRows(List<ExportRecord.Row> rows, List<HistoryEvent> history) {
        new OperatorCheck(this).checkExportedRows(Rule.SUBSCRIPTION_MATCHES_HISTORY, rows, history);
    }

    public void checkInstrument(InstrumentRecord instrument, List<HistoryEvent> history) {
        new InstrumentCheck(instrument, this).checkHistory(history);
    }

    public void checkExportFiles(ExportRecord export) {
        new OperatorCheck(this).checkExportFiles(export);
    }

    public void checkPlacementStep(PlacementStep step) {
        new OperatorCheck(this).checkPlacementStep(step);
    }

    public void checkArchiveReads(List<ArchiveRead> reads) {
        new ArchiveCheck(this).checkReads(reads);
    }

    public List<Rule> getViolatedRules() {
        return tallies.keySet().stream()
                .filter(rule -> getTally(rule).violationCount().get() > 0)
                .toList();
    }

    /** Returns those of {@code expectedRules} that made no check. */
    public List<Rule> findUncheckedRules(Set<Rule> expectedRules) {
        return expectedRules.stream()
                .filter(rule -> getTally(rule).checkCount().sum() == 0)
                .toList();
    }

    /** Returns the latencies of cancels, the first violations of each rule, and a table of all rules. */
    public String formatReport() {
        StringBuilder text = new StringBuilder(cancelLatencies.formatReport());
        tallies.forEach((rule, tally) -> tally.examples()
                .forEach(example -> text.append(("%s: %." + MAX_EXAMPLE_LENGTH + "s%n").formatted(rule, example))));
        text.append("%-13s%-32s%12s%12s%12s%n".formatted("promise", "rule", "checks", "waived", "violations"));
        tallies.forEach((rule, tally) -> text.append("%-13s%-32s%,12d%,12d%,12d%n"
                .formatted(
                        rule.getPromise(),
                        rule,
                        tally.checkCount().sum(),
                        tally.waiverCount().sum(),
                        tally.violationCount().get())));
        return text.toString();
    }

    void verifyRule(Rule rule, boolean satisfied, Supplier<String> evidence) {
        Tally tally = getTally(rule);
        tally.checkCount().increment();
        if (!satisfied && tally.violationCount().incrementAndGet() <= MAX_EXAMPLES_PER_RULE) {
            tally.examples().add(evidence.get());
        }
    }

    /** Counts a case of {@code rule} that the record cannot decide. It is not a check. */
    void recordWaiver(Rule rule) {
        getTally(rule).waiverCount().increment();
    }

    private void checkControls(ShardRecord shard, Map<Long, RequestTrace> tracesById) {
        Controls controls = shard.incidents().controls();
        if (!controls.restrictions().isEmpty()) {
            new RestrictionCheck(shard, this).checkRequests(tracesById.values());
        }
        if (!controls.firmsByAccountId().isEmpty()) {
            new RestrictionCheck(shard, this).checkFirms();
            new RiskCheck(shard, this).checkLimits(tracesById.values());
            new QuoteProtectionCheck(shard, this).checkHistory();
            new OrderRecordCheck(shard, this).checkHistory(tracesById);
            new TradeCheck(shard, this).checkTrades();
            dailyLimitCheck.addShard(shard, tracesById);
        }
    }

    private void checkSiteEvents(
            int site, ShardRecord shard, Shortages shortages, EventTimes times, MassCancelModel massCancels) {
        List<HistoryEvent> history = shard.history();
        MassCancelCheck massCancelCheck = new MassCancelCheck(site, shard, massCancels, this);
        CancelTimes cancelTimes = new CancelTimes(site, history, times, massCancels, massCancelCheck);
        SiteReplay.replayHistory(
                history,
                site,
                List.of(
                        massCancelCheck,
                        new PriorityCheck(site, cancelTimes, shortages, this),
                        new SoldOutCheck(site, cancelTimes, shortages, this),
                        new QuotaReachCheck(site, shard, this)));
    }

    private Tally getTally(Rule rule) {
        return Objects.requireNonNull(tallies.get(rule));
    }
}
