/**
 * The Java client library. Start with {@link dev.mulberry.client.MulberryClient}, which opens a
 * {@link dev.mulberry.client.Session} for each account.
 */
package dev.mulberry.client;
