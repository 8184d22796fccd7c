/**
 * A shard leader's admission of client commands: checks memory and disk space, proposes them, and routes their
 * refusals.
 */
package dev.mulberry.node.intake;
