/**
 * Gives an order that must wait the fills of one central book. See journal/decisions/whole-fills.md.
 *
 * <p>The order's site logs a claim. Every site then matches the book's claims, oldest first, against all sites'
 * holdings, and sends its own part of each fill to the claim's site. The sites have the same inputs after half a round
 * trip, so they need no second exchange. journal/decisions/contended-claims.md has what other orders change about that.
 */
@org.jspecify.annotations.NullMarked
package dev.mulberry.engine.block;
