/**
 * The firms' daily value limits. See journal/decisions/daily-value-limit.md and models/daily_limit.pml.
 *
 * <p>A limit is escrowed as <em>allowance</em>. At each site one shard is the firm's <em>pool</em>, which starts the
 * day with the site's share. A shard fills an order only from its own allowance, and allowance moves between a pool and
 * the other shards of its site, and between pools.
 */
@org.jspecify.annotations.NullMarked
package dev.mulberry.engine.allowance;
