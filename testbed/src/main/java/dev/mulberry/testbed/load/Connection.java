package dev.mulberry.testbed.load;

import dev.mulberry.client.Session;
import dev.mulberry.client.session.LeaderRoute;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.record.RequestTable;
import org.jspecify.annotations.Nullable;

/**
 * One account's session at one site.
 *
 * @param key the account index and the site, packed so that keys sort by account
 * @param route the shards of the session, or null if it serves all
 */
record Connection(int key, Session session, @Nullable LeaderRoute route, LoadLoop loop) {

    static int getKey(RequestTable requests, int requestIndex) {
        return getKey(requests.getAccount(requestIndex), requests.getSite(requestIndex));
    }

    static int getKey(int account, int site) {
        return account * Protocol.MAX_SITE_COUNT + site;
    }

    static int getAccount(int key) {
        return key / Protocol.MAX_SITE_COUNT;
    }

    static int getSite(int key) {
        return key % Protocol.MAX_SITE_COUNT;
    }
}
