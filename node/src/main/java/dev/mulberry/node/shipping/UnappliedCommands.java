package dev.mulberry.node.shipping;

import dev.mulberry.node.shard.Shard;
import java.util.LinkedHashMap;

/**
 * The early cancels and mass cancels that one leadership has proposed and not yet applied. Both peers send each one,
 * while the engine can refuse only those that it has applied.
 */
final class UnappliedCommands<T> {
    private final Shard shard;

    /** In the order of proposal: the value of {@link Shard#getProposedBytes} after each. */
    private final LinkedHashMap<T, Long> proposedBytesByCommand = new LinkedHashMap<>();

    UnappliedCommands(Shard shard) {
        this.shard = shard;
    }

    boolean containsCommand(T command) {
        removeApplied();
        return proposedBytesByCommand.containsKey(command);
    }

    /** Records {@code command}, which is the last that was proposed. */
    void addCommand(T command) {
        proposedBytesByCommand.put(command, shard.getProposedBytes());
    }

    private void removeApplied() {
        while (!proposedBytesByCommand.isEmpty()
                && proposedBytesByCommand.firstEntry().getValue()
                        <= shard.getProposedBytes() - shard.getUnappliedBytes()) {
            proposedBytesByCommand.pollFirstEntry();
        }
    }
}
