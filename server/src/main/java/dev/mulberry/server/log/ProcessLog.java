package dev.mulberry.server.log;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Changes the log that {@link LogConfigurator} has set up. */
public final class ProcessLog {
    private static final int QUEUE_SIZE = 4096;

    private static @Nullable NonBlockingAppender asyncAppender;

    private ProcessLog() {}

    /**
     * Ends every wait of a logging thread for standard error, which may be a pipe that nobody reads or a file on a hung
     * disk. The caller calls {@link #stopAsyncOutput} before the process exits.
     */
    public static synchronized void startAsyncOutput() {
        if (asyncAppender == null) {
            Logger root = getLogger(Logger.ROOT_LOGGER_NAME);
            Appender<ILoggingEvent> console = root.getAppender(LogConfigurator.APPENDER_NAME);
            asyncAppender = new NonBlockingAppender(getLogger(ProcessLog.class.getName()), console, QUEUE_SIZE);
            asyncAppender.start();
            root.addAppender(asyncAppender);
            root.detachAppender(console);
        }
    }

    /** Waits briefly until the queued messages are written. Later messages are dropped. */
    public static synchronized void stopAsyncOutput() {
        if (asyncAppender != null) {
            asyncAppender.stop();
        }
    }

    public static void setLevel(String loggerName, Level level) {
        getLogger(loggerName).setLevel(level);
    }

    private static Logger getLogger(String name) {
        return (Logger) LoggerFactory.getLogger(name);
    }
}
