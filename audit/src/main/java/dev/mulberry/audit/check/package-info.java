/** Checks a record against the documented guarantees. It shares no logic with the engine or the benchmark checker. */
package dev.mulberry.audit.check;
