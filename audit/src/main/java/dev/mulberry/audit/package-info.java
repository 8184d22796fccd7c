/** The audit command and its fault injection. docs/internals/audit.md describes the method. */
package dev.mulberry.audit;
