/** What one shard knows about the sites: time, the three origin logs, incarnations, contact and operator controls. */
package dev.mulberry.engine.site;
