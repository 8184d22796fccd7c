package dev.mulberry.client.model;

/**
 * Who blocks one pair of firms.
 *
 * @param clientFirm a firm's name, or {@link dev.mulberry.protocol.Protocol#ALL_FIRMS}
 */
public record CounterpartyPermission(
        String dealerFirm, String clientFirm, boolean blockedByOperator, boolean blockedByDealer) {
    public boolean isAllowed() {
        return !blockedByOperator && !blockedByDealer;
    }
}
