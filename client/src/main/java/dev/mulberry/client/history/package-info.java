/** The subscription to the stable history of all shards. */
package dev.mulberry.client.history;
