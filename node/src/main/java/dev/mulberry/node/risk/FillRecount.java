package dev.mulberry.node.risk;

import dev.mulberry.engine.RiskCommandWriter;
import dev.mulberry.engine.allowance.Allowances;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.BackgroundWork;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Values;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sums one day's fills of the firms that {@link Allowances#needsRecount}, in a leader's own origin log, and proposes
 * what each sum exceeds the engine's count by. Both are taken at the same index, so fills can continue meanwhile.
 * Single-use, and confined to the shard's loop.
 */
final class FillRecount {
    private static final int MAX_PAGE_BYTES = 64 * 1024;
    private static final Logger LOG = LoggerFactory.getLogger(FillRecount.class);

    private final Shard shard;
    private final ReferenceData data;
    private final int dayId;
    private final long dayStartNanos;
    private final long firstIndex;
    private final long lastIndex;
    private final Map<Integer, BigDecimal> uncountedValuesByFirmId = new TreeMap<>();
    private final HistoryQuery fillQuery;
    private final Event fill = new Event();

    /** 0 until the day's first event is found. */
    private long nextIndex;

    private boolean isReading;
    private boolean hasEnded;
    private boolean hasWarned;

    private FillRecount(Shard shard, ReferenceData data, List<Integer> firmIds) {
        this.shard = shard;
        this.data = data;
        Allowances allowances = shard.getEngine().getControls().getAllowances();
        dayId = allowances.getDayId(firmIds.getFirst());
        dayStartNanos = TimeUnit.SECONDS.toNanos(LocalDate.ofEpochDay(allowances.getDay(firmIds.getFirst()))
                .atStartOfDay(data.getTimeZone())
                .toEpochSecond());
        int site = shard.getNodeContext().getSite();
        int incarnation = shard.getNodeContext().getSiteState().getSiteIncarnation();
        firstIndex = 1 + (incarnation == 0 ? 0 : shard.getEngine().getCutoffIndex(site, incarnation - 1));
        lastIndex = shard.getEngine().getLastIndex(site);
        firmIds.stream()
                .filter(firmId -> allowances.getDayId(firmId) == dayId)
                .forEach(
                        firmId -> uncountedValuesByFirmId.put(firmId, BigDecimal.valueOf(-allowances.getUsed(firmId))));
        fillQuery = HistoryQuery.ofRange(1, lastIndex, MAX_PAGE_BYTES)
                .withAccount(IntStream.range(0, data.getAccounts().size())
                        .filter(accountId -> uncountedValuesByFirmId.containsKey(getFirmId(accountId)))
                        .toArray())
                .withCondition(event -> EventCodec.readType(event.getBuffer(), event.getOffset()) == EventType.FILL);
    }

    /**
     * Returns null if no firm that has started {@code day} needs a recount, or the shard's controls are not current.
     */
    static @Nullable FillRecount create(Shard shard, int day) {
        ReferenceData data = shard.getNodeContext().getReferenceData();
        Allowances allowances = shard.getEngine().getControls().getAllowances();
        List<Integer> firmIds = data.getDailyLimits().keySet().stream()
                .filter(firmId -> allowances.needsRecount(firmId) && allowances.getDay(firmId) >= day)
                .toList();
        return firmIds.isEmpty()
                        || shard.isInInitialImport()
                        || data.getVersion() != shard.getEngine().getControls().getControlVersion()
                ? null
                : new FillRecount(shard, data, firmIds);
    }

    boolean hasEnded() {
        return hasEnded;
    }

    void cancel() {
        hasEnded = true;
    }

    /** Starts the recount, or repeats a read that has failed. A new time zone ends it, because its day is obsolete. */
    void resume(long wallNanos) {
        hasEnded |= !data.getTimeZone()
                .equals(shard.getNodeContext().getReferenceData().getTimeZone());
        if (isReading || hasEnded) {
            return;
        }
        isReading = true;
        if (nextIndex == 0) {
            Duration retention = shard.getNodeContext().getSettings().historyRetention();
            searchDayStart(
                    firstIndex,
                    lastIndex + 1,
                    /* isMinProved= */ true,
                    /* isDayRetained= */ retention.toNanos() > wallNanos - dayStartNanos);
        } else {
            readFills();
        }
    }

