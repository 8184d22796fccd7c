package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.ReportWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one gateway loop that receive each account's reports, oldest first. Drop copies are listed under
 * {@link ReportWriter#ALL_ACCOUNTS}. Every event is looked up here, so the lists are linked through
 * {@link Session#nextSubscriber}: each object on the way to a session would be a cache miss.
 */
final class SubscriberTable {
    /** Bounded by the number of accounts, whose ids are dense. */
    private @Nullable Session[] firstSessionsBySlot = new Session[0];

    @Nullable
    Session findFirstSession(int accountId) {
        int slot = getSlot(accountId);
        return slot >= 0 && slot < firstSessionsBySlot.length ? firstSessionsBySlot[slot] : null;
    }

    /** Counts the sessions of {@code ownerId} that get the reports of {@code accountId}, which may stand for all. */
    long countSessions(int accountId, int ownerId) {
        return streamSessions(accountId)
                .filter(session -> session.getAccount().id() == ownerId)
                .count();
    }

    void addSession(Session session) {
        int slot = getSlot(session.getReportAccountId());
        if (slot >= firstSessionsBySlot.length) {
            firstSessionsBySlot =
                    Arrays.copyOf(firstSessionsBySlot, Math.max(slot + 1, 2 * firstSessionsBySlot.length));
        }
        replaceLink(slot, null, session);
    }

    void removeSession(Session session) {
        replaceLink(getSlot(session.getReportAccountId()), session, session.nextSubscriber);
        session.nextSubscriber = null;
    }

    /** Returns the cancel-on-disconnect timeout of the account's newest session that has one, or 0. */
    int getDisconnectTimeoutMillis(int accountId) {
        return streamSessions(accountId)
                .mapToInt(Session::getDisconnectTimeoutMillis)
                .reduce(0, (older, newer) -> newer > 0 ? newer : older);
    }

    private Stream<Session> streamSessions(int accountId) {
        return Stream.iterate(findFirstSession(accountId), Objects::nonNull, session -> session.nextSubscriber);
    }

    /** Makes the link to {@code oldTarget}, which is null at the end of the list, point to {@code newTarget}. */
    private void replaceLink(int slot, @Nullable Session oldTarget, @Nullable Session newTarget) {
        Session previous = firstSessionsBySlot[slot];
        if (Objects.equals(previous, oldTarget)) {
            firstSessionsBySlot[slot] = newTarget;
            return;
        }
        while (!Objects.equals(Objects.requireNonNull(previous).nextSubscriber, oldTarget)) {
            previous = previous.nextSubscriber;
        }
        previous.nextSubscriber = newTarget;
    }

    private static int getSlot(int accountId) {
        return accountId - ReportWriter.ALL_ACCOUNTS;
    }
}
