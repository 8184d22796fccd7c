/** Commands that show or change reference data, risk controls and the trading day. */
package dev.mulberry.cli.venue;
