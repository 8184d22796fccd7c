package dev.mulberry.client.model;

/**
 * An operator's permission for one pair of firms.
 *
 * @param clientFirm a firm's name, or {@link dev.mulberry.protocol.Protocol#ALL_FIRMS}
 */
public record CounterpartyDefinition(String dealerFirm, String clientFirm, boolean allowed) {}
