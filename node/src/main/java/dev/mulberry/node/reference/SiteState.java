package dev.mulberry.node.reference;

/**
 * The operator's latest order for a site. It only advances: active, retired, active as the next incarnation, and so on.
 * Every incarnation below {@code incarnation} is retired.
 */
public record SiteState(int incarnation, boolean retired) {
    public static final SiteState INITIAL = new SiteState(0, false);

    /** Returns the number of retire and join orders that lead to this state. */
    public int countTransitions() {
        return 2 * (incarnation - INITIAL.incarnation) + (retired ? 1 : 0);
    }
}
