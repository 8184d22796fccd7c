/**
 * Decides which nodes of a site hold and lead each group, and serves the commands that add, drain and remove nodes.
 *
 * <p>The site's control leader repeatedly surveys the nodes, plans a few steps from what it sees, and sends each to the
 * group's leader. No plan is stored: a group's Raft configuration says how far its move has come, so a lost step or a
 * new control leader needs no recovery. Steps are only proposals, which a replica refuses if they are stale or unsafe.
 */
package dev.mulberry.node.placement;
