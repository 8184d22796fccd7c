/**
 * The node's part of the firms' daily value limits: it carries allowance between shards, and reports each firm's use.
 */
@org.jspecify.annotations.NullMarked
package dev.mulberry.node.risk;
