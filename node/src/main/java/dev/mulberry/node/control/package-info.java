/**
 * The control plane: reference data, its replication within and between sites, and operator commands. Nothing here runs
 * on the order path; other loops read an immutable {@link dev.mulberry.node.reference.ReferenceData}.
 */
package dev.mulberry.node.control;
