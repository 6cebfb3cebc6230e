package io.leasefs.cli.common;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;

/** Passes each distinct warning of one logger once a minute. Logback's own duplicate filter has no expiry. */
final class RepeatedWarningFilter extends Filter<ILoggingEvent> {
    private static final int MAX_MESSAGE_COUNT = 256;

    private final String loggerName;
    private final Cache<String, Boolean> recentMessages = CacheBuilder.newBuilder()
            .maximumSize(MAX_MESSAGE_COUNT)
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();

    RepeatedWarningFilter(String loggerName) {
        this.loggerName = loggerName;
    }

    @Override
    public FilterReply decide(ILoggingEvent event) {
        boolean isRepeated = event.getLevel().equals(Level.WARN)
                && event.getLoggerName().equals(loggerName)
                && recentMessages.asMap().putIfAbsent(event.getFormattedMessage(), true) != null;
        return isRepeated ? FilterReply.DENY : FilterReply.NEUTRAL;
    }
}
