package dev.mulberry.simulator.runtime;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A broken promise, a broken invariant inside a node, or missing progress. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    public Violation(String message) {
        super(message);
    }

    public Violation(String message, Throwable cause) {
        super(message, cause);
    }

    /** Throws unless {@code condition} holds. The message is formatted only then. */
    @SuppressWarnings("AnnotateFormatMethod")
    public static void require(boolean condition, String format, @Nullable Object... arguments) {
        if (!condition) {
            throw new Violation(String.format(Locale.ROOT, format, arguments));
        }
    }
}
