package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.allowance.Allowances;
import dev.mulberry.engine.allowance.DailyLimit;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.runtime.Violation;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks that no fill takes the value of its firm's fills of that date, at all sites, above the limit. The limit and
 * the time zone are the operator's, as of the last change that the fill's shard has applied. A limit that the operator
 * has raised since counts too, because other shards may already use it.
 */
final class DailyLimitChecker {
    /** The order in which the operator set them. */
    private static final Comparator<DailyLimit> LIMIT_ORDER =
            Comparator.comparingLong(DailyLimit::reductionTotal).thenComparingLong(DailyLimit::maxValue);

    private record DataKey(int site, int incarnation, long version) {}

    /** @param zone the time zone that the fill's shard knew */
    private record Fill(
            DataKey key,
            Instant time,
            BigDecimal value,
            boolean wasLimited,
            ZoneId zone,
            int rulesVersion,
            int engineDay) {}

    private final Map<DataKey, ReferenceData> dataByKey = new HashMap<>();
    private final Map<Integer, List<Fill>> fillsByFirmId = new HashMap<>();
    private final Map<Integer, NavigableSet<DailyLimit>> limitsByFirmId = new HashMap<>();
    private final Set<Integer> firmIdsLimitedBeforeUpgrade = new HashSet<>();

    /** Follows each entry and poll of each replica. A replaying one may have no reference data yet. */
    void recordControls(Shard shard) {
        ReferenceData data = shard.getNodeContext().getReferenceData();
        if (dataByKey.put(createKey(shard, data.getVersion()), data) == null) {
            data.getDailyLimits().forEach((firmId, limit) -> getLimits(firmId).add(limit));
        }
        Allowances allowances = shard.getEngine().getControls().getAllowances();
        if (!allowances.countsAllFirms() && allowances.hasLimits()) {
            firmIdsLimitedBeforeUpgrade.addAll(limitsByFirmId.keySet().stream()
                    .filter(allowances::isLimited)
                    .toList());
        }
    }

    /** Checks an event that the engine of {@code shard}, which is its origin's, has just applied. */
    void checkCommit(CommittedEvent committed, Shard shard) {
        Event event = committed.event();
        if (event.getType() != EventType.FILL && event.getReason() != Reason.DAILY_VALUE_LIMIT) {
            return;
        }
        recordControls(shard);
        DataKey key = createKey(shard, shard.getEngine().getControls().getControlVersion());
        ReferenceData data = dataByKey.get(key);
        if (data == null) {
            throw new Violation("the controls of " + key + " were never recorded: " + committed);
        }
        if (event.getAccountId() >= data.getAccounts().size()) {
            return;
        }
        int firmId = data.getAccounts().get(event.getAccountId()).firm().id();
        DailyLimit limit = data.getDailyLimit(firmId);
        if (event.getType() != EventType.FILL) {
            require(limit.active(), "an order of a firm without a daily limit expires: %s", committed);
        } else {
            Instant time = Instant.EPOCH.plusNanos(event.getTimestamp());
            Fill fill = new Fill(
                    key,
                    time,
                    computeValue(event, data),
                    limit.active(),
                    data.getTimeZone(),
                    shard.getEngine().getRulesVersion(),
                    shard.getEngine().getControls().getAllowances().getDay(firmId));
            fillsByFirmId.computeIfAbsent(firmId, _ -> new ArrayList<>()).add(fill);
            if (limit.active()) {
                require(
                        fill.engineDay >= LocalDate.ofInstant(time, fill.zone).toEpochDay(),
                        "fill counts toward day %d: %s",
                        fill.engineDay,
                        committed);
                checkFill(committed, fill, firmId, limit, shard.getNodeContext().getReferenceData());
            }
        }
    }

    private void checkFill(CommittedEvent committed, Fill fill, int firmId, DailyLimit knownLimit, ReferenceData data) {
        LocalDate date = LocalDate.ofInstant(fill.time, fill.zone);
        // A limit from before the upgrade stays in force while the shards recount the day.
        boolean awaitsRecount = !firmIdsLimitedBeforeUpgrade.contains(firmId);
        Map<ZoneId, Boolean> seenZones = new HashMap<>();
        BigDecimal sum = fillsByFirmId.getOrDefault(firmId, List.of()).stream()
                .filter(other -> fill.rulesVersion < Allowances.COUNTING_RULES_VERSION
                        // Under earlier rules, a day that has started does not end when the time zone moves west.
                        ? other.engineDay == fill.engineDay
                        : LocalDate.ofInstant(other.time, fill.zone).equals(date)
                                // A fill that only this zone gives that date counts if it could be recounted.
                                && (LocalDate.ofInstant(other.time, other.zone).equals(date)
                                        || (other.rulesVersion >= Allowances.COUNTING_RULES_VERSION
                                                && seenZones.computeIfAbsent(
                                                        other.zone, zone -> hasSeenZone(fill.key, zone)))))
                .filter(other ->
                        other.wasLimited || other.rulesVersion >= Allowances.COUNTING_RULES_VERSION || awaitsRecount)
                // What a site filled before it knew the limit is lost with that site.
                .filter(other -> other.wasLimited || !isRetired(other.key, data))
                .map(Fill::value)
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        long maxValue = getLimits(firmId).tailSet(knownLimit, /* inclusive= */ true).stream()
                .mapToLong(DailyLimit::maxValue)
                .max()
                .orElse(0);
        require(
                sum.compareTo(BigDecimal.valueOf(maxValue)) <= 0,
                "daily limit: firm %d has filled %s of %d on %s with %s",
                firmId,
                sum,
                maxValue,
                date,
                committed);
    }

    private boolean hasSeenZone(DataKey key, ZoneId zone) {
        return dataByKey.entrySet().stream()
                .anyMatch(entry -> entry.getKey().site == key.site
                        && entry.getKey().incarnation == key.incarnation
                        && entry.getKey().version <= key.version
                        && entry.getValue().getTimeZone().equals(zone));
    }

    private static boolean isRetired(DataKey key, ReferenceData data) {
        SiteState state = data.getSiteState(key.site);
        return state.retired() || state.incarnation() > key.incarnation;
    }

    private static BigDecimal computeValue(Event fill, ReferenceData data) {
        return Prices.toDecimal(fill.get(EventField.PRICE))
                .multiply(BigDecimal.valueOf(fill.get(EventField.QUANTITY)))
                .movePointLeft(
                        data.getRiskRules().getRules(fill.getInstrumentId()).priceType() == PriceType.PERCENT ? 2 : 0);
    }

    private static DataKey createKey(Shard shard, long version) {
        return new DataKey(
                shard.getNodeContext().getSite(),
                shard.getNodeContext().getSiteState().getSiteIncarnation(),
                version);
    }

    private NavigableSet<DailyLimit> getLimits(int firmId) {
        return limitsByFirmId.computeIfAbsent(firmId, _ -> new TreeSet<>(LIMIT_ORDER));
    }
}
