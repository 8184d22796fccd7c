package dev.mulberry.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The {@link WitnessRegistration}s that other replicas have made here. With one, this replica's answer alone covers all that
 * its sender ever acknowledged or voted for, so the sender's next incarnation needs no other. They are kept in memory only.
 *
 * <p>A registration serves only the first later incarnation that asks, because that one may join any quorum.
 */
final class WitnessRegistry {
    /** What a replica's successor must assume that it had voted in and acknowledged. */
    record Bound(long term, EntryId position) {}

    private record Registration(long incarnation, long term, SnapshotMetadata durablePrefix, OptionalLong successor) {}

    private final ReplicaState state;
    private final Map<Integer, Registration> registrationsByNodeId = new HashMap<>();
    private @Nullable Configuration checkedConfiguration;

    WitnessRegistry(ReplicaState state) {
        this.state = state;
    }

    void addRegistration(int nodeId, long incarnation, long term, SnapshotMetadata durablePrefix) {
        registrationsByNodeId.put(nodeId, new Registration(incarnation, term, durablePrefix, OptionalLong.empty()));
        checkedConfiguration = null;
    }

    /**
     * Handles a recovery request from {@code incarnation} of {@code nodeId}, and returns its bound if this replica is its
     * witness. A request from the registered incarnation itself revokes the registration.
     */
    @Nullable
    Bound claimRegistration(int nodeId, long incarnation) {
        removeObsoleteRegistrations();
        Registration registration = registrationsByNodeId.remove(nodeId);
        if (registration == null
                || registration.incarnation == incarnation
                || registration.successor.orElse(incarnation) != incarnation) {
            return null;
        }
        registrationsByNodeId.put(
                nodeId,
                new Registration(
                        registration.incarnation,
                        registration.term,
                        registration.durablePrefix,
                        OptionalLong.of(incarnation)));
        if (!state.recovery.isRecovered()) {
            return null;
        }
        // Unsynced entries count: both followers can commit one without their leader's disk.
        EntryId ownPosition = state.log.getLastPosition();
        return new Bound(registration.term, EntryId.max(registration.durablePrefix.getPosition(), ownPosition));
    }

    /**
     * Drops the registrations made under other voters, after which a recovery need not reach this replica. It must run before a
     * new configuration is acknowledged.
     */
    void removeObsoleteRegistrations() {
        Configuration configuration = state.log.getConfiguration();
        if (!registrationsByNodeId.isEmpty() && !configuration.equals(checkedConfiguration)) {
            checkedConfiguration = configuration;
            registrationsByNodeId
                    .values()
                    .removeIf(registration ->
                            !registration.durablePrefix.configuration().voters().equals(configuration.voters()));
        }
    }
}
