package dev.mulberry.node.control;

import dev.mulberry.node.control.codec.EditCounterpartiesDecoder;
import dev.mulberry.node.control.codec.EditCounterpartiesEncoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * One change to the client firms of one dealer firm.
 *
 * @param byDealer whether it edits the dealer's own blocks, and not the operators'
 * @param supersededChangeIds the changes whose blocks of these firms its author had applied
 */
record CounterpartyEdit(
        int dealerFirmId, boolean byDealer, BitSet blocked, BitSet allowed, List<Long> supersededChangeIds) {
    static CounterpartyEdit decodeEdit(Change change) {
        EditCounterpartiesDecoder edit = change.getMessage().decode(new EditCounterpartiesDecoder());
        List<Long> supersededChangeIds = new ArrayList<>();
        edit.supersededChanges().forEach(row -> supersededChangeIds.add(row.changeId()));
        BitSet blocked = BitSet.valueOf(ControlMessage.copyField(edit::wrapBlockedFirmIds));
        BitSet allowed = BitSet.valueOf(ControlMessage.copyField(edit::wrapAllowedFirmIds));
        return new CounterpartyEdit(edit.dealerFirmId(), edit.byDealer() != 0, blocked, allowed, supersededChangeIds);
    }

    void addTo(ChangeSet changes) {
        EditCounterpartiesEncoder encoder = changes.beginChange(new EditCounterpartiesEncoder())
                .dealerFirmId(dealerFirmId)
                .byDealer((short) (byDealer ? 1 : 0));
        EditCounterpartiesEncoder.SupersededChangesEncoder rows =
                encoder.supersededChangesCount(supersededChangeIds.size());
        supersededChangeIds.forEach(changeId -> rows.next().changeId(changeId));
        byte[] blockedBytes = blocked.toByteArray();
        byte[] allowedBytes = allowed.toByteArray();
        changes.endChange(encoder.putBlockedFirmIds(blockedBytes, 0, blockedBytes.length)
                .putAllowedFirmIds(allowedBytes, 0, allowedBytes.length));
    }
}
