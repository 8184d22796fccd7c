package dev.mulberry.server.log;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.Appender;

/** Logback's asynchronous appender. It drops messages while its queue is full, and logs their count afterwards. */
final class NonBlockingAppender extends AsyncAppender {
    private static final int FLUSH_TIMEOUT_MILLIS = 500;

    private final Logger logger;
    private long droppedMessageCount;

    /** The count of dropped messages is attributed to {@code logger}. */
    NonBlockingAppender(Logger logger, Appender<ILoggingEvent> target, int queueSize) {
        this.logger = logger;
        setContext(logger.getLoggerContext());
        setName("log-output");
        setQueueSize(queueSize);
        setDiscardingThreshold(0);
        setNeverBlock(true);
        setMaxFlushTime(FLUSH_TIMEOUT_MILLIS);
        addAppender(target);
    }

    @Override
    protected synchronized void append(ILoggingEvent event) {
        // One slot remains free for the count.
        if (getRemainingCapacity() < 2) {
            droppedMessageCount++;
            return;
        }
        if (droppedMessageCount > 0) {
            String message = "dropped " + droppedMessageCount + " messages of this log, because its output was blocked";
            super.append(new LoggingEvent(Logger.FQCN, logger, Level.WARN, message, null, null));
            droppedMessageCount = 0;
        }
        super.append(event);
    }
}
