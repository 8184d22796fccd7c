/**
 * Keeps an old copy of a data directory, a directory of another cluster or incarnation of the site, and a second
 * process of one node out of a Raft group.
 */
package dev.mulberry.node.recovery;
