package dev.mulberry.client.model;

import java.time.Duration;

/**
 * A dealer's limit on what its postings trade.
 *
 * @param maxValue in units of the currency
 */
public record QuoteProtection(String account, long maxValue, Duration interval) {}
