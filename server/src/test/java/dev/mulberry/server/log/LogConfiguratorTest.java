package dev.mulberry.server.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import org.junit.jupiter.api.Test;

class LogConfiguratorTest {
    @Test
    void indentsTheContinuationLinesOfAMessage() {
        LoggerContext context = new LoggerContext();
        new LogConfigurator().configure(context);
        Logger logger = context.getLogger(Logger.ROOT_LOGGER_NAME);
        var appender = (ConsoleAppender<ILoggingEvent>) logger.getAppender(LogConfigurator.APPENDER_NAME);
        Object[] arguments = {"a\nb\r\nc\r%n {} $1"};

        byte[] line = appender.getEncoder()
                .encode(new LoggingEvent(Logger.FQCN, logger, Level.ERROR, "key {}", null, arguments));

        assertThat(new String(line, UTF_8))
                .endsWith(" ERROR ROOT - key a\n\tb\n\tc\n\t%n {} $1" + System.lineSeparator());
    }
}
