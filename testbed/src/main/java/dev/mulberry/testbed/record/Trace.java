package dev.mulberry.testbed.record;

import java.util.List;
import java.util.Map;
import java.util.SortedSet;

/**
 * The flight recorders of the generator and of the nodes on its host, which share its monotonic clock.
 *
 * @param openNanos the reading of that clock at the open
 * @param nodeNames the nodes whose recorders were to be read
 * @param gatewaysByConnection the nodes that each account's sessions at a site used at the start or the end of the load
 */
public record Trace(
        long openNanos,
        List<String> nodeNames,
        List<TraceEvent> events,
        Map<String, SortedSet<String>> gatewaysByConnection) {
    public static final String GENERATOR = "generator";
    public static final Trace EMPTY = new Trace(0, List.of(), List.of(), Map.of());

    public static String formatConnection(int account, int site) {
        return account + "/" + site;
    }

    /** {@code loopIndex} is also the index of the loop's {@link ResponseLog}. */
    public static String formatGeneratorLoop(int loopIndex) {
        return GENERATOR + "/loop-" + loopIndex;
    }
}