    /**
     * Bisects for the day's first event, which is between {@code minIndex} and {@code maxIndex}. An unreadable event
     * counts as an earlier one, which {@code isMinProved} must confirm in the end.
     */
    private void searchDayStart(long minIndex, long maxIndex, boolean isMinProved, boolean isDayRetained) {
        if (minIndex == maxIndex) {
            if (isMinProved) {
                nextIndex = minIndex;
                readFills();
            } else {
                pauseAtMissingEvent(minIndex - 1);
            }
            return;
        }
        // The first retained event usually spares the reads of the archive.
        long retainedIndex = getLog().getStartPosition().index() + 1;
        long index =
                minIndex <= retainedIndex && retainedIndex < maxIndex ? retainedIndex : (minIndex + maxIndex) >>> 1;
        readPage(HistoryQuery.ofRange(index, index, 1), page -> {
            if (page.getEventCount() > 0 && page.getEvent(0).getTimestamp() >= dayStartNanos) {
                searchDayStart(minIndex, index, isMinProved, isDayRetained);
            } else {
                boolean isEarlier = page.getEventCount() > 0 || (isDayRetained && index < retainedIndex);
                searchDayStart(index + 1, maxIndex, isEarlier, isDayRetained);
            }
        });
    }

    private void readFills() {
        if (nextIndex > lastIndex) {
            proposeValues();
            return;
        }
        readPage(fillQuery.withRange(nextIndex, lastIndex), page -> {
            for (int row = 0; row < page.getEventCount(); row++) {
                addFill(page.getEvent(row));
            }
            shard.getBackgroundScheduler().spendRows(page.getEventCount());
            nextIndex = page.getNextIndex();
            if (page.getStatus() == HistoryPage.Status.OK) {
                readFills();
            } else {
                pauseAtMissingEvent(nextIndex);
            }
        });
    }

    private void readPage(HistoryQuery query, Consumer<HistoryPage> consumer) {
        Consumer<HistoryPage> callback =
                page -> shard.getBackgroundScheduler().addJob(BackgroundWork.ENGINE_SCAN.getOwnerId(), () -> {
                    if (!hasEnded) {
                        consumer.accept(page);
                    }
                });
        if (query.fromIndex() <= getLog().getStartPosition().index()) {
            getLog().readArchived(query, callback);
        } else {
            getLog().read(query, callback);
        }
    }

    private void addFill(HistoryEvent event) {
        if (!EventCodec.decode(event.getBuffer(), event.getOffset(), event.getOffset() + event.getLength(), fill)) {
            throw new IllegalStateException("FILL event at index=" + event.getIndex() + " is malformed");
        }
        BigDecimal value = Values.computeExactValue(
                fill.get(EventField.PRICE),
                fill.get(EventField.QUANTITY),
                data.getRiskRules().getRules(fill.getInstrumentId()).priceType());
        uncountedValuesByFirmId.computeIfPresent(getFirmId(fill.getAccountId()), (_, sum) -> sum.add(value));
    }

    private void proposeValues() {
        hasEnded = true;
        RiskCommandWriter commands = new RiskCommandWriter();
        uncountedValuesByFirmId.forEach((firmId, value) -> {
            BigDecimal rounded = value.setScale(0, RoundingMode.CEILING).min(BigDecimal.valueOf(Long.MAX_VALUE));
            int length = commands.writeRecount(firmId, dayId, rounded.longValueExact());
            shard.propose(commands.getBuffer(), 0, length);
        });
    }

    private void pauseAtMissingEvent(long index) {
        isReading = false;
        if (!hasWarned) {
            hasWarned = true;
            LOG.warn(
                    "Shard {} cannot count today's fills from before the upgrade, because event {} of this site is missing"
                            + " from its history and archive. A firm with a new daily value limit cannot trade until that"
                            + " event is back or the day ends",
                    shard.getShardId(),
                    index);
        }
    }

    private int getFirmId(int accountId) {
        return data.getAccounts().get(accountId).firm().id();
    }

    private OriginLog getLog() {
        return shard.getHistory().getLog(shard.getNodeContext().getSite());
    }
}
