/**
 * The open-loop load generator, built on the public client library. Each event loop paces, sends and records for its
 * own connections, so a request crosses no thread inside the generator.
 */
package dev.mulberry.testbed.load;
