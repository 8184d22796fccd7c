/** Generates load through the public client library, and records every request and answer. */
package dev.mulberry.audit.recorder;
