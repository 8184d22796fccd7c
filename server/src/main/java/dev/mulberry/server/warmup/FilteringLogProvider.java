package dev.mulberry.server.warmup;

import org.slf4j.ILoggerFactory;
import org.slf4j.Logger;
import org.slf4j.simple.SimpleLogger;
import org.slf4j.simple.SimpleLoggerFactory;
import org.slf4j.simple.SimpleServiceProvider;

/** SLF4J's simple logger, with every level disabled on the threads of a {@link LogFilter}. */
public final class FilteringLogProvider extends SimpleServiceProvider {
    private final ILoggerFactory filteringFactory = new SimpleLoggerFactory() {
        @Override
        protected Logger createLogger(String name) {
            return new SimpleLogger(name) {
                private static final long serialVersionUID = 1;

                @Override
                protected boolean isLevelEnabled(int level) {
                    return super.isLevelEnabled(level) && !LogFilter.isCurrentThreadFiltered();
                }
            };
        }
    };

    @Override
    public ILoggerFactory getLoggerFactory() {
        return filteringFactory;
    }
}
