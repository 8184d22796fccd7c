package dev.mulberry.node.placement;

import dev.mulberry.node.control.ChangeSet;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.NodeStateSetting;
import java.util.Locale;

/** What an operator has asked of a node. It is a setting in the reference data, written only by the node's own site. */
public enum NodeState {
    /** Holds and leads its share of the groups. */
    ACTIVE,
    /** Keeps its replicas but leads none, so that it can stop without an election. */
    DRAINING,
    /** Gives up its replicas too. */
    REMOVED;

    static NodeState readState(ReferenceData data, int nodeId) {
        String value = data.getSettings().get(NodeStateSetting.formatKey(nodeId));
        return value == null ? ACTIVE : valueOf(value.toUpperCase(Locale.ROOT));
    }

    void writeState(ChangeSet changes, int nodeId) {
        changes.putSetting(NodeStateSetting.formatKey(nodeId), this == ACTIVE ? "" : formatName());
    }

    String formatName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
