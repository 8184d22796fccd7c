/** Assembles a node's loops from the parts in the subpackages. */
package dev.mulberry.node;
