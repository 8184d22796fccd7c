package dev.mulberry.node.control;

import dev.mulberry.node.replica.Replica;
import dev.mulberry.node.replica.ReplicaHost;
import dev.mulberry.node.replica.ReplicatedStateMachine;
import dev.mulberry.node.runtime.Topology;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongHashSet;

/**
 * This node's replica of its site's control group. The replicated state is only the site's {@link ChangeLog};
 * {@link ReferenceState} interprets it, in the same way on members and on the other nodes.
 */
final class ControlGroup implements ReplicatedStateMachine {
    private static final int SNAPSHOT_FORMAT_VERSION = 1;

    private final LongHashSet unappliedChangeIds = new LongHashSet();
    private final Replica replica;
    private ChangeLog log = new ChangeLog();
    private int leadershipChangeCount;

    ControlGroup(ReplicaHost host) throws IOException {
        this.replica = host.openReplica(Topology.CONTROL_GROUP, this);
    }

    Replica getReplica() {
        return replica;
    }

    ChangeLog getLog() {
        return log;
    }

    /** Returns whether this replica leads, and its log has the change that names the installation. */
    boolean isLeader() {
        return replica.isLeader() && !log.getChanges().isEmpty();
    }

    /** Returns a number that changes whenever proposals may have been lost. */
    int getLeadershipChangeCount() {
        return leadershipChangeCount;
    }

    boolean hasUnappliedChanges() {
        return !unappliedChangeIds.isEmpty();
    }

    /**
     * Proposes {@code change} unless the group has it. Returns false if Raft refused it, as during a leadership
     * transfer; the caller must then propose nothing that depends on it.
     */
    boolean proposeChange(Change change) {
        if (log.containsChange(change.getId()) || unappliedChangeIds.contains(change.getId())) {
            return true;
        }
        return replica.propose(change.getBuffer(), 0, change.getBuffer().capacity())
                && unappliedChangeIds.add(change.getId());
    }

    @Override
    public void apply(DirectBuffer entry, int offset, int length) {
        Change change = new Change(ControlMessage.copyField(view -> view.wrap(entry, offset, length)));
        log.appendChange(change);
        unappliedChangeIds.remove(change.getId());
    }

    @Override
    public Snapshot captureSnapshot() {
        List<Change> changes = List.copyOf(log.getChanges());
        return output -> writeChanges(changes, output);
    }

    static void writeChanges(List<Change> changes, OutputStream output) throws IOException {
        DataOutputStream data = new DataOutputStream(output);
        data.writeInt(SNAPSHOT_FORMAT_VERSION);
        data.writeInt(changes.size());
        for (Change change : changes) {
            data.writeInt(change.getBuffer().capacity());
            data.write(change.getBuffer().byteArray());
        }
    }

    @Override
    public LoadedState readSnapshot(InputStream input) throws IOException {
        ChangeLog restored = readChanges(input);
        return new LoadedState(() -> log = restored, List.of());
    }

    static ChangeLog readChanges(InputStream input) throws IOException {
        DataInputStream data = new DataInputStream(input);
        int version = data.readInt();
        if (version != SNAPSHOT_FORMAT_VERSION) {
            throw new IOException(
                    "control snapshot has format version " + version + ", expected " + SNAPSHOT_FORMAT_VERSION);
        }
        ChangeLog restored = new ChangeLog();
        for (int remaining = data.readInt(); remaining > 0; remaining--) {
            byte[] bytes = new byte[data.readInt()];
            data.readFully(bytes);
            restored.appendChange(new Change(bytes));
        }
        return restored;
    }

    @Override
    public void resetState() {
        log = new ChangeLog();
    }

    @Override
    public void onLeadershipChanged(boolean leader) {
        unappliedChangeIds.clear();
        leadershipChangeCount++;
    }
}
