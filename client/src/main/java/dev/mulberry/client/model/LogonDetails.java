package dev.mulberry.client.model;

import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.LogonAcceptedDecoder;
import dev.mulberry.protocol.Protocol;

/**
 * The account and the node of a successful logon.
 *
 * @param requestIdSlot the residue that the node suggests for request ids, or {@link #NO_REQUEST_ID_SLOT} from an
 *     earlier release
 */
public record LogonDetails(
        int accountId, AccountRole role, int nodeId, int siteCount, int shardCount, int requestIdSlot) {
    public static final int NO_REQUEST_ID_SLOT = LogonAcceptedDecoder.requestIdSlotNullValue();

    public LogonDetails(int accountId, AccountRole role, int nodeId, int siteCount, int shardCount) {
        this(accountId, role, nodeId, siteCount, shardCount, NO_REQUEST_ID_SLOT);
    }

    public int getSite() {
        return Protocol.getSite(nodeId);
    }
}
