package dev.mulberry.simulator.runtime;

import dev.mulberry.node.runtime.NodeId;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Selects messages by their ends. An end is a space-separated list of sites and nodes, such as {@code "a b2"}. */
public final class Links {
    private Links() {}

    /** Selects one direction. */
    public static Predicate<Message> oneWay(String sources, String destinations) {
        IntPredicate isSource = parseEnd(sources);
        IntPredicate isDestination = parseEnd(destinations);
        return message ->
                isSource.test(message.getSourceNodeId()) && isDestination.test(message.getDestinationNodeId());
    }

    /** Selects both directions. */
    public static Predicate<Message> between(String first, String second) {
        return oneWay(first, second).or(oneWay(second, first));
    }

    /** Selects both directions between {@code members} and all other nodes. */
    public static Predicate<Message> around(String members) {
        IntPredicate isMember = parseEnd(members);
        return message -> isMember.test(message.getSourceNodeId()) != isMember.test(message.getDestinationNodeId());
    }

    private static IntPredicate parseEnd(String names) {
        return Arrays.stream(names.split(" "))
                .map(Links::parseName)
                .reduce(IntPredicate::or)
                .orElseThrow();
    }

    private static IntPredicate parseName(String name) {
        if (name.length() == 1) {
            int site = NodeId.parseSiteName(name);
            return nodeId -> NodeId.getSite(nodeId) == site;
        }
        int namedNodeId = NodeId.parseName(name);
        return nodeId -> nodeId == namedNodeId;
    }
}
