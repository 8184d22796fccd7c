/**
 * Collections whose whole content lives in paged, copy-on-write {@code long} arrays. Snapshots and state hashes are
 * therefore generic, and no collection ever copies or rehashes itself in one step. Nothing here knows about orders.
 */
package dev.mulberry.engine.state;
