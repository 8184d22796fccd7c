/** The immutable reference data that the control group publishes and every loop reads. */
package dev.mulberry.node.reference;
