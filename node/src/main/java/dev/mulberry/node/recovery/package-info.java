/** The evidence that a node's disk is no old copy, and the advice to an operator when a group lacks it. */
package dev.mulberry.node.recovery;
