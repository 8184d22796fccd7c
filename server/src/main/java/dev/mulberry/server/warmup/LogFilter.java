package dev.mulberry.server.warmup;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Drops the log lines of the current thread, and of threads that it starts, until closed. The warm-up's nodes have the
 * same names and loggers as the real one, so their elections and disconnects would mislead an operator.
 */
final class LogFilter extends TurboFilter implements AutoCloseable {
    private static final InheritableThreadLocal<LogFilter> THREAD_FILTER = new InheritableThreadLocal<>();

    private final LoggerContext loggerContext = (LoggerContext) LoggerFactory.getILoggerFactory();

    LogFilter() {
        THREAD_FILTER.set(this);
        loggerContext.addTurboFilter(this);
    }

    @Override
    public FilterReply decide(
            Marker marker, Logger logger, Level level, String format, Object[] arguments, Throwable cause) {
        return equals(THREAD_FILTER.get()) ? FilterReply.DENY : FilterReply.NEUTRAL;
    }

    @Override
    public void close() {
        loggerContext.getTurboFilterList().remove(this);
    }
}
