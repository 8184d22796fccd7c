/** A node's bounded record of logons, and of the refusals that leave no event. */
package dev.mulberry.node.access;
