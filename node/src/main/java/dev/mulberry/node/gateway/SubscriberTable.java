package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.ReportWriter;
import java.util.Arrays;

/**
 * The sessions of one gateway loop that receive each account's reports, oldest first. Drop copies are listed under {@link
 * ReportWriter#ALL_ACCOUNTS}. Every event is looked up here, so it is made of arrays: each object on the way to a session
 * would be a cache miss.
 */
final class SubscriberTable {
    private static final Session[] NO_SESSIONS = {};

    /** Bounded by the number of accounts, whose ids are dense. */
    private Session[][] sessionsBySlot = {};

    /** Returns an array that must not be modified. */
    Session[] getSessions(int accountId) {
        int slot = getSlot(accountId);
        return slot >= 0 && slot < sessionsBySlot.length ? sessionsBySlot[slot] : NO_SESSIONS;
    }

    void addSession(Session session) {
        int slot = getSlot(session.getReportAccountId());
        int previousLength = sessionsBySlot.length;
        if (slot >= previousLength) {
            sessionsBySlot = Arrays.copyOf(sessionsBySlot, Math.max(slot + 1, 2 * previousLength));
            Arrays.fill(sessionsBySlot, previousLength, sessionsBySlot.length, NO_SESSIONS);
        }
        Session[] sessions = Arrays.copyOf(sessionsBySlot[slot], sessionsBySlot[slot].length + 1);
        sessions[sessions.length - 1] = session;
        sessionsBySlot[slot] = sessions;
    }

    void removeSession(Session session) {
        int slot = getSlot(session.getReportAccountId());
        sessionsBySlot[slot] = Arrays.stream(sessionsBySlot[slot])
                .filter(other -> !other.equals(session))
                .toArray(Session[]::new);
    }

    /** Returns the cancel-on-disconnect timeout of the account's newest session that has one, or 0. */
    int getDisconnectTimeoutMillis(int accountId) {
        return Arrays.stream(getSessions(accountId))
                .mapToInt(Session::getDisconnectTimeoutMillis)
                .reduce(0, (older, newer) -> newer > 0 ? newer : older);
    }

    private static int getSlot(int accountId) {
        return accountId - ReportWriter.ALL_ACCOUNTS;
    }
}
