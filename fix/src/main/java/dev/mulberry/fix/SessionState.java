package dev.mulberry.fix;

import dev.mulberry.fix.order.OrderStore;
import dev.mulberry.fix.recovery.DisconnectTimer;
import dev.mulberry.fix.recovery.ReportCursor;
import dev.mulberry.fix.recovery.RestoreGuard;
import dev.mulberry.fix.session.MessageStore;
import dev.mulberry.fix.session.SessionId;
import dev.mulberry.fix.store.SessionProperties;
import dev.mulberry.fix.store.Store;
import java.time.Duration;

/** All that the gateway stores for one FIX session. It holds the latest changes, so at most one instance may write. */
record SessionState(
        MessageStore messages,
        OrderStore orders,
        ReportCursor cursor,
        RestoreGuard restoreGuard,
        DisconnectTimer disconnectTimer) {
    static SessionState readState(Store store, SessionId id, Duration cancelOnDisconnect) {
        String session = id.toString();
        SessionProperties properties = new SessionProperties(store, session);
        OrderStore orders = new OrderStore(store, session);
        return new SessionState(
                new MessageStore(store, session, properties),
                orders,
                new ReportCursor(properties),
                new RestoreGuard(properties, orders),
                new DisconnectTimer(id.dropCopy() ? Duration.ZERO : cancelOnDisconnect));
    }
}
