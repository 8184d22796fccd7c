package dev.mulberry.raft;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The members of a group, as node ids.
 *
 * @param voters the members that count toward a majority; the first stands first when the whole group starts
 * @param learners the members that only receive the log
 */
public record Configuration(List<Integer> voters, List<Integer> learners) {
    public static final int MAX_MEMBER_COUNT = 16;

    /** The configuration of a replica that knows no member. */
    public static final Configuration EMPTY = new Configuration(List.of(), List.of());

    public Configuration {
        voters = List.copyOf(voters);
        learners = List.copyOf(learners);
        List<Integer> members = concatenateLists(voters, learners);
        long validCount =
                members.stream().filter(nodeId -> nodeId >= 0).distinct().count();
        if (validCount != members.size() || validCount > MAX_MEMBER_COUNT) {
            throw new IllegalArgumentException("expected at most " + MAX_MEMBER_COUNT
                    + " distinct non-negative node ids: voters=" + voters + " learners=" + learners);
        }
    }

    public static Configuration ofVoters(int... voters) {
        return new Configuration(Arrays.stream(voters).boxed().toList(), List.of());
    }

    public boolean isVoter(int nodeId) {
        return voters.contains(nodeId);
    }

    public boolean isMember(int nodeId) {
        return isVoter(nodeId) || learners.contains(nodeId);
    }

    public List<Integer> getMembers() {
        return concatenateLists(voters, learners);
    }

    public int getMajorityCount() {
        return voters.size() / 2 + 1;
    }

    Configuration withLearner(int nodeId) {
        return new Configuration(voters, concatenateLists(learners, List.of(nodeId)));
    }

    Configuration withVoter(int nodeId) {
        return new Configuration(concatenateLists(voters, List.of(nodeId)), excludeNode(learners, nodeId));
    }

    Configuration withoutMember(int nodeId) {
        return new Configuration(excludeNode(voters, nodeId), excludeNode(learners, nodeId));
    }

    List<Integer> getOtherVoters(int nodeId) {
        return excludeNode(voters, nodeId);
    }

    private static List<Integer> concatenateLists(List<Integer> first, List<Integer> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static List<Integer> excludeNode(List<Integer> nodeIds, int excludedId) {
        return nodeIds.stream().filter(nodeId -> nodeId != excludedId).toList();
    }
}
