package dev.mulberry.fix;

import dev.mulberry.client.MulberryClient;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import quickfix.SessionID;

/**
 * What the connections of one gateway share. Confined to its event loop.
 *
 * @param connections the authenticated connection of each session
 */
record GatewayContext(
        FixSettings settings,
        MulberryClient client,
        ScheduledExecutorService eventLoop,
        Store store,
        GroupCommit commit,
        Map<SessionID, FixConnection> connections,
        Map<SessionID, SessionStore> sessionStores) {
    /** Returns the one store of an authenticated session. */
    SessionStore openSessionStore(SessionID id) {
        return sessionStores.computeIfAbsent(id, _ -> new SessionStore(store, id.toString()));
    }

    /** Keeps nothing in memory, because the client is not authenticated yet. */
    SessionStore.ResumePoint readResumePoint(SessionID id) {
        return sessionStores
                .getOrDefault(id, new SessionStore(store, id.toString()))
                .readResumePoint();
    }
}
