/** The audit command and its fault injection. docs/guarantees.md describes the method. */
package dev.mulberry.audit;
