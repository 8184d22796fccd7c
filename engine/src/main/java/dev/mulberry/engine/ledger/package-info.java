/**
 * The state that the three origin logs determine: postings, their escrow accounts, reserves and pending requests.
 *
 * <p>Every site keeps all three sites' balances. {@link dev.mulberry.engine.ledger.Ledger} applies local and imported
 * events alike and decides nothing. Concurrent events commute, so sites that have the same events have the same
 * balances. Other packages change this state only by appending to {@link dev.mulberry.engine.ledger.EventLog}.
 */
package dev.mulberry.engine.ledger;
