package dev.mulberry.client.model;

/**
 * One side of a trade, or the owner of an open request.
 *
 * @param account the account's name; empty if it is the counterparty of the trader or dealer that reads it
 * @param firm empty if the account has none
 */
public record Party(int accountId, String account, String firm) {}
