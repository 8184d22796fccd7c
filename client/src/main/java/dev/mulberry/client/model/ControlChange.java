package dev.mulberry.client.model;

import java.util.List;

/**
 * A dealer's change that the session's site has saved.
 *
 * @param pendingSites the names of the sites that may still trade without it. Each applies it once it is reachable
 */
public record ControlChange(String summary, List<String> pendingSites) {}
