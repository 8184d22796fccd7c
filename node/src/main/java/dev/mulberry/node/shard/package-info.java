/** Runs the engine as a replicated state machine, and connects it to the services that feed it and read from it. */
package dev.mulberry.node.shard;
