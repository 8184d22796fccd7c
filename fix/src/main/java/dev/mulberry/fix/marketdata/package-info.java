/** The instrument list and the books. Nothing here outlives a connection. */
package dev.mulberry.fix.marketdata;
