package dev.mulberry.engine.event;

import dev.mulberry.protocol.Reason;
import org.agrona.DirectBuffer;

/** The output of {@link ShardEngine#apply}, the same on every replica. A listener may read the engine. */
public interface EngineListener {
    /**
     * Reports a local or imported event, in causal order, after it has been applied.
     *
     * @param event the decoded event, which also locates its encoded bytes; valid only during the call
     */
    default void onEvent(int origin, long index, long runningHash, Event event) {}

    /** Reports a repeated request, whose answers start at {@code firstEventIndex} of this site's origin log. */
    default void onDuplicate(int accountId, long requestId, int instrumentId, long firstEventIndex) {}

    /**
     * Reports that this copy of a request was not run and left no event. The reason is OUTCOME_UNKNOWN,
     * REQUEST_ID_REUSED, INVALID_ARGUMENT (an id is out of range), OVERLOADED (a table is full), CLOCK_UNSYNCHRONIZED,
     * UNAVAILABLE (unverified or still joining) or SITE_RETIRED.
     */
    default void onRefused(int accountId, long requestId, int instrumentId, Reason reason) {}

    /**
     * Reports that a cancel, or a mass cancel if {@code targetRequestId} is 0, was committed while the shard may log no
     * event. Its events precede any later fill.
     */
    default void onCancelDeferred(int accountId, long requestId, int instrumentId, long targetRequestId) {}

    /** Reports the end of a post, amend, order, cancel or mass cancel command, once, whatever its outcome. */
    default void onRequestApplied() {}

    /** Reports the end of a control command, such as a cancel that was sent ahead of a backlog. */
    default void onControlCommandApplied() {}

    /**
     * Reports the end of an entry with {@code inputCount} commands and imported events, whose work visited
     * {@code rowCount} rows.
     */
    default void onEntryWork(int inputCount, long rowCount) {}

    /**
     * Reports an {@code AllowanceCommand} for another shard's log. {@code command} holds only that, and is valid during
     * the call.
     */
    default void onAllowanceMessage(int site, int shardId, DirectBuffer command) {}

    /** Reports the end of an import command. {@link ShardEngine#getLastIndex} tells how far it got. */
    default void onImport(int origin, int sourceSite, ImportResult result) {}
}
