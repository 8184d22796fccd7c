package dev.mulberry.node.control;

import dev.mulberry.engine.site.ValueWindow;
import dev.mulberry.node.control.codec.ProtectedValuesDecoder;
import dev.mulberry.node.control.codec.ProtectedValuesEncoder;
import dev.mulberry.node.control.codec.ReferenceDataChangedEncoder;
import dev.mulberry.node.reference.QuoteProtectionSetting;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.PeriodicService;
import dev.mulberry.node.runtime.ProtectedDealers;
import dev.mulberry.node.runtime.ProtectedDealers.Dealer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * Sums what each protected dealer trades in all shards of this site, imports included. Every node keeps the whole sum
 * and may trigger. Triggers are numbered, so those of several nodes count once, and the nodes repeat the numbers, so
 * none is lost.
 */
final class QuoteProtectionMonitor implements PeriodicService {
    private static final long MAX_COLLECTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long REPETITION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int ROWS_PER_MESSAGE = 1000;

    /** The value since one trigger, under one limit. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Window(int triggerCount, long maxValue, int intervalMillis, long[] cells) {}

    private record Row(int accountId, int triggerCount, long value) {}

    private final Int2ObjectHashMap<Window> windowsByAccountId = new Int2ObjectHashMap<>();
    private final Long2LongHashMap lastSequencesBySenderId = new Long2LongHashMap(0);
    private final NodeContext node;
    private final LoopContext loop;
    private final ProtectedDealers dealers;
    private final ControlSender sender;
    private SortedMap<Integer, QuoteProtectionSetting> settings = Collections.emptySortedMap();
    private long collectionIntervalNanos;
    private long nextCollectionNanos;
    private long nextRepetitionNanos;
    private int announcedTriggerVersion;
    private long senderId;
    private long sentCount;

    QuoteProtectionMonitor(NodeContext node, LoopContext loop) {
        this.node = node;
        this.loop = loop;
        dealers = node.getProtectedDealers();
        dealers.setControlWaker(loop::wake);
        sender = new ControlSender(loop);
    }

    /**
     * The values are increments, and the transport may duplicate a message. One that a later one has overtaken counts
     * as lost.
     */
    void onValues(ProtectedValuesDecoder message, long nowNanos) {
        if (message.sequence() <= lastSequencesBySenderId.get(message.senderId())) {
            return;
        }
        lastSequencesBySenderId.put(message.senderId(), message.sequence());
        for (ProtectedValuesDecoder.AccountsDecoder row : message.accounts()) {
            Dealer dealer = dealers.findDealer(row.accountId());
            if (dealer != null) {
                dealers.raiseTriggerCount(dealer, row.triggerCount());
                addValue(dealer, row.triggerCount(), row.value(), nowNanos);
            }
        }
    }

    @Override
    public long poll() {
        followSettings();
        if (settings.isEmpty()) {
            return Loop.NO_DEADLINE;
        }
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        if (dealers.takeUrgency() || nowNanos >= nextCollectionNanos) {
            nextCollectionNanos = nowNanos + collectionIntervalNanos;
            collectValues(nowNanos);
        }
        return nextCollectionNanos;
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged settings are the same object.
    private void followSettings() {
        SortedMap<Integer, QuoteProtectionSetting> current =
                node.getReferenceData().getQuoteProtections();
        if (current != settings) {
            settings = current;
            dealers.applySettings(current);
            collectionIntervalNanos = current.values().stream()
                    .filter(setting -> setting.maxValue() > 0)
                    .mapToLong(setting -> Math.min(
                            MAX_COLLECTION_INTERVAL_NANOS,
                            TimeUnit.MILLISECONDS.toNanos(setting.intervalMillis()) / ValueWindow.BUCKETS_PER_INTERVAL))
                    .min()
                    .orElse(REPETITION_INTERVAL_NANOS);
            nextCollectionNanos = 0;
        }
    }

    private void collectValues(long nowNanos) {
        List<Row> rows = new ArrayList<>();
        for (Dealer dealer : dealers.getDealers()) {
            int triggerCount = dealer.getTriggerCount();
            long value = dealer.collectValue();
            if (value > 0) {
                rows.add(new Row(dealer.getAccountId(), triggerCount, value));
                addValue(dealer, triggerCount, value, nowNanos);
            }
        }
        int triggerVersion = dealers.getTriggerVersion();
        if (triggerVersion != announcedTriggerVersion) {
            sender.sendMessage(
                    Address.ofShard(node.getNodeId(), Address.ALL),
                    sender.beginMessage(new ReferenceDataChangedEncoder()));
        }
        if (triggerVersion != announcedTriggerVersion || nowNanos >= nextRepetitionNanos) {
            announcedTriggerVersion = triggerVersion;
            nextRepetitionNanos = nowNanos + REPETITION_INTERVAL_NANOS;
            dealers.getDealers().stream()
                    .filter(dealer -> dealer.getTriggerCount() > 0)
                    .forEach(dealer -> rows.add(new Row(dealer.getAccountId(), dealer.getTriggerCount(), 0)));
        }
        rows.stream().gather(Gatherers.windowFixed(ROWS_PER_MESSAGE)).forEach(this::sendRows);
    }

    /** A value from before the latest trigger is not counted again. */
    private void addValue(Dealer dealer, int triggerCount, long value, long nowNanos) {
        QuoteProtectionSetting setting = dealer.getSetting();
        if (value <= 0 || setting.maxValue() == 0 || triggerCount != dealer.getTriggerCount()) {
            return;
        }
        Window window = windowsByAccountId.get(dealer.getAccountId());
        if (window == null
                || window.triggerCount() != triggerCount
                || window.maxValue() != setting.maxValue()
                || window.intervalMillis() != setting.intervalMillis()) {
            window = new Window(
                    triggerCount, setting.maxValue(), setting.intervalMillis(), new long[ValueWindow.CELL_COUNT]);
            windowsByAccountId.put(dealer.getAccountId(), window);
        }
        if (ValueWindow.addValue(window.cells(), nowNanos, window.intervalMillis(), value) >= window.maxValue()) {
            dealers.raiseTriggerCount(dealer, triggerCount + 1);
        }
    }

    private void sendRows(List<Row> rows) {
        if (sentCount == 0) {
            senderId = loop.getRandom().nextLong();
        }
        ProtectedValuesEncoder message = sender.beginMessage(new ProtectedValuesEncoder())
                .senderId(senderId)
                .sequence(++sentCount);
        ProtectedValuesEncoder.AccountsEncoder encoder = message.accountsCount(rows.size());
        rows.forEach(row -> encoder.next()
                .accountId(row.accountId())
                .triggerCount(row.triggerCount())
                .value(row.value()));
        for (int nodeId : node.getTopology().getNodeIds(node.getSite())) {
            if (nodeId != node.getNodeId()) {
                sender.sendMessage(Address.ofControl(nodeId), message);
            }
        }
    }
}
