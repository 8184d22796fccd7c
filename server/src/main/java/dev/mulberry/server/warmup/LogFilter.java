package dev.mulberry.server.warmup;

/**
 * Makes {@link FilteringLogProvider} drop the log lines of the current thread, and of threads that it starts, until
 * closed. Throwaway nodes have the same names and loggers as the real one, so their elections and disconnects would
 * mislead an operator.
 */
final class LogFilter implements AutoCloseable {
    private static final InheritableThreadLocal<LogFilter> THREAD_FILTER = new InheritableThreadLocal<>();

    private volatile boolean isOpen = true;

    LogFilter() {
        THREAD_FILTER.set(this);
    }

    static boolean isCurrentThreadFiltered() {
        LogFilter filter = THREAD_FILTER.get();
        return filter != null && filter.isOpen;
    }

    @Override
    public void close() {
        isOpen = false;
    }
}
