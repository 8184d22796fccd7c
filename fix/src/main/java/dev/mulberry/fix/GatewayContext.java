package dev.mulberry.fix;

import dev.mulberry.client.MulberryClient;
import dev.mulberry.fix.loop.GroupCommit;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.marketdata.SerialQueries;
import dev.mulberry.fix.order.InstrumentChecks;
import dev.mulberry.fix.session.SessionId;
import dev.mulberry.fix.store.Store;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ScheduledExecutorService;

/**
 * What the connections of one gateway share. Confined to its event loop.
 *
 * @param connections the logged-on connection of each session
 * @param sessionStates the sessions that have logged on at some time, and have sent a Logon since the start
 */
record GatewayContext(
        FixSettings settings,
        MulberryClient client,
        ScheduledExecutorService eventLoop,
        Store store,
        GroupCommit commit,
        MemoryBudget memory,
        InstrumentChecks instrumentChecks,
        SerialQueries listQueries,
        GatewayStatistics statistics,
        Map<SessionId, FixConnection> connections,
        Map<SessionId, SessionState> sessionStates) {
    /** Returns the one writable state of a session that is or once was authenticated. */
    SessionState openSessionState(SessionId id) {
        return sessionStates.computeIfAbsent(id, _ -> SessionState.readState(store, id, settings.cancelOnDisconnect()));
    }

    /** Returns a state for reading. It keeps nothing in memory, because the client is not authenticated yet. */
    SessionState peekSessionState(SessionId id) {
        return Objects.requireNonNullElseGet(
                sessionStates.get(id), () -> SessionState.readState(store, id, settings.cancelOnDisconnect()));
    }
}
