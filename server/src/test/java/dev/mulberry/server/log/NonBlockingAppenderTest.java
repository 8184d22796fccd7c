package dev.mulberry.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.LoggerFactory;

class NonBlockingAppenderTest {
    private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
    private final Semaphore writePermits = new Semaphore(0);

    @Test
    @Timeout(30)
    void reportsDroppedMessagesAndContinues() throws InterruptedException {
        Logger logger = (Logger) LoggerFactory.getLogger(NonBlockingAppenderTest.class);
        AppenderBase<ILoggingEvent> target = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                messages.add(event.getFormattedMessage());
                writePermits.acquireUninterruptibly();
            }
        };
        target.start();
        NonBlockingAppender appender = new NonBlockingAppender(logger, target, /* queueSize= */ 2);
        appender.start();
        logger.addAppender(appender);

        logger.info("blocked");
        assertThat(messages.take()).isEqualTo("blocked");
        logger.info("queued");
        logger.info("dropped");
        logger.error("dropped");
        writePermits.release(4);
        assertThat(messages.take()).isEqualTo("queued");
        logger.info("last");
        appender.stop();

        assertThat(messages.take()).startsWith("dropped 2 messages");
        assertThat(messages.take()).isEqualTo("last");
    }
}
