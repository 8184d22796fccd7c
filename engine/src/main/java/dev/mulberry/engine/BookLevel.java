package dev.mulberry.engine;

/**
 * The postings at one price.
 *
 * @param localQuantity what this site can fill without waiting
 * @param venueQuantity what is unfilled at all sites, as far as this site knows
 */
public record BookLevel(long price, long localQuantity, long venueQuantity, int postingCount) {}
