package dev.mulberry.client.session;

/** What a session that moves to another site does about events that it has seen and that site has not. */
public enum MovePolicy {
    /**
     * Never go backwards: requests other than cancels get {@code NOT_CAUGHT_UP} until the new site has those events.
     */
    REQUIRE_SEEN_HISTORY,
    /** Trade at once on the new site's state, which may lack the session's latest writes. */
    ACCEPT_OLDER_STATE
}
