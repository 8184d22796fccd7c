/**
 * Measures a three-member Aeron Cluster with fsync by the method of {@code mulberry bench}. Not part of the product.
 */
package dev.mulberry.comparison;
