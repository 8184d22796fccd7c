/** The audit command and its fault injection. docs/concepts/guarantees.md describes the method. */
package dev.mulberry.audit;
