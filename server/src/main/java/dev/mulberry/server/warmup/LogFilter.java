package dev.mulberry.server.warmup;

import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/**
 * Drops the log lines of the current thread, and of threads that it starts, until closed. Throwaway nodes have the same
 * names and loggers as the real one, so their elections and disconnects would mislead an operator.
 */
final class LogFilter implements AutoCloseable {
    @SuppressWarnings("ThreadLocalUsage")
    private final InheritableThreadLocal<Boolean> filtered = new InheritableThreadLocal<>();

    private final PrintStream original = System.err;

    LogFilter() {
        filtered.set(true);
        System.setErr(new PrintStream(original, true, original.charset()) {
            @Override
            public void println(@Nullable String line) {
                if (filtered.get() == null) {
                    original.println(line);
                }
            }
        });
    }

    @Override
    public void close() {
        System.setErr(original);
    }
}
