/** The record of a run: what clients sent and received. It is the only input of the checks. */
package dev.mulberry.audit.record;
