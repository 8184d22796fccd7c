package dev.mulberry.node.control;

import dev.mulberry.node.reference.DealerPermissions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The blocks in force, grouped by the change that added them. An edit removes only those that its author had applied,
 * so a block wins over a concurrent unblock, and any causal order of the same edits gives the same permissions.
 */
final class CounterpartyBlocks {
    private record Owner(int dealerFirmId, boolean byDealer) {}

    private final Map<Owner, Map<Long, BitSet>> blocksByOwner = new HashMap<>();

    /** Returns the edit that blocks and allows these firms, whatever blocks of them are in force. */
    CounterpartyEdit createEdit(int dealerFirmId, boolean byDealer, BitSet blocked, BitSet allowed) {
        List<Long> supersededChangeIds =
                blocksByOwner.getOrDefault(new Owner(dealerFirmId, byDealer), Map.of()).entrySet().stream()
                        .filter(entry -> entry.getValue().intersects(blocked)
                                || entry.getValue().intersects(allowed))
                        .map(Map.Entry::getKey)
                        .toList();
        return new CounterpartyEdit(dealerFirmId, byDealer, blocked, allowed, supersededChangeIds);
    }

    /** Returns the dealer firm's permissions after {@code edit}, given those before it. */
    DealerPermissions applyEdit(long changeId, CounterpartyEdit edit, DealerPermissions previous) {
        Map<Long, BitSet> blocksByChangeId = blocksByOwner.computeIfAbsent(
                new Owner(edit.dealerFirmId(), edit.byDealer()), _ -> new LinkedHashMap<>());
        for (long supersededId : edit.supersededChangeIds()) {
            blocksByChangeId.computeIfPresent(supersededId, (_, firmIds) -> {
                firmIds.andNot(edit.blocked());
                firmIds.andNot(edit.allowed());
                return firmIds.isEmpty() ? null : firmIds;
            });
        }
        if (!edit.blocked().isEmpty()) {
            blocksByChangeId.put(changeId, (BitSet) edit.blocked().clone());
        }
        BitSet blocked = new BitSet();
        blocksByChangeId.values().forEach(blocked::or);
        if (edit.byDealer()) {
            return new DealerPermissions(previous.denied(), previous.allowed(), blocked);
        }
        BitSet allowed = (BitSet) edit.allowed().clone();
        allowed.or(previous.allowed());
        return new DealerPermissions(blocked, allowed, previous.blockedByDealer());
    }
}
