package dev.mulberry.client.model;

import java.util.List;

/**
 * Open requests, in no particular order.
 *
 * @param unreachableSites the sites whose recent requests, fills and cancels the list may lack
 */
public record OpenRequestList(List<OpenRequest> requests, List<Integer> unreachableSites) {}
