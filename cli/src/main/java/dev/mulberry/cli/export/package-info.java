/** The history export file, and the audit that checks one without a cluster and without any of the engine's logic. */
package dev.mulberry.cli.export;
