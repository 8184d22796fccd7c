package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.node.control.WithdrawalIds;
import dev.mulberry.node.reference.OperatorWatermark;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.protocol.TradingPhase;
import dev.mulberry.protocol.TradingSchedule;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Presents each site's copy of a scheduled close as an operator's command with the id that the manual states, so that
 * {@link OperatorChangeChecker} demands that the copies count once. A close with another id needs an operator.
 */
final class ScheduledCloses {
    /** The time of a load is the writer's reference time, and its change is dated by that node's wall clock. */
    private static final long MAX_LOAD_OFFSET_MILLIS = 1200;

    private record Load(TradingSchedule schedule, Instant sendTime) {}

    private record Copy(int site, int sequence, long withdrawalId) {}

    private final List<Load> loads = new ArrayList<>();
    private final Set<Copy> seenCopies = new HashSet<>();

    void recordLoad(List<List<String>> rows, long trueWallNanos) {
        try {
            loads.add(new Load(TradingSchedule.decodeRows(rows), Instant.EPOCH.plusNanos(trueWallNanos)));
        } catch (IllegalArgumentException _) {
            // The site must refuse it.
        }
    }

    boolean hasLoad() {
        return !loads.isEmpty();
    }

    /**
     * Appends the scheduled closes that are new in {@code data} to {@code commands}.
     *
     * @param earlierDataBySite the newest data of each site before {@code data}
     */
    void addCloses(ReferenceData data, Map<Integer, ReferenceData> earlierDataBySite, List<OperatorCommand> commands) {
        if (loads.isEmpty()) {
            return;
        }
        for (OperatorWatermark watermark : data.getWatermarksAfter(0).toList()) {
            if (watermark.accountId() == Withdrawals.ALL_ACCOUNTS
                    && seenCopies.add(
                            new Copy(watermark.operatorSite(), watermark.sequence(), watermark.withdrawalId()))) {
                OperatorCommand.Scope scope =
                        new OperatorCommand.Scope(OperatorCommand.ALL_ACCOUNTS, watermark.cancelPostings());
                Optional<String> id = findId(watermark);
                require(
                        id.isPresent()
                                || commands.stream()
                                        .anyMatch(command -> command.site == watermark.operatorSite()
                                                && command.scope.equals(scope)
                                                && command.sendNanos > 0),
                        "neither an operator nor the schedule gave %s",
                        watermark);
                id.ifPresent(text -> commands.add(createCommand(watermark, scope, text, earlierDataBySite)));
            }
        }
    }

    private Optional<String> findId(OperatorWatermark watermark) {
        Instant commitTime = Instant.EPOCH.plusNanos(watermark.wallNanos()).truncatedTo(ChronoUnit.MILLIS);
        Instant latestTime = commitTime.plusMillis(MAX_LOAD_OFFSET_MILLIS);
        Stream<Instant> closeTimes = loads.stream()
                .flatMap(load -> Stream.iterate(
                        load.schedule().findNextClose(load.sendTime().minus(Duration.ofMinutes(1))),
                        latestTime::isAfter,
                        load.schedule()::findNextClose));
        Stream<Instant> loadTimes = LongStream.rangeClosed(-MAX_LOAD_OFFSET_MILLIS, MAX_LOAD_OFFSET_MILLIS)
                .mapToObj(commitTime::plusMillis)
                .filter(time ->
                        loads.stream().anyMatch(load -> load.schedule().getPhaseAt(time) == TradingPhase.CLOSED));
        return Stream.concat(closeTimes, loadTimes)
                .map(time -> "schedule:" + time)
                .filter(id -> WithdrawalIds.computeId(Withdrawals.ALL_ACCOUNTS, watermark.cancelPostings(), id)
                        == watermark.withdrawalId())
                .findFirst();
    }

    private static OperatorCommand createCommand(
            OperatorWatermark watermark,
            OperatorCommand.Scope scope,
            String id,
            Map<Integer, ReferenceData> earlierDataBySite) {
        int site = watermark.operatorSite();
        OperatorCommand command = new OperatorCommand(
                site,
                scope,
                id,
                /* hasId= */ true,
                /* sendNanos= */ 0,
                RestrictionVersion.INITIAL.withChange(site, watermark.sequence() - 1));
        command.versionAtAnswer = RestrictionVersion.INITIAL.withChange(site, watermark.sequence());
        command.reusesSequence = earlierDataBySite.entrySet().stream()
                .anyMatch(entry -> entry.getKey() != site
                        && command.isIncludedIn(entry.getValue().getRestrictionVersion()));
        return command;
    }
}
