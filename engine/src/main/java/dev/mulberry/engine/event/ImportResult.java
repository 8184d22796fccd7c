package dev.mulberry.engine.event;

/** How an import command ended. */
public enum ImportResult {
    /** This site now has every event of the batch, or had them already. */
    COMPLETE,
    /** A prefix was imported. The next event depends on events of another log that this site lacks. */
    BLOCKED,
    /** The batch starts after the end of this site's copy of the log. */
    GAP,
    /** The batch does not continue this site's copy of the log: one of the two sites was rolled back. */
    DIVERGED,
    /** The batch is malformed or does not match its own hashes. */
    CORRUPT,
    /** The source is retired, or the log is closed or is this incarnation's own. */
    REFUSED
}
