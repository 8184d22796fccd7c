package dev.mulberry.node.control;

import dev.mulberry.node.control.codec.DefineReferencePricesDecoder;
import dev.mulberry.node.control.codec.DefineReferencePricesEncoder;
import dev.mulberry.node.control.codec.PublishDefinitionsDecoder;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.agrona.ExpandableArrayBuffer;

/**
 * Drops from a log the reference prices that a later, published load has superseded, so that daily loads add only their
 * headers to it. A pruned change keeps its id and position, and the log defines the same prices as before.
 */
final class ReferencePricePruner {
    /** The positions in the log of the loads that have rows left, oldest first. */
    private final List<Integer> loadIndexes = new ArrayList<>();

    private int keptRowCount;
    private int addedRowCount;

    /** Follows the append of the last of {@code changes}, and may replace earlier ones. */
    void onChangeAppended(List<Change> changes) {
        ControlMessage message = changes.getLast().getMessage();
        if (message.getTemplateId() == DefineReferencePricesDecoder.TEMPLATE_ID) {
            DefineReferencePricesDecoder load = message.decode(new DefineReferencePricesDecoder());
            int rowCount = load.instruments().count();
            if (load.definedCount() > RiskChanges.MAX_LISTED_PRICE_COUNT && rowCount > 0) {
                loadIndexes.add(changes.size() - 1);
                addedRowCount += rowCount;
            }
        } else if (message.getTemplateId() == PublishDefinitionsDecoder.TEMPLATE_ID
                // Waiting for as many new rows as old ones keeps the work proportional to the rows.
                && addedRowCount > 0
                && addedRowCount >= keptRowCount) {
            pruneLoads(
                    changes,
                    findIndex(
                            changes,
                            message.decode(new PublishDefinitionsDecoder()).lastChangeId()));
        }
    }

    private void pruneLoads(List<Change> changes, int lastPublishedIndex) {
        BitSet supersededIds = new BitSet();
        keptRowCount = 0;
        addedRowCount = 0;
        for (int position = loadIndexes.size() - 1; position >= 0; position--) {
            int index = loadIndexes.get(position);
            Map<Integer, Long> prices =
                    RiskChanges.decodeReferencePrices(changes.get(index).getMessage());
            if (index > lastPublishedIndex) {
                addedRowCount += prices.size();
                continue;
            }
            if (prices.keySet().removeIf(supersededIds::get)) {
                changes.set(index, replaceRows(changes.get(index), prices));
            }
            prices.keySet().forEach(supersededIds::set);
            keptRowCount += prices.size();
            if (prices.isEmpty()) {
                loadIndexes.remove(/* index */ position);
            }
        }
    }

    private static int findIndex(List<Change> changes, long changeId) {
        int index = changes.size() - 1;
        while (index >= 0 && changes.get(index).getId() != changeId) {
            index--;
        }
        return index;
    }

    private static Change replaceRows(Change load, Map<Integer, Long> prices) {
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        buffer.putLong(0, load.getId(), ByteOrder.LITTLE_ENDIAN);
        DefineReferencePricesEncoder encoder = ControlSender.beginMessage(
                        new DefineReferencePricesEncoder(), buffer, Change.MESSAGE_OFFSET)
                .definedCount(load.getMessage()
                        .decode(new DefineReferencePricesDecoder())
                        .definedCount());
        DefineReferencePricesEncoder.InstrumentsEncoder rows = encoder.instrumentsCount(prices.size());
        prices.forEach(
                (instrumentId, price) -> rows.next().instrumentId(instrumentId).referencePrice(price));
        byte[] bytes = Arrays.copyOf(buffer.byteArray(), encoder.limit() + Attribution.ENCODED_BYTES);
        load.getAttribution().encodeTrailer(bytes);
        return new Change(bytes);
    }
}
