/** Immutable requests and results. Prices are scaled {@code long} values; see {@link dev.mulberry.protocol.Prices}. */
package dev.mulberry.client.model;
