/** Trades, positions and open requests of all shards, and an operator's cancel. */
package dev.mulberry.client.report;
