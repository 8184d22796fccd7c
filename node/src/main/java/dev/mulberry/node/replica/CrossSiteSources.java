package dev.mulberry.node.replica;

import java.util.List;

/**
 * The nodes of other sites that may be asked for history. None belongs to a retired site, whose log can differ.
 *
 * @param includesEverySite whether each other site that is not retired has a node in {@code nodeIds}
 */
public record CrossSiteSources(List<Integer> nodeIds, boolean includesEverySite) {
    public static final CrossSiteSources NONE = new CrossSiteSources(List.of(), false);
}
