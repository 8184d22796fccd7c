package dev.mulberry.node.control;

import dev.mulberry.node.reference.ReferenceData;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A named action for operators. It runs on a control loop and may be repeated after a failure, so it must be
 * idempotent.
 */
@FunctionalInterface
public interface OperatorCommand {
    /** The node on which a command runs. */
    enum Scope {
        /** The node that the operator is connected to, or the one given to {@link ControlLoop#callNode}. */
        NODE,
        /** The control leader of the site that the operator is connected to. */
        SITE_LEADER,
        /** The control leader of {@link ReferenceData#getWriterSite}. */
        WRITER
    }

    /**
     * Returns a future, completed on the control loop, for a value that is sent as JSON, or for the bytes to send.
     *
     * @param rows at least one row
     */
    CompletableFuture<?> execute(List<Arguments> rows);
}
