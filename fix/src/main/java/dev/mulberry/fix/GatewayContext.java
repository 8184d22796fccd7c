package dev.mulberry.fix;

import dev.mulberry.client.MulberryClient;
import java.util.Map;
import quickfix.SessionID;

/**
 * What the connections of one gateway share. Confined to its event loop.
 *
 * @param connections the authenticated connection of each session
 */
record GatewayContext(
        FixSettings settings,
        MulberryClient client,
        Database database,
        GroupCommit commit,
        Map<SessionID, FixConnection> connections) {}
