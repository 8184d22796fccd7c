/**
 * The state that the three origin logs determine: postings, their escrow accounts, reserves and pending requests.
 *
 * <p>Every site keeps all three sites' balances. {@link dev.mulberry.engine.ledger.Ledger} applies local and imported
 * events alike and decides nothing. Concurrent events commute, so sites that have the same events have the same
 * balances. Other packages change them only by appending to {@link dev.mulberry.engine.ledger.EventLog}. They write
 * directly only what concerns this site alone, such as stop flags and work queues; {@code LedgerAccessTest} lists it.
 */
package dev.mulberry.engine.ledger;
