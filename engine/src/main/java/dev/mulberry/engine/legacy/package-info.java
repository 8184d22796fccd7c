/**
 * Replays entries and imports events of earlier rules versions, and reads snapshots of earlier formats. Stored data of
 * every release must still open, and other sites hold the hashes of its events, so the results here never change.
 *
 * <p>The live engine calls this package only where it dispatches on a rules version, an event type or a snapshot
 * format. {@code LegacyAccessTest} lists those classes.
 */
package dev.mulberry.engine.legacy;
