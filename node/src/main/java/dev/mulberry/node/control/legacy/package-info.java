/**
 * The numbering of closes and disables before rules version 6. Only stored changes of earlier releases reach it, and
 * those of a cluster that is still being upgraded.
 */
package dev.mulberry.node.control.legacy;
