package dev.mulberry.client.model;

import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Protocol;

/** The account and the node of a successful logon. */
public record LogonDetails(int accountId, AccountRole role, int nodeId, int siteCount, int shardCount) {
    public int getSite() {
        return Protocol.getSite(nodeId);
    }
}
