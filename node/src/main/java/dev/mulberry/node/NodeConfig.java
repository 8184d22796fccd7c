package dev.mulberry.node;

import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.runtime.Topology;

/**
 * What a node's logic needs from the cluster's configuration.
 *
 * @param operatorSecretHash the credential of the first operator account, until it is rotated
 */
public record NodeConfig(int nodeId, Topology topology, NodeSettings settings, SecretHash operatorSecretHash) {}
