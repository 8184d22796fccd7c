package dev.mulberry.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The {@link WitnessRegistration}s that other replicas have made here. With one, this replica's answer alone covers all
 * that its sender ever acknowledged or voted for, so the sender's next incarnation needs no other. They are kept in
 * memory only.
 *
 * <p>A registration serves only the first later incarnation that asks, because that one may join any quorum.
 */
final class WitnessRegistry {
    /** What a replica's successor must assume that it had voted in and acknowledged. */
    record Bound(long term, EntryId position) {}

    private record Registration(
            long incarnation, long term, SnapshotMetadata durablePrefix, boolean shutDown, OptionalLong successor) {
        List<Integer> getVoters() {
            return durablePrefix.configuration().voters();
        }
    }

    private final ReplicaState state;
    private final Map<Integer, Registration> registrationsByNodeId = new HashMap<>();
    private @Nullable Configuration checkedConfiguration;
    private int checkedLeaderId = RaftGroup.NO_NODE;

    WitnessRegistry(ReplicaState state) {
        this.state = state;
    }

    void addRegistration(int nodeId, long incarnation, long term, SnapshotMetadata durablePrefix, boolean shutDown) {
        Registration registration = new Registration(incarnation, term, durablePrefix, shutDown, OptionalLong.empty());
        // During a change of voters, only its own registration proves that this replica has followed no third leader.
        if (hasSameThreeVoters(registration) || state.registration.getRequiredVoterId() == nodeId) {
            putRegistration(nodeId, registration);
            checkedConfiguration = null;
        } else {
            registrationsByNodeId.computeIfPresent(nodeId, (_, held) -> held.incarnation == incarnation ? held : null);
        }
    }

    /** Returns whether {@code nodeId} has a registration here that no later incarnation has claimed. */
    boolean hasRegistration(int nodeId) {
        Registration registration = registrationsByNodeId.get(nodeId);
        return registration != null && registration.successor.isEmpty();
    }

    /**
     * Handles a recovery request from {@code incarnation} of {@code nodeId}, and returns its bound if this replica is
     * its witness. A request from the registered incarnation itself revokes the registration.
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
        putRegistration(
                nodeId,
                new Registration(
                        registration.incarnation,
                        registration.term,
                        registration.durablePrefix,
                        registration.shutDown,
                        OptionalLong.of(incarnation)));
        return createBound(registration);
    }

    /**
     * Returns a bound for the voter {@code nodeId} if the third voter has shut down with this replica as its witness,
     * and has not asked since. Every quorum contained one of those two, and the third holds no registration any more.
     */
    @Nullable
    Bound findBoundFromShutdown(int nodeId) {
        Configuration configuration = state.log.getConfiguration();
        for (int voterId : configuration.getOtherVoters(nodeId)) {
            Registration registration = registrationsByNodeId.get(voterId);
            if (registration != null
                    && registration.shutDown
                    && registration.successor.isEmpty()
                    && hasSameThreeVoters(registration)
                    && configuration.isVoter(nodeId)) {
                return createBound(registration);
            }
        }
        return null;
    }

    /**
     * Drops each registration whose sender could recover without reaching this replica. It must run before a new
     * configuration or leader is acknowledged.
     */
    void removeObsoleteRegistrations() {
        if (registrationsByNodeId.isEmpty()) {
            state.mayHoldRegistrations = false;
            return;
        }
        Configuration configuration = state.log.getConfiguration();
        int leaderId = state.getRole().getLeaderId();
        if (leaderId != checkedLeaderId || !configuration.equals(checkedConfiguration)) {
            checkedConfiguration = configuration;
            checkedLeaderId = leaderId;
            registrationsByNodeId
                    .entrySet()
                    .removeIf(entry -> !hasSameThreeVoters(entry.getValue())
                            && !isValidDuringReplacement(entry.getKey(), entry.getValue()));
        }
    }

    private void putRegistration(int nodeId, Registration registration) {
        registrationsByNodeId.put(nodeId, registration);
        state.mayHoldRegistrations = true;
    }

    private boolean hasSameThreeVoters(Registration registration) {
        List<Integer> voters = state.log.getConfiguration().voters();
        return voters.size() == WitnessRegistration.VOTER_COUNT && voters.equals(registration.getVoters());
    }

    /** A third leader of four voters could go on to remove this replica without its knowledge. */
    private boolean isValidDuringReplacement(int nodeId, Registration registration) {
        List<Integer> voters = state.log.getConfiguration().voters();
        int leaderId = state.getRole().getLeaderId();
        return WitnessRegistration.canContinueAmong(voters, nodeId, state.nodeId)
                && (voters.containsAll(registration.getVoters())
                        || registration.getVoters().containsAll(voters))
                && (leaderId == RaftGroup.NO_NODE || leaderId == nodeId || leaderId == state.nodeId);
    }

    private @Nullable Bound createBound(Registration registration) {
        if (!state.recovery.isRecovered()) {
            return null;
        }
        // Unsynced entries count: both followers can commit one without their leader's disk.
        EntryId ownPosition = state.log.getLastPosition();
        return new Bound(registration.term, EntryId.max(registration.durablePrefix.getPosition(), ownPosition));
    }
}
